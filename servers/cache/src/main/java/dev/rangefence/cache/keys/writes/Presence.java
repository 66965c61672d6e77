package dev.rangefence.cache.keys.writes;

import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Until when the client of one link is known to have lived: it has sent back that reading of this
 * server's clock (C14). A roll call gets a later one. One is out at a time, for all the link's
 * writes. News of the link comes on its loop, and the rest from any thread.
 */
public final class Presence {
  /** As long as a dead reader's lease can hold a write up (R1). */
  private static final long PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

  private static final long LONG_AGO_NANOS = 1L << 60;

  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long id = LAST_ID.incrementAndGet();
  private final Loop loop;
  private final Consumer<Reply> toClient;
  private final Queue<CompletableFuture<?>> waiting = new ArrayDeque<>(0);
  private long wantedNanos;
  private volatile long provenNanos;
  private volatile long calledNanos;
  private volatile boolean calling;
  private volatile boolean closed;

  public Presence(Loop loop, Consumer<Reply> toClient) {
    this.loop = loop;
    this.toClient = toClient;
    this.provenNanos = loop.clock().nanos() - LONG_AGO_NANOS;
    this.calledNanos = provenNanos;
    this.wantedNanos = provenNanos - 1;
  }

  public void heard(Request.Present present) {
    if (present.nanos() - provenNanos > 0) {
      provenNanos = present.nanos();
    }
    if (calling && provenNanos - calledNanos >= 0) {
      calling = false;
      callIfWanted();
      wake();
    }
  }

  public void onClosed() {
    closed = true;
    wake();
  }

  private void wake() {
    while (!waiting.isEmpty()) {
      waiting.remove().complete(null);
    }
  }

  private void callIfWanted() {
    if (!calling && !closed && !livedAfter(wantedNanos)) {
      ServerTime now = ServerTime.now(loop.clock());
      calledNanos = now.nanos();
      calling = true;
      toClient.accept(new Reply.RollCall(now));
    }
  }

  long id() {
    return id;
  }

  boolean livedAfter(long nanos) {
    return provenNanos - nanos > 0;
  }

  /** Has roll calls made until the client is known to have lived after this time. */
  public void callAfter(long nanos) {
    if (calledNanos - nanos <= 0) {
      loop.run(() -> want(nanos));
    }
  }

  private void want(long nanos) {
    if (nanos - wantedNanos > 0) {
      wantedNanos = nanos;
    }
    callIfWanted();
  }

  /** Does the same, and completes {@code news} when it is worth looking again. */
  void await(long nanos, CompletableFuture<?> news) {
    loop.run(() -> {
      if (closed || livedAfter(nanos)) {
        news.complete(null);
      } else {
        while (!waiting.isEmpty() && waiting.element().isDone()) {
          waiting.remove();
        }
        waiting.add(news);
        want(nanos);
      }
    });
  }

  boolean isGone() {
    return closed;
  }

  /** Whether a roll call has been out for so long that no other write should wait for it. */
  boolean isLate(long nowNanos) {
    return calling && nowNanos - calledNanos >= PATIENCE_NANOS;
  }
}
