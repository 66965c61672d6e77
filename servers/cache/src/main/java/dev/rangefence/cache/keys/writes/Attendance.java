package dev.rangefence.cache.keys.writes;

import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Whether one write's client has outlived the start of every write that it would replace (C14). On
 * the shard's loop.
 */
final class Attendance {
  private static final long LOOK_NANOS = Duration.ofMillis(50).toNanos();

  private final Loop loop;
  private final Rivals rivals;
  private final PendingWrite write;
  private final Presence client;
  private final Tenure tenure;
  private final List<Key> exposed;
  private long neededNanos;

  Attendance(Loop loop, Rivals rivals, PendingWrite write, Tenure tenure) {
    this.loop = loop;
    this.rivals = rivals;
    this.write = write;
    this.client = write.client();
    this.tenure = tenure;
    this.exposed = write.answersRollCalls() ? write.transaction().unversionedKeys() : List.of();
  }

  /** For a write that queues, so that the answer comes while it waits anyway. */
  void callAhead() {
    if (!exposed.isEmpty()) {
      client.callAfter(write.arrivedNanos());
    }
  }

  /**
   * Fixes what the client must prove, once no other write of the keys can pass this one. Asked anew
   * each time, a busy key that shares a place with them could keep it out for ever.
   */
  void takeTurn() {
    neededNanos = rivals.begunByNanos(exposed, client.id(), tenure);
  }

  boolean isProven() {
    return exposed.isEmpty() || client.livedAfter(neededNanos);
  }

  /** A slow client may take its time for as long as it holds nobody up. */
  boolean isHopeless(boolean holdsOthersUp) {
    return client.isGone() || (holdsOthersUp && client.isLate(loop.clock().nanos()));
  }

  /** Makes a roll call, and runs {@code look} once, at its answer or soon. */
  void await(Runnable look) {
    CompletableFuture<Void> news = new CompletableFuture<>();
    Timer timer = loop.schedule(LOOK_NANOS, () -> news.complete(null));
    client.await(neededNanos, news);
    Futures.whenDone(
        news,
        loop,
        (_, _) -> {
          timer.cancel();
          look.run();
        });
  }

  /** The write goes to storage, or its client hears of a conflict, and may act on that. */
  void noteTurn(Collection<Key> changed) {
    rivals.note(changed, client.id(), write.arrivedNanos());
  }
}
