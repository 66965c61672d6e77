package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The writes that one server has in flight at one storage group, and those that wait for room. The
 * window keeps storage's own queue short, since a write can neither pass others there nor be
 * refused for certain. Here the senders take turns. From any thread.
 *
 * <p>The window halves for every few milliseconds by which answers take longer than both 47 ms and
 * 1.5 times the base delay. So all servers get equal shares, and a larger fleet adds little to
 * storage's queue. It starts small and grows only by answers, since a flood fills all of a fleet's
 * windows at once.
 *
 * <p>The delay need not be the writes' doing. So a few are let through whatever the window's size,
 * until one has waited in vain. And a delay that outlasts the smallest window becomes the base.
 *
 * <p>A window that stays full sees no base delay, so it would take slower storage for a queue for
 * good. One that has refused writes for a while therefore <em>probes</em>: it closes to its least,
 * and takes the shortest time of a write as its base. All servers probe at the same readings of the
 * wall clock, so that storage's queue is then empty. If their clocks differ, each sees the others'
 * queue, and lets it grow longer.
 *
 * <p>A write needs room to begin, and counts only while it is at storage. So one that waits for a
 * hot key, a recall or a move holds up no other, and one that waits here has claimed nothing.
 */
public final class WriteWindow {
  /** What a write counts for beside its bytes. */
  private static final int OVERHEAD_BYTES = 768;

  private static final long MIN_BYTES = 2 << 10;

  /** Only a window that is full grows beyond this. */
  private static final long FIRST_BYTES = 8 << 10;

  private static final long MAX_BYTES = 8 << 20;

  /** A queue this short costs little, and lets storage commit large batches. */
  private static final double FREE_NANOS = Duration.ofMillis(47).toNanos();

  private static final double MIN_HALVING_NANOS = Duration.ofMillis(3).toNanos();
  private static final double MAX_HALVING_NANOS = Duration.ofMillis(10).toNanos();

  /** Below 32 KiB it falls gently. Starved storage is this slow however few writes it gets. */
  private static final int STEEP_HALVINGS = 8;

  private static final double SLOW_HALVING_NANOS = Duration.ofMillis(30).toNanos();
  private static final int FIRST_WRITES = 2;
  private static final int FEW_WRITES = 32;
  private static final long FEW_BYTES = 512 << 10;

  /** A light writer may find the window so many times over its limit, and need not wait. */
  private static final int MAX_HEADROOM = 8;

  /** The delay follows the limit, so a round that went all the way would overshoot. */
  private static final double STEP = 0.125;

  private static final long MAX_BASE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long IDLE_BYTES = 2 << 10;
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
  private double limitBytes = FIRST_BYTES;
  private long openBytes;
  private int openWrites;

  /** How many pass whatever their bytes. Commits earn more, so a fleet cannot outrun storage. */
  private int fewWrites = FIRST_WRITES;

  /** What a write takes with no queue. A distant or slow disk is no reason to send fewer. */
  private long baseNanos;

  /** When the window was last full of more than the least, so that it may have caused a queue. */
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

  public WriteWindow(long nowNanos, LongSupplier wallMillis) {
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

  public synchronized Sent send(long cost, long nowNanos) {
    fullNanos = wasFull ? nowNanos : fullNanos;
    wasFull = false;
    if (nowNanos - fullNanos >= CALM_NANOS) {
      refusing = false;
      fewWrites = FIRST_WRITES;
    }
    boolean least = refusing && limitBytes <= MIN_BYTES;
    crowdedNanos = full && !least ? nowNanos : crowdedNanos;
    boolean calm = (least || openBytes <= IDLE_BYTES) && nowNanos - crowdedNanos >= CALM_NANOS;
    boolean wasProbing = probing;
    acceptingNanos = refusing ? acceptingNanos : nowNanos;
    probing =
        nowNanos - acceptingNanos >= PROBE_AFTER_NANOS
            && baseNanos < MAX_BASE_NANOS
            && Math.floorMod(wallMillis.getAsLong(), PROBE_EVERY_MILLIS) < PROBE_MILLIS;
    Sent sent =
        new Sent(cost + OVERHEAD_BYTES, nowNanos, calm || (probing && !wasProbing), probing);
    count(1, sent.bytes);
    return sent;
  }

  /** The write is no longer at storage, whatever became of it. */
  public synchronized void ended(Sent sent, long tookNanos, boolean committed) {
    long bytes = sent.bytes;
    if (committed) {
      lastCommitNanos = sent.atNanos + tookNanos;
      fewWrites = Math.min(FEW_WRITES, full ? fewWrites + 1 : fewWrites);
      baseNanos = Math.min(sent.sample ? MAX_BASE_NANOS : baseNanos, tookNanos);
    }
    double fittingBytes = fittingBytes(tookNanos);
    if (!sent.probe && (fittingBytes < limitBytes || full || limitBytes < FIRST_BYTES)) {
      double perRound = Math.clamp(StrictMath.pow(fittingBytes / limitBytes, STEP), 0.5, 2);
      double rounds = (double) bytes / openBytes;
      limitBytes = Math.max(MIN_BYTES, limitBytes * StrictMath.pow(perRound, rounds));
    }
    count(-1, -bytes);
  }

  private double fittingBytes(long tookNanos) {
    double queuedNanos = Math.max(0, tookNanos - Math.max(FREE_NANOS, baseNanos * 1.5));
    double halvingNanos = Math.clamp(baseNanos / 3.0, MIN_HALVING_NANOS, MAX_HALVING_NANOS);
    double steepNanos = Math.min(queuedNanos, STEEP_HALVINGS * halvingNanos);
    double halvings = steepNanos / halvingNanos + (queuedNanos - steepNanos) / SLOW_HALVING_NANOS;
    return MAX_BYTES * StrictMath.pow(0.5, halvings);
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
    boolean heldByProbe = probing && headroom < MAX_HEADROOM; // The lightest cause no queue.
    return openBytes < (heldByProbe ? MIN_BYTES : limitBytes) * headroom
        || (!refusing && openWrites < fewWrites * headroom && openBytes < FEW_BYTES * headroom);
  }

  /** A wait for room would double a light writer's time, and its few writes add little. */
  private double headroomOfFirst() {
    long leadNanos = waiting.getLast().rankNanos - waiting.getFirst().rankNanos;
    return Math.clamp(WriteGate.Sender.timesLighter(leadNanos) - 1, 1, MAX_HEADROOM);
  }
}
