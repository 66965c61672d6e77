package dev.rangefence.client.routing;

import dev.rangefence.client.links.Connection;
import dev.rangefence.client.links.Connections;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.StackRoom;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the range map current.
 *
 * <p>The map comes as deltas from one server, the <em>source</em>. Every reply names its server's
 * epoch, and a server that is ahead becomes the source. The delta is asked for along with the next
 * call to it, so that a move costs no packet of its own. Unless changes are following each other
 * closely, a request also stays open until there is a newer map. So does one for an attempt that is
 * waiting. While attempts are parked, it also asks one server after another, in case those that it
 * talks to are all dead or behind. The map is only ever a hint: servers check their own right.
 *
 * <p>A source that has drained or is cut off gets no more maps, and a client that makes no calls
 * would not notice. So one that locates keys also keeps a request open at a <em>witness</em>.
 */
final class MapFollower {
  /**
   * A map that no server catches up with may be from before a recovery on storage that went back.
   */
  private static final long MAX_AHEAD_NANOS = 2_000_000_000;

  private static final Duration MAP_QUIET = Duration.ofSeconds(1);
  private static final Duration REFRESH_PAUSE = Duration.ofMillis(100);

  private static final Duration REPLACE_PAUSE = Duration.ofMillis(250);

  private static final long SECOND_OPINION_PAUSE_NANOS = 1_000_000_000;

  /** For so long, a client that locates keys asks the same second server. */
  private static final long SECOND_OPINION_NANOS = 10_000_000_000L;

  private final List<Address> seeds;
  private final Loop loop;
  private final Clock clock;
  private final Connections connections;
  private final Retries retries;
  private final Outages outages;
  private final AtomicBoolean refreshDue = new AtomicBoolean();

  private volatile RangeMap map = RangeMap.EMPTY;
  private boolean running;
  private @Nullable Connection source;
  private @Nullable Connection witness;

  /** Whether it has ever been asked for an owner. It then wants each change at once. */
  private boolean locating;

  private long sourceEpoch;
  private Timer quiet = Timer.NONE;
  private Timer replacing = Timer.NONE;
  private int firstChoice;
  private long secondOpinionNanos;
  private List<Address> candidates;
  private int nextCandidate;

  /** An epoch of ours that every reply since then has fallen short of, or 0. */
  private long unreachedEpoch;

  private long unreachedSinceNanos;

  /**
   * The newest map that was given up for an older one. The server that had the older one may only
   * have drained, so this one's servers are still asked, until some map is as new.
   */
  private RangeMap dropped = RangeMap.EMPTY;

  MapFollower(
      List<Address> seeds, Loop loop, Connections connections, Retries retries, Outages outages) {
    this.seeds = seeds;
    this.candidates = seeds;
    this.loop = loop;
    this.clock = loop.clock();
    this.connections = connections;
    this.retries = retries;
    this.outages = outages;
  }

  void start(int randomChoice) {
    firstChoice = randomChoice;
    nextCandidate = randomChoice;
    running = true;
    secondOpinionNanos = clock.nanos();
    search();
  }

  /** Any thread may ask. */
  RangeMap map() {
    return map;
  }

  /** Asks the next server in turn for its epoch. */
  void search() {
    connections.to(candidates.get(Math.floorMod(nextCandidate++, candidates.size()))).ping();
  }

  void searchIfNoSource() {
    if (source == null) {
      search();
    }
  }

  /**
   * For any thread. A client that only locates keys makes no calls by which it would hear of a
   * newer map, or of its source's death, so each use is followed by a ping.
   */
  void refreshSoon() {
    if (!refreshDue.get() && refreshDue.compareAndSet(false, true)) {
      try {
        StackRoom.require();
        loop.execute(() -> loop.schedule(REFRESH_PAUSE, this::refresh));
      } catch (OutOfMemoryError | StackOverflowError full) {
        refreshDue.set(false);
        throw full;
      }
    }
  }

  private void refresh() {
    refreshDue.set(false);
    if (!running) {
      return;
    }
    locating = true;
    askWitness();
    if (source == null || source.problem() != null) {
      search();
    } else {
      source.ping();
      awaitMap();
      if (clock.nanos() - secondOpinionNanos >= SECOND_OPINION_PAUSE_NANOS) {
        secondOpinionNanos = clock.nanos();
        askAnother(source, firstChoice + clock.nanos() / SECOND_OPINION_NANOS);
      }
    }
  }

