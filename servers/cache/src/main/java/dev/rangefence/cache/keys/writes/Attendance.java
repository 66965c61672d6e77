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
  private static final long QUICK_LOOK_NANOS = Duration.ofMillis(1).toNanos();

  /** A look takes longer in a long line, and must leave the loop to other work. */
  private static final long NANOS_PER_WRITE = 5000;

  private static final CompletableFuture<Boolean> NOT_WAITING =
      CompletableFuture.completedFuture(true);

  private final Loop loop;
  private final Rivals rivals;
  private final PendingWrite write;
  private final Presence client;
  private final Tenure tenure;
  private final List<Key> exposed;
  private long neededNanos;
  private CompletableFuture<Boolean> news = NOT_WAITING;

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
      client.callAfter(write.receivedNanos());
    }
  }

  /**
   * Fixes what the client must prove, once no other write of the keys can pass this one. Asked anew
   * each time, a busy key that shares a place with them could keep it out for ever.
   */
  void takeTurn() {
    neededNanos = rivals.begunByNanos(exposed, client.id(), tenure);
    if (!isProven()) {
      client.callAfter(neededNanos);
    }
  }

  boolean isProven() {
    return exposed.isEmpty() || client.livedAfter(neededNanos);
  }

  /** The same for a write behind others in one commit, which had all arrived by the given time. */
  boolean mayFollow(boolean allOfItsLink, long arrivedNanos) {
    return exposed.isEmpty()
        || ((allOfItsLink || client.livedAfter(arrivedNanos))
            && client.livedAfter(rivals.begunByNanos(exposed, client.id(), tenure)));
  }

  /** A slow client may take its time for as long as it holds nobody up. */
  boolean isHopeless(boolean holdsOthersUp) {
    return client.isGone() || (holdsOthersUp && client.isLate(loop.clock().nanos()));
  }

  /**
   * Has a roll call made, and runs {@code look} at its answer or sooner. A follower's answer may do
   * as well, and is looked for often.
   */
  void await(boolean holdsOthersUp, int inLine, Runnable look) {
    if (!news.isDone()) {
      return;
    }
    news = new CompletableFuture<>();
    long nanos = holdsOthersUp ? QUICK_LOOK_NANOS + inLine * NANOS_PER_WRITE : LOOK_NANOS;
    Timer timer = loop.schedule(nanos, this::lookNow);
    client.await(neededNanos, news);
    Futures.whenDone(
        news,
        loop,
        (_, _) -> {
          timer.cancel();
          look.run();
        });
  }

  void lookNow() {
    news.complete(true);
  }

  /** The write goes to storage, or its client hears of a conflict, and may act on that. */
  void noteTurn(Collection<Key> changed) {
    rivals.note(changed, client.id(), write.receivedNanos());
  }
}
