package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The writes that one server has in flight at one storage group, and those that wait for room. The
 * window keeps storage's own queue short, since a write can neither pass others there nor be
 * refused for certain. Here the senders take turns. From any thread.
 *
 * <p>Each group has a <em>budget</em> of writes that may queue at it, which the servers divide
 * equally. A window holds its share of that, and as much more as the group commits for it in the
 * time that a write may take anyway. So it grows while answers are quick, all servers come to the
 * same size, and a larger fleet adds nothing to the queue. Storage that is slow for reasons of its
 * own still gets the whole budget.
 *
 * <p>A window that stays full sees no base delay, so it would take slower storage for a queue for
 * good. One that has refused writes for a while therefore <em>probes</em>: it closes to one write,
 * and takes the shortest time of a write as its base. All servers probe at the same readings of the
 * wall clock, so that storage's queue is then empty. If their clocks differ, each sees the others'
 * queue, and lets it grow longer.
 *
 * <p>A write needs room to begin, and counts only while it is at storage. So one that waits for a
 * hot key, a recall or a move holds up no other, and one that waits here has claimed nothing.
 */
public final class WriteWindow {
  /** About 40 small writes, or 20 of 20 KB: enough for storage to commit them in batches. */
  private static final long BUDGET_BYTES = 1 << 20;

  /** What a write counts for beside its bytes. On busy storage its messages cost about as much. */
  private static final int OVERHEAD_BYTES = 24 << 10;

  private static final long MAX_BYTES = 4096L * OVERHEAD_BYTES;

  /** A queue this short costs little, and lets storage commit large batches. */
  private static final double FREE_NANOS = Duration.ofMillis(20).toNanos();

  /** A light writer may find the window so many times over its limit, and need not wait. */
  private static final int MAX_HEADROOM = 8;

  /** The delay follows the limit, so a round that went all the way would overshoot. */
  private static final double STEP = 0.5;

  private static final long MAX_BASE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long CALM_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long PROBE_AFTER_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long PROBE_EVERY_MILLIS = 10_000;
  private static final long PROBE_MILLIS = 500;

  /**
   * A write at storage. A {@code sample} may raise the base delay. The time of a {@code probe} says
   * nothing about the window's size.
   */
  public record Sent(long bytes, long atNanos, boolean sample, boolean probe) {}

  /** One write's place in the queue. The lowest rank goes first. */
  record Turn(long rankNanos, long number, long bytes, Loop loop, Runnable begin) {}

  private final NavigableSet<Turn> waiting =
      new TreeSet<>(
          ((Comparator<Turn>) (one, other) -> Long.signum(one.rankNanos - other.rankNanos))
              .thenComparingLong(Turn::number));

  private final LongSupplier wallMillis;
  private final IntSupplier servers;

  /** What the window holds beyond its share of the budget. */
  private double earnedBytes;

  private long openBytes;

  /** What a write takes with no queue. A distant or slow disk is no reason to send fewer. */
  private long baseNanos;

  /** When the window was last full, so that it may have caused a queue. */
  private long crowdedNanos;

  /** Whether it has been full since the last write was sent, and when that was last so. */
  private boolean wasFull;

  private long fullNanos;

  /** From when a write has waited in vain, until the window has had room for a while. */
  private boolean refusing;

  /** When a write was last sent while none was being refused. */
  private long acceptingNanos;

  private boolean probing;
  private long lastNumber;
  private volatile boolean full;
  private volatile long lastCommitNanos;

  public WriteWindow(long nowNanos, LongSupplier wallMillis, IntSupplier servers) {
    this.servers = servers;
    this.wallMillis = wallMillis;
    acceptingNanos = nowNanos;
    lastCommitNanos = nowNanos;
    crowdedNanos = nowNanos - CALM_NANOS;
  }

  /** If not, nobody waits either. */
  public boolean isFull() {
    return full;
  }

  /** When the group last committed a write, or else when this was made. */
  long lastCommitNanos() {
    return lastCommitNanos;
  }

  /** Has {@code loop} run {@code begin} once there is room, unless it is withdrawn first. */
  synchronized Turn await(long rankNanos, long bytes, Loop loop, Runnable begin) {
    Turn turn = new Turn(rankNanos, ++lastNumber, bytes + OVERHEAD_BYTES, loop, begin);
    waiting.add(turn);
    count(0);
    return turn;
  }

  /** Says whether it was still waiting. */
  synchronized boolean withdraw(Turn turn) {
    refusing = true;
    return waiting.remove(turn);
  }

  public synchronized Sent send(long cost, long nowNanos) {
    fullNanos = wasFull ? nowNanos : fullNanos;
    wasFull = false;
    if (nowNanos - fullNanos >= CALM_NANOS) {
      refusing = false;
    }
    crowdedNanos = full ? nowNanos : crowdedNanos;
    boolean calm = openBytes == 0 && nowNanos - crowdedNanos >= CALM_NANOS;
    boolean wasProbing = probing;
    acceptingNanos = refusing ? acceptingNanos : nowNanos;
    probing =
        nowNanos - acceptingNanos >= PROBE_AFTER_NANOS
            && baseNanos < MAX_BASE_NANOS
            && Math.floorMod(wallMillis.getAsLong(), PROBE_EVERY_MILLIS) < PROBE_MILLIS;
    Sent sent =
        new Sent(cost + OVERHEAD_BYTES, nowNanos, calm || (probing && !wasProbing), probing);
    count(sent.bytes);
    return sent;
  }

  /** The write is no longer at storage, whatever became of it. */
  public synchronized void ended(Sent sent, long tookNanos, boolean committed) {
    long bytes = sent.bytes;
    if (committed) {
      lastCommitNanos = sent.atNanos + tookNanos;
      baseNanos = Math.min(sent.sample ? MAX_BASE_NANOS : baseNanos, tookNanos);
    }
    double allowedNanos = Math.max(FREE_NANOS, baseNanos * 1.5);
    double limitBytes = limitBytes();
    double fittingBytes = limitBytes * Math.min(2, allowedNanos / Math.max(1, tookNanos));
    if (!sent.probe && (fittingBytes < earnedBytes || (full && committed))) {
      double rounds = (double) bytes / openBytes;
      earnedBytes = Math.min(MAX_BYTES, earnedBytes + STEP * rounds * (fittingBytes - earnedBytes));
    }
    count(-bytes);
  }

  private double limitBytes() {
    return (double) BUDGET_BYTES / Math.max(1, servers.getAsInt()) + earnedBytes;
  }

  /** A turn that is granted counts until its write has begun, and so has mostly been sent. */
  private synchronized void count(long bytes) {
    openBytes += bytes;
    while (!waiting.isEmpty() && hasRoom(headroomOfFirst())) {
      Turn turn = waiting.removeFirst();
      turn.loop.execute(() -> {
        turn.begin.run();
        count(-turn.bytes);
      });
      openBytes += turn.bytes;
    }
    full = !hasRoom(1);
    wasFull |= full;
  }

  private boolean hasRoom(double headroom) {
    boolean heldByProbe = probing && headroom < MAX_HEADROOM; // The lightest cause no queue.
    return heldByProbe ? openBytes == 0 : openBytes < limitBytes() * headroom;
  }

  /** A wait for room would double a light writer's time, and its few writes add little. */
  private double headroomOfFirst() {
    long leadNanos = waiting.getLast().rankNanos - waiting.getFirst().rankNanos;
    return Math.clamp(Ranks.timesLighter(leadNanos) - 1, 1, MAX_HEADROOM);
  }
}
