package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The writes that one server has in flight at one storage group, and those that wait for room. The
 * window keeps storage's own queue short, since a write can neither pass others there nor be
 * refused for certain. Here the senders take turns. From any thread.
 *
 * <p>The window halves for each 10 ms by which answers take longer than twice the base delay. So
 * all servers get equal shares, and a fleet of twice the size adds 10 ms to storage's queue.
 *
 * <p>The delay need not be the writes' doing. So a few are let through whatever the window's size,
 * until one has waited in vain. And a delay that outlasts the smallest window becomes the base.
 *
 * <p>A write needs room to begin, and counts only while it is at storage. So one that waits for a
 * hot key, a recall or a move holds up no other, and one that waits here has claimed nothing.
 */
final class WriteWindow {
  /** What a write counts for beside its bytes. */
  private static final int OVERHEAD_BYTES = 768;

  private static final long MIN_BYTES = 2 << 10;

  /** Only a window that is full grows beyond this. */
  private static final long FIRST_BYTES = 32 << 10;

  private static final long MAX_BYTES = 8 << 20;
  private static final double HALVING_NANOS = Duration.ofMillis(10).toNanos();

  private static final int FEW_WRITES = 32;
  private static final long FEW_BYTES = 512 << 10;

  /** A light writer may find the window so many times over its limit, and need not wait. */
  private static final int MAX_HEADROOM = 8;

  /** The delay follows the limit, so a round that went all the way would overshoot. */
  private static final double STEP = 0.125;

  private static final long MAX_BASE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long IDLE_BYTES = 2 << 10;
  private static final long CALM_NANOS = Duration.ofSeconds(2).toNanos();

  /** A write at storage. It is a {@code sample} of the base delay if no flood can be ahead. */
  record Sent(long bytes, boolean sample) {}

  /** One write's place in the queue. The lowest rank goes first. */
  record Turn(long rankNanos, long number, long bytes, Loop loop, Runnable begin) {}

  private final NavigableSet<Turn> waiting =
      new TreeSet<>(
          ((Comparator<Turn>) (one, other) -> Long.signum(one.rankNanos - other.rankNanos))
              .thenComparingLong(Turn::number));

  private double limitBytes = FIRST_BYTES;
  private long openBytes;
  private int openWrites;

  /** What a write takes with no queue. A distant or slow disk is no reason to send fewer. */
  private long baseNanos;


  /** When the window was last full of more than the least, so that it may have caused a queue. */
  private long crowdedNanos;

  /** Whether it has been full since the last write was sent, and when that was last so. */
  private boolean wasFull;

  private long fullNanos;

  /** From when a write has waited in vain, until the window has had room for a while. */
  private boolean refusing;
  private long lastNumber;
  private volatile boolean full;
  private volatile long commits;

  WriteWindow(long nowNanos) {
    crowdedNanos = nowNanos - CALM_NANOS;
  }

  /** If not, nobody waits either. */
  boolean isFull() {
    return full;
  }

  /** Counts the writes that storage has committed. */
  long commits() {
    return commits;
  }

  /** Has {@code loop} run {@code begin} once there is room, unless it is withdrawn first. */
  synchronized Turn await(long rankNanos, long bytes, Loop loop, Runnable begin) {
    Turn turn = new Turn(rankNanos, ++lastNumber, bytes, loop, begin);
    waiting.add(turn);
    count(0, 0);
    return turn;
  }

  /** Says whether it was still waiting. */
  synchronized boolean withdraw(Turn turn) {
    refusing = true;
    return waiting.remove(turn);
  }

  synchronized Sent send(long cost, long nowNanos) {
    fullNanos = wasFull ? nowNanos : fullNanos;
    wasFull = false;
    refusing &= nowNanos - fullNanos < CALM_NANOS;
    boolean least = refusing && limitBytes <= MIN_BYTES;
    crowdedNanos = full && !least ? nowNanos : crowdedNanos;
    boolean calm = (least || openBytes <= IDLE_BYTES) && nowNanos - crowdedNanos >= CALM_NANOS;
    Sent sent = new Sent(cost + OVERHEAD_BYTES, calm);
    count(1, sent.bytes);
    return sent;
  }

  /** The write is no longer at storage, whatever became of it. */
  synchronized void ended(Sent sent, long tookNanos, boolean committed) {
    long bytes = sent.bytes;
    if (committed) {
      commits++;
      baseNanos = Math.min(sent.sample ? MAX_BASE_NANOS : baseNanos, tookNanos);
    }
    long queuedNanos = Math.max(0, tookNanos - 2 * baseNanos);
    double fittingBytes = MAX_BYTES * StrictMath.pow(0.5, queuedNanos / HALVING_NANOS);
    if (fittingBytes < limitBytes || full || limitBytes < FIRST_BYTES) {
      double perRound = Math.clamp(StrictMath.pow(fittingBytes / limitBytes, STEP), 0.5, 2);
      double rounds = (double) bytes / openBytes;
      limitBytes = Math.max(MIN_BYTES, limitBytes * StrictMath.pow(perRound, rounds));
    }
    count(-1, -bytes);
  }

  /** A turn that is granted counts until its write has begun, and so has mostly been sent. */
  private synchronized void count(int writes, long bytes) {
    openWrites += writes;
    openBytes += bytes;
    while (!waiting.isEmpty() && hasRoom(headroomOfFirst())) {
      Turn turn = waiting.removeFirst();
      turn.loop.execute(() -> {
        turn.begin.run();
        count(-1, -turn.bytes);
      });
      openWrites++;
      openBytes += turn.bytes;
    }
    full = !hasRoom(1);
    wasFull |= full;
  }

  private boolean hasRoom(double headroom) {
    return openBytes < limitBytes * headroom
        || (!refusing && openWrites < FEW_WRITES * headroom && openBytes < FEW_BYTES * headroom);
  }

  /** A wait for room would double a light writer's time, and its few writes add little. */
  private double headroomOfFirst() {
    long leadNanos = waiting.getLast().rankNanos - waiting.getFirst().rankNanos;
    return Math.min(MAX_HEADROOM, WriteGate.Sender.timesLighter(leadNanos));
  }
}
