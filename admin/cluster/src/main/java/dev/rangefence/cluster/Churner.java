package dev.rangefence.cluster;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Moves ranges, busy and idle alike, to random cache servers at a steady rate of completed moves. A
 * slow move does not hold up the next, and a failed one is made up for with another range.
 */
public final class Churner implements AutoCloseable {
  private static final int MAX_IN_FLIGHT = 256;
  private static final Duration SERVERS_REFRESH = Duration.ofSeconds(1);
  private static final Duration RANGES_REFRESH = Duration.ofSeconds(10);

  /** A controller that has just become leader shows servers as up only once they have called. */
  private static final Duration SERVERS_WAIT = Duration.ofSeconds(5);

  /** After an outage the rate doubles at most, so that catching up is not a fault of its own. */
  private static final int TICKS_PER_MOVE = 2;

  /** Hears how each move ended, on the churner's loop. It must not block. */
  @FunctionalInterface
  public interface Listener {
    /** A range has a new owner, {@code nanos} after that was asked for. */
    void moved(long nanos);

    default void failed(String reason) {}
  }

  private final AdminClient admin;
  private final Loop loop;
  private final Listener listener;
  private final SplittableRandom random;
  private final long nanosPerMove;
  private final AtomicLong completed = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final Set<Interval> inFlight = new HashSet<>();
  private final List<Timer> timers = new ArrayList<>();
  private final CompletableFuture<Void> idle = new CompletableFuture<>();
  private List<String> servers = List.of();
  private List<Interval> ranges = List.of();
  private long startNanos;
  private boolean stopping;
  private volatile String lastFailure = "";
  private volatile String spared = "";

  private Churner(ClusterAccess cluster, int movesPerMinute, long seed, Listener listener) {
    this.admin = cluster.admin();
    this.loop = cluster.loop();
    this.listener = listener;
    this.random = new SplittableRandom(seed);
    this.nanosPerMove = Duration.ofMinutes(1).toNanos() / movesPerMinute;
  }

  /** Learns the cluster's ranges and servers, and then moves ranges until it is closed. */
  public static Churner start(
      ClusterAccess cluster, int movesPerMinute, long seed, Listener listener) {
    if (movesPerMinute < 1) {
      throw new IllegalArgumentException("the rate must be at least one move a minute");
    }
    Churner churner = new Churner(cluster, movesPerMinute, seed, listener);
    if (!Waiting.until(SERVERS_WAIT, churner::findsTwoServers)) {
      throw new ClusterException("moves need at least two cache servers that are up");
    }
    churner.loop.execute(churner::begin);
    return churner;
  }

  /** From now on, moves no range to or from {@code server}. */
  public void spare(String server) {
    spared = server;
  }

  public long completed() {
    return completed.get();
  }

  public long failed() {
    return failed.get();
  }

  /** Why the latest failed move failed. */
  public String lastFailure() {
    return lastFailure;
  }

  private boolean findsTwoServers() {
    CompletableFuture.allOf(refreshServers(), refreshRanges()).join();
    return servers.size() >= 2;
  }

  private void begin() {
    startNanos = loop.clock().nanos();
    timers.add(loop.every(Duration.ofNanos(nanosPerMove / TICKS_PER_MOVE), this::tick));
    timers.add(loop.every(SERVERS_REFRESH, this::refreshServers));
    timers.add(loop.every(RANGES_REFRESH, this::refreshRanges));
    tick();
  }

  private CompletableFuture<Void> refreshServers() {
    return admin
        .status()
        .thenAccept(status ->
            servers =
                status.servers().stream()
                    .filter(server -> server.state() == ClusterStatus.State.UP)
                    .map(ClusterStatus.Server::name)
                    .toList());
  }

  private CompletableFuture<Void> refreshRanges() {
    return admin
        .ranges()
        .thenAccept(all -> ranges = all.stream().map(RangeInfo::interval).toList());
  }

  private void tick() {
    long due = (loop.clock().nanos() - startNanos) / nanosPerMove + 1;
    if (completed.get() + inFlight.size() >= due || inFlight.size() >= MAX_IN_FLIGHT) {
      return;
    }
    Interval range = ranges.get(random.nextInt(ranges.size()));
    if (inFlight.add(range)) {
      // The owner is looked up afresh, since a move to the present owner would be no move.
      admin
          .locate(range.first())
          .thenCompose(this::moveAway)
          .whenComplete((_, failure) -> {
            inFlight.remove(range);
            if (failure != null) {
              failed.incrementAndGet();
              lastFailure = ClusterAccess.messageOf(failure);
              listener.failed(lastFailure);
            }
            noteIdle();
          });
    }
  }

  private CompletableFuture<?> moveAway(RangeInfo range) {
    List<String> others =
        servers.stream()
            .filter(name -> !name.equals(range.owner()) && !name.equals(spared))
            .toList();
    if (others.isEmpty() || range.moving() || spared.equals(range.owner())) {
      return CompletableFuture.completedFuture(range);
    }
    long askedNanos = loop.clock().nanos();
    return admin
        .move(range.interval().first(), others.get(random.nextInt(others.size())))
        .thenRun(() -> {
          completed.incrementAndGet();
          listener.moved(loop.clock().nanos() - askedNanos);
        });
  }

  private void noteIdle() {
    if (stopping && inFlight.isEmpty()) {
      idle.complete(null);
    }
  }

  /** Starts no more moves, and waits for those under way. */
  @Override
  public void close() {
    loop.execute(() -> {
      timers.forEach(Timer::cancel);
      stopping = true;
      noteIdle();
    });
    idle.join();
  }
}
