package dev.rangefence.cache.front;

import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The stored key that names the cluster's fronted database (F15). This server asks its owner as a
 * client would, and storage if the owner does not have it at hand. So fronted reads go on while
 * either answers. For any thread.
 */
final class PrimaryKey implements FrontedStore.Register {
  private static final Duration HEDGE_AFTER = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Shared shared;
  private final Shards shards;
  private final Affiliation affiliation;
  private final Loop loop;
  private final Caller<CacheMessage> caller;
  private volatile boolean closed;

  PrimaryKey(Shared shared, Shards shards, Network network, Loop loop) {
    this.shared = shared;
    this.shards = shards;
    this.affiliation = network.affiliation();
    this.loop = loop;
    this.caller = new Caller<>(network, CacheMessage.PROTOCOL, loop);
  }

  @Override
  public @Nullable ClusterId cluster() {
    return !closed && shared.fronting().objection() == null ? affiliation.id() : null;
  }

  @Override
  public int servers() {
    return shared.ownership().map().servers().size();
  }

  @Override
  public CompletableFuture<Stored> read() {
    CompletableFuture<Stored> result = new CompletableFuture<>();
    loop.execute(() -> read(result));
    return result;
  }

  /** On the loop, since a reply's value is lent only while it is delivered. */
  private void read(CompletableFuture<Stored> result) {
    CompletableFuture<Stored> fromOwner =
        call(new Request.Read(epoch(), false, new AskBatch(1).add(Fronted.PRIMARY, 0, false)))
            .thenApply(PrimaryKey::hitIn);
    Timer hedge = loop.schedule(HEDGE_AFTER, () -> readHere(result, fromOwner));
    Futures.whenDone(
        fromOwner,
        loop,
        (hit, _) -> {
          hedge.cancel();
          if (hit == null) {
            readHere(result, fromOwner);
          } else {
            result.complete(hit);
          }
        });
  }

  private static Stored hitIn(CacheMessage reply) {
    if (reply instanceof Reply.Answers it
        && it.answers().size() == 1
        && it.answers().kind(0) == AnswerBatch.Kind.FOUND) {
      it.answers().keepValues();
      return new Stored(new Version(it.answers().version(0)), (Bytes) it.answers().value(0));
    }
    throw StoreUnavailable.unreachable("its owner does not have it in memory");
  }

  private void readHere(CompletableFuture<Stored> result, CompletableFuture<Stored> fromOwner) {
    shards.read(
        Fronted.PRIMARY,
        new Reader() {
          @Override
          public void found(Stored stored, long sinceNanos) {
            result.complete(stored);
          }

          @Override
          public void declined(Decline why) {
            var _ =
                fromOwner.whenComplete((hit, _) -> {
                  if (hit == null) {
                    result.completeExceptionally(
                        StoreUnavailable.unreachable(
                            why.cause().isEmpty() ? "storage does not answer" : why.cause()));
                  }
                });
          }
        });
  }

  @Override
  public CompletableFuture<?> replace(Version version, Bytes value) {
    Transaction change =
        new Transaction(
            checksOf(version), List.of(), List.of(new Change(Fronted.PRIMARY, value)), false);
    return call(new Request.Ping())
        .thenCompose(reply ->
            reply instanceof Reply.Pong pong
                ? call(
                    new Request.Write(
                        epoch(), change, pong.time().plusNanos(TIMEOUT.toNanos()), true))
                : CompletableFuture.completedFuture(reply));
  }

  private static List<Transaction.KeyCheck> checksOf(Version version) {
    return List.of(new Transaction.KeyCheck(Fronted.PRIMARY, new Condition.IfVersion(version)));
  }

  private long epoch() {
    return shared.ownership().map().epoch();
  }

  private CompletableFuture<CacheMessage> call(Request request) {
    CacheServer owner = shared.ownership().map().ownerAt(Fronted.PRIMARY.position());
    return owner == null
        ? CompletableFuture.failedFuture(StoreUnavailable.unreachable("its range has no owner"))
        : caller.call(owner.address(), request, TIMEOUT);
  }

  void close() {
    closed = true;
    caller.close();
  }
}
