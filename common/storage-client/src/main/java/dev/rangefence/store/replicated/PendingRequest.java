package dev.rangefence.store.replicated;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.store.Write;
import dev.rangefence.store.replicated.StorageMessage.Apply;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.InstallEach;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.ReadEach;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One request on its way to an answer, through any number of redirects. */
final class PendingRequest {
  static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  final long position;
  final Request request;

  /** For how long it may wait to be sent. */
  final long patienceNanos;

  /** Completes with a final answer, or with {@code Shed} or {@code InDoubt} for want of one. */
  final CompletableFuture<Reply> reply = new CompletableFuture<>();

  private final int writeBytes;
  private final long deadlineNanos;
  private final Backoff backoff = new Backoff(Duration.ofMillis(1), Duration.ofMillis(50));
  private long wantedUntilNanos;
  private boolean retried;

  /** What this request carries, if it is an {@link InstallEach} or a {@link ReadEach}. */
  List<PendingRequest> parts = List.of();

  PendingRequest(long position, Request request, long nowNanos) {
    this(position, request, nowNanos, PATIENCE_NANOS);
  }

  PendingRequest(long position, Request request, long nowNanos, long patienceNanos) {
    this.patienceNanos = patienceNanos;
    this.position = position;
    this.request = request;
    this.writeBytes = request instanceof Apply(Write write) ? write.cost() : 0;
    this.deadlineNanos = nowNanos + patienceNanos;
    this.wantedUntilNanos = deadlineNanos;
  }

  static PendingRequest together(List<PendingRequest> installs, long nowNanos) {
    if (installs.size() == 1) {
      return installs.getFirst();
    }
    Request each = new InstallEach(installs.stream().map(part -> (Install) part.request).toList());
    PendingRequest all = new PendingRequest(installs.getFirst().position, each, nowNanos);
    all.parts = installs;
    return all;
  }

  /** The message has the latest of the reads' deadlines. */
  static PendingRequest readTogether(List<PendingRequest> reads, long nowNanos) {
    List<Key> keys = new ArrayList<>(reads.size());
    long wantedNanos = 0;
    for (PendingRequest read : reads) {
      keys.add(((Read) read.request).key());
      wantedNanos = Math.max(wantedNanos, read.wantedUntilNanos - nowNanos);
    }
    Request each = new ReadEach(keys, (int) TimeUnit.NANOSECONDS.toMillis(wantedNanos));
    PendingRequest all = new PendingRequest(reads.getFirst().position, each, nowNanos);
    all.parts = reads;
    return all;
  }

  /** Says that its caller stops waiting so long after making it, if that is early. */
  void wantFor(long nanos) {
    wantedUntilNanos = deadlineNanos - Math.max(0, patienceNanos - nanos);
  }

  /** Whether it reads values for a cache server, which keeps those to a window of its own. */
  boolean isMiss() {
    return request instanceof ReadEach || (request instanceof Read read && read.byLease());
  }

  boolean isWrite() {
    return request instanceof Apply;
  }

  /** Nothing unless it is a write. */
  int writeBytes() {
    return writeBytes;
  }

  boolean isRead() {
    return !isWrite() && !(request instanceof Install || request instanceof InstallEach);
  }

  /** Whether it is too late to send it, or to send it again. */
  boolean isOverdue(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  /** The pause before the next attempt: none the first time, and then longer each time. */
  long nextPauseNanos() {
    boolean first = !retried;
    retried = true;
    return first ? 0 : backoff.nextNanos();
  }
}
