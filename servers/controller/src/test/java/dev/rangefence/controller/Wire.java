package dev.rangefence.controller;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One node's way to storage, which can be cut. Storage has 7 tablets, so installs straddle them.
 */
final class Wire extends ForwardingStore {
  private static final List<Interval> TABLETS = Interval.ALL.divide(7);

  private final Loop loop;
  boolean cut;

  Wire(Store store, Loop loop) {
    super(store);
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    return cut
        ? CompletableFuture.failedFuture(StoreUnavailable.unreachable("cut"))
        : super.isGuardedFor(holder, intervals);
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return cut
        ? CompletableFuture.failedFuture(StoreUnavailable.unreachable("cut"))
        : super.highestToken();
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    if (cut) {
      CompletableFuture<InstallResult> timeout = new CompletableFuture<>();
      loop.schedule(Duration.ofSeconds(1), () -> timeout.complete(new InstallResult.Retry()));
      return timeout;
    }
    Interval tablet = TABLETS.stream().filter(t -> t.contains(interval.first())).findAny().get();
    return super.install(tablet.intersection(interval), token, holder);
  }
}