  /**
   * A server that is cut off from the controllers answers, but its map stands still. So this asks
   * another for its epoch, which may make that one the source.
   */
  void askAnother(Connection doubted, long start) {
    Connection other = otherThan(doubted, start);
    if (other != null) {
      other.ping();
    }
  }

  private @Nullable Connection otherThan(Connection doubted, long start) {
    Connection other = connections.firstUsable(map.servers(), start);
    return doubted.equals(other) ? connections.firstUsable(map.servers(), start + 1) : other;
  }

  private void askWitness() {
    witness = locating && running && source != null ? otherThan(source, firstChoice) : null;
    if (witness != null) {
      witness.awaitMap(map.epoch());
    }
  }

  /** An idle client must follow the map too, or all the servers that it knows may leave. */
  private void replaceSourceSoon() {
    replacing.cancel();
    replacing = loop.schedule(REPLACE_PAUSE, this::replaceSource);
  }

  private void replaceSource() {
    if (running && (source == null || source.problem() != null)) {
      replaceSourceSoon();
      search();
    }
  }

  void onClosed(Connection connection) {
    if (connection.equals(source)) {
      replaceSourceSoon();
    }
  }

  void onReached(Connection connection) {
    if (source == null || source.problem() != null || retries.anyParked()) {
      source = connection;
      awaitMap();
    } else if (connection.equals(witness)) {
      connection.awaitMap(map.epoch());
    }
  }

  void onEpochSeen(Connection connection, long mapEpoch) {
    if (mapEpoch > 0 && neverCaughtUp(mapEpoch)) {
      dropped = map.epoch() > dropped.epoch() ? map : dropped;
      map = RangeMap.EMPTY;
      unreachedEpoch = 0;
    }
    if (mapEpoch > map.epoch()) {
      source = connection;
      sourceEpoch = mapEpoch;
      if (map.epoch() == 0 || retries.anyParked()) {
        awaitMap();
      } else if (quiet.equals(Timer.NONE)) {
        awaitMapOnceQuiet();
      }
    }
  }

  void onSending(Connection connection) {
    if (sourceEpoch > map.epoch() && connection.equals(source)) {
      awaitMap();
    }
  }

  private boolean neverCaughtUp(long serversEpoch) {
    if (serversEpoch < unreachedEpoch) {
      return clock.nanos() - unreachedSinceNanos > MAX_AHEAD_NANOS;
    }
    unreachedEpoch = 0;
    if (serversEpoch < map.epoch()) {
      unreachedEpoch = map.epoch();
      unreachedSinceNanos = clock.nanos();
    }
    return false;
  }

  /** Asks the source for whatever follows this map. */
  void awaitMap() {
    if (source != null) {
      source.awaitMap(map.epoch());
    }
  }

  private void awaitMapOnceQuiet() {
    quiet.cancel();
    quiet =
        loop.schedule(
            MAP_QUIET,
            () -> {
              quiet = Timer.NONE;
              awaitMap();
            });
  }

  void onMapUpdate(Connection from, MapUpdate update) {
    RangeMap before = map;
    map = before.apply(update);
    if (map.epoch() > before.epoch() && from.equals(witness)) {
      source = from;
    }
    if (locating || quiet.equals(Timer.NONE)) {
      awaitMap();
    }
    askWitness();
    awaitMapOnceQuiet();
    if (map.epoch() > before.epoch()) {
      if (!update.joined().isEmpty() || !update.left().isEmpty()) {
        onServersChanged();
      }
      retries.release();
    }
  }

  private void onServersChanged() {
    LinkedHashSet<Address> known = new LinkedHashSet<>(seeds);
    map.servers().forEach(server -> known.add(server.address()));
    dropped = map.epoch() < dropped.epoch() ? dropped : RangeMap.EMPTY;
    dropped.servers().forEach(server -> known.add(server.address()));
    candidates = new ArrayList<>(known);
    connections.retain(known);
    outages.onServersChanged(known);
  }

  void close() {
    replacing.cancel();
    quiet.cancel();
    running = false;
  }
}
