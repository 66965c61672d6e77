package dev.rangefence.controller;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One node's way to storage, which can be cut, to all of it or to single groups. Storage has 7
 * tablets, so installs straddle them.
 */
final class Wire extends ForwardingStore {
  static final List<Interval> TABLETS = Interval.ALL.divide(7);

  /** What all wires share. Until a story says otherwise, every tablet is in group 0. */
  static final class Tablets {
    final Map<Interval, Integer> groups = new HashMap<>();
    final Map<Interval, Token> highest = new HashMap<>();

    /** If it is not zero, installs take turns, as on PostgreSQL, and each takes so long. */
    Duration installTime = Duration.ZERO;

    private CompletableFuture<?> lastInstall = CompletableFuture.completedFuture(null);

    int groupAt(long position) {
      return groups.getOrDefault(tabletAt(position), 0);
    }
  }

  private final Loop loop;
  private final Tablets tablets;
  boolean cut;
  int guardQuestions;
  final Set<Integer> silent = new HashSet<>();

  /** How long each group's reads take, if not next to no time. */
  final Map<Integer, Duration> latencies = new HashMap<>();

  /** Answers to installs wait for this. */
  CompletableFuture<Void> installsAnswer = CompletableFuture.completedFuture(null);

  /** And those to reads of keys for this. */
  CompletableFuture<Void> keysAnswer = CompletableFuture.completedFuture(null);

  Wire(Store store, Loop loop, Tablets tablets) {
    super(store);
    this.loop = loop;
    this.tablets = tablets;
  }

  static Interval tabletAt(long position) {
    return TABLETS.stream().filter(tablet -> tablet.contains(position)).findAny().get();
  }

  @Override
  public List<List<Interval>> byGroup(List<Interval> intervals) {
    Map<Integer, List<Interval>> shares = new TreeMap<>();
    for (Interval interval : intervals) {
      for (Interval tablet : TABLETS) {
        Interval part = tablet.intersection(interval);
        if (part != null) {
          shares.computeIfAbsent(tablets.groupAt(part.first()), _ -> new ArrayList<>()).add(part);
        }
      }
    }
    return List.copyOf(shares.values());
  }

  @Override
  public int groupOf(long position) {
    return tablets.groupAt(position);
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    guardQuestions++;
    return read(intervals.getFirst().first(), () -> super.isGuardedFor(holder, intervals));
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return silent.contains(tablets.groupAt(key.position()))
        ? read(key.position(), () -> super.read(key))
        : super.read(key).thenCombine(keysAnswer, (stored, _) -> stored);
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return cut
        ? CompletableFuture.failedFuture(StoreUnavailable.unreachable("cut"))
        : super.highestToken();
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfGroup(long position) {
    return highestOf(
        position, tablet -> tablets.groupAt(tablet.first()) == tablets.groupAt(position));
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfTablet(long position) {
    return highestOf(position, tablet -> tablet.contains(position));
  }

  private CompletableFuture<HighestToken> highestOf(long position, Predicate<Interval> asked) {
    return read(position, super::highestToken)
        .thenApply(_ -> {
          List<Interval> some = TABLETS.stream().filter(asked).toList();
          return new HighestToken(
              some.stream()
                  .map(tablet -> tablets.highest.getOrDefault(tablet, Token.NONE))
                  .reduce(Token.NONE, Token::max),
              some);
        });
  }

  private <T> CompletableFuture<T> read(long position, Supplier<CompletableFuture<T>> real) {
    if (cut) {
      return CompletableFuture.failedFuture(StoreUnavailable.unreachable("cut"));
    } else if (!silent.contains(tablets.groupAt(position))) {
      Duration latency = latencies.get(tablets.groupAt(position));
      return latency == null
          ? real.get()
          : real.get().whenCompleteAsync((_, _) -> {}, task -> loop.schedule(latency, task));
    }
    CompletableFuture<T> timeout = new CompletableFuture<>();
    loop.schedule(
        Duration.ofSeconds(2),
        () -> timeout.completeExceptionally(StoreUnavailable.unreachable("silent")));
    return timeout;
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    if (cut || silent.contains(tablets.groupAt(interval.first()))) {
      CompletableFuture<InstallResult> timeout = new CompletableFuture<>();
      loop.schedule(Duration.ofSeconds(1), () -> timeout.complete(new InstallResult.Retry()));
      return timeout;
    }
    Interval tablet = tabletAt(interval.first());
    tablets.highest.merge(tablet, token, Token::max);
    return inTurn(() -> super.install(tablet.intersection(interval), token, holder))
        .thenCombine(installsAnswer, (result, _) -> result);
  }

  private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> install) {
    if (tablets.installTime.isZero()) {
      return install.get();
    }
    tablets.lastInstall =
        tablets.lastInstall.thenRunAsync(
            () -> {}, task -> loop.schedule(tablets.installTime, task));
    return tablets.lastInstall.thenCompose(_ -> install.get());
  }
}
