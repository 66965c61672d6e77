package dev.rangefence.client;

import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.StackRoom;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the range map current, and finds the connection for a key.
 *
 * <p>The map comes as deltas from one server, the <em>source</em>. Every reply names its server's
 * epoch, and a server that is ahead becomes the source. The delta is asked for along with the next
 * call to it, so that a move costs no packet of its own. Unless changes are following each other
 * closely, a request also stays open until there is a newer map. So does one for an attempt that is
 * waiting. While attempts are parked, the router also asks one server after another, in case those
 * that it talks to are all dead or behind. The map is only ever a hint: servers check their own
 * right.
 *
 * <p>All of this belongs to one cluster. When the {@link ClusterTracker} moves on to a successor,
 * the router starts afresh and has the client drop its copies (I3).
 */
final class Router implements ConnectionListener {
  private static final int SEARCH_TICKS = 5;

  /** A map that no server catches up with is from before the whole cluster was restored. */
  private static final long MAX_AHEAD_NANOS = 2_000_000_000;

  private static final Duration MAP_QUIET = Duration.ofSeconds(1);
  private static final Duration REFRESH_PAUSE = Duration.ofMillis(100);

  private static final Duration REPLACE_PAUSE = Duration.ofMillis(250);

  private static final int REFRESHES_PER_SECOND_OPINION = 10;

  /** For so long, a client that locates keys asks the same second server. */
  private static final long SECOND_OPINION_NANOS = 10_000_000_000L;

  private final List<Address> seeds;
  private final Loop loop;
  private final Clock clock;
  private final Ticker ticker;
  private final Retries retries;
  private final Connections connections;
  private final Outages outages;
  private final Consumer<int[]> recall;
  private final LeaseAccount leaseAccount;

  private final Runnable onOtherCluster;
  private final Network network;
  private @Nullable ClusterTracker tracker;
  private @Nullable ClusterId cluster;
  private Timer clusterWatch = Timer.NONE;
  private final AtomicBoolean refreshDue = new AtomicBoolean();
  private volatile RangeMap map = RangeMap.EMPTY;
  private @Nullable Connection source;
  private long sourceEpoch;
  private Timer quiet = Timer.NONE;
  private Timer replacing = Timer.NONE;
  private int firstChoice;
  private int refreshes;
  private List<Address> candidates;
  private int nextCandidate;
  private int ticks;
  private int opened;

  /** An epoch of ours that every reply since then has fallen short of, or 0. */
  private long unreachedEpoch;

  private long unreachedSinceNanos;

  Router(
      List<Address> seeds,
      Network network,
      Loop loop,
      Ticker ticker,
      Retries retries,
      Consumer<int[]> recall,
      LeaseAccount leaseAccount,
      Runnable onOtherCluster) {
    this.onOtherCluster = onOtherCluster;
    this.network = network;
    this.seeds = seeds;
    this.candidates = seeds;
    this.loop = loop;
    this.clock = loop.clock();
    this.ticker = ticker;
    this.retries = retries;
    this.recall = recall;
    this.leaseAccount = leaseAccount;
    this.connections =
        new Connections(
            (address, receiver) -> network.connect(address, CacheMessage.PROTOCOL, loop, receiver),
            loop,
            this);
    this.outages = new Outages(clock);
  }

  /** Starts at a seed of its own choice, so that many clients do not all follow one server. */
  void start(int randomChoice) {
    firstChoice = randomChoice;
    nextCandidate = randomChoice;
    Affiliation affiliation = network.affiliation();
    if (seeds.size() > 1) {
      affiliation.stopAdopting(); // One of them may have been taken over by another cluster.
    }
    clusterWatch = affiliation.watch(() -> loop.execute(this::onClusterChanged));
    cluster = affiliation.id();
    List<Address> shuffled = new ArrayList<>(seeds);
    Collections.rotate(shuffled, randomChoice);
    tracker = new ClusterTracker(network, loop, shuffled, new Follower());
    search();
  }

  private void onClusterChanged() {
    ClusterId former = cluster;
    cluster = network.affiliation().id();
    if (tracker == null || Objects.equals(former, cluster)) {
      return;
    }
    if (former != null) {
      map = RangeMap.EMPTY;
      source = null;
      sourceEpoch = 0;
      unreachedEpoch = 0;
      candidates = seeds;
      connections.closeAll(Closure.lost("the cluster has been created anew"));
      onOtherCluster.run();
    }
    connections.forgetClosed();
    if (source == null) {
      search();
    }
    retries.release();
  }

  private final class Follower implements ClusterTracker.Follower {
    @Override
    public List<Address> servers() {
      return map.servers().stream().limit(ClusterTracker.SAMPLE).map(CacheServer::address).toList();
    }

    @Override
    public void follow(@Nullable ClusterId from, ClusterId to) {
      network.affiliation().change(from, to);
    }
  }

  /** Any thread may ask. */
  RangeMap map() {
    return map;
  }

  /** Tells {@code backup}, which gets {@code key} instead, if its owner's outage lasts (L8). */
  void complainOf(Connection owner, Key key, Connection backup) {
    int keys = outages.countDiverted(owner.address());
    if (keys > 0) {
      backup.tell(new Request.Complaint(key.position(), keys));
    }
  }

  Outages outages() {
    return outages;
  }

  /** Whether this client has just been paused or starved. */
  boolean isRecovering() {
    return ticker.ranLate();
  }

  long epoch() {
    return map.epoch();
  }

  boolean knowsServers() {
    return !map.servers().isEmpty();
  }

  /**
   * Returns the key's owner, on any thread. A client that only locates keys makes no calls by which
   * it would hear of a newer map, or of its source's death, so each use is followed by a ping.
   */
  @Nullable CacheServer locate(Key key) {
    if (!refreshDue.get() && refreshDue.compareAndSet(false, true)) {
      try {
        StackRoom.require();
        loop.execute(() -> loop.schedule(REFRESH_PAUSE, this::refresh));
      } catch (OutOfMemoryError | StackOverflowError full) {
        refreshDue.set(false);
        throw full;
      }
    }
    return map.ownerAt(key.position());
  }

  private void refresh() {
    refreshDue.set(false);
    if (tracker == null) {
      return;
    }
    if (source == null || source.problem() != null) {
      search();
    } else {
      source.ping();
      awaitMap();
      if (++refreshes % REFRESHES_PER_SECOND_OPINION == 0) {
        askAnother(source, firstChoice + clock.nanos() / SECOND_OPINION_NANOS);
      }
    }
  }

  /**
   * A server that is cut off from the controllers answers, but its map stands still. So this asks
   * another for its epoch, which may make that one the source.
   */
  void askAnother(Connection doubted, long start) {
    Connection other = anyFrom(start);
    other = doubted.equals(other) ? anyFrom(start + 1) : other;
    if (other != null) {
      other.ping();
    }
  }

  /** An idle client must follow the map too, or all the servers that it knows may leave. */
  private void replaceSourceSoon() {
    replacing.cancel();
    replacing = loop.schedule(REPLACE_PAUSE, this::replaceSource);
  }

  private void replaceSource() {
    if (tracker != null && (source == null || source.problem() != null)) {
      replaceSourceSoon();
      search();
    }
  }

  /** Returns the connection to the key's owner, whether or not it has a problem. */
  @Nullable Connection owner(Key key) {
    CacheServer owner = map.ownerAt(key.position());
    return owner == null ? null : connections.to(owner);
  }

  /** Returns the key's backup (C2), or if that is out too, the server that all clients try next. */
  @Nullable Connection backup(Key key) {
    CacheServer backup = map.backupAt(key.position());
    Connection connection = backup == null ? null : usable(backup);
    return connection != null ? connection : anyFrom(key.position());
  }

  /** Returns the first server with no problem, counting round from {@code start}. */
  @Nullable Connection anyFrom(long start) {
    List<CacheServer> servers = map.servers();
    for (int i = 0; i < servers.size(); i++) {
      Connection connection = usable(servers.get(Math.floorMod(start + i, servers.size())));
      if (connection != null) {
        return connection;
      }
    }
    return null;
  }

  /** Returns a server that owns some range, as one that has lost its storage soon does not. */
  @Nullable Connection ownerOrAnyAt(long position) {
    CacheServer owner = map.ownerAt(position);
    Connection connection = owner == null ? null : usable(owner);
    return connection != null ? connection : anyFrom(position);
  }

  private @Nullable Connection usable(CacheServer server) {
    Connection connection = connections.to(server.address());
    return connection.problem() == null ? connection : null;
  }

  /**
   * Holds an attempt for which there is no usable server. If the client has never got in, and every
   * seed has turned it away for good, waiting would only hide the reason, so it fails instead.
   */
  void awaitRoute(Operation<?> operation, @Nullable Connection owner, Runnable attempt) {
    if (map.epoch() == 0 && seeds.stream().allMatch(this::denies)) {
      operation.fail(whyNoRoute(null));
      search();
    } else {
      operation.obstacle = whyNoRoute(owner);
      operation.metOutage = true;
      park(attempt);
    }
  }

  /** Makes an attempt again, which a server refused because the map of {@code epoch} was old. */
  void awaitMapAfter(long epoch, Runnable attempt) {
    if (map.epoch() > epoch) {
      attempt.run();
    } else {
      park(attempt);
    }
  }

  private void park(Runnable attempt) {
    retries.park(attempt);
    awaitMap();
  }

  private boolean denies(Address seed) {
    Failure problem = connections.problemAt(seed);
    return problem != null && problem.reason() == Reason.DENIED;
  }

  private Failure whyNoRoute(@Nullable Connection owner) {
    Optional<String> strangers = tracker == null ? Optional.empty() : tracker.trouble();
    if (strangers.isPresent()) {
      return new Failure(Reason.DENIED, strangers.get());
    }
    Failure problem = owner == null ? null : owner.problem();
    for (int i = 0; problem == null && map.epoch() == 0 && i < seeds.size(); i++) {
      problem = connections.problemAt(seeds.get(i));
    }
    return problem != null
        ? problem
        : new Failure(Reason.UNAVAILABLE, "no cache server is known to serve the key");
  }

  /** Says whether it needs another tick. */
  boolean tick() {
    if (retries.anyParked() && (++ticks % SEARCH_TICKS == 0 || map.epoch() == 0)) {
      search();
      retries.release();
    }
    return connections.tick() || retries.anyParked();
  }

  private void search() {
    connections.to(candidates.get(Math.floorMod(nextCandidate++, candidates.size()))).ping();
  }

  @Override
  public void onAvailabilityChanged(Connection connection) {
    if (connection.closed()) {
      connections.onClosed(connection);
      if (connection.equals(source)) {
        replaceSourceSoon();
      }
      return;
    }
    outages.onReached(connection.address());
    if (source == null || source.problem() != null || retries.anyParked()) {
      source = connection;
      awaitMap();
    }
    retries.release();
  }

  @Override
  public void onEpochSeen(Connection connection, long mapEpoch) {
    if (mapEpoch > 0 && neverCaughtUp(mapEpoch)) {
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

  @Override
  public void onSending(Connection connection) {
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

  @Override
  public int numberOpening() {
    return ++opened;
  }

  /** How many connections have ever opened. */
  int opened() {
    return opened;
  }

  private void awaitMap() {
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

  @Override
  public void onMapUpdate(Connection connection, MapUpdate update) {
    RangeMap before = map;
    map = before.apply(update);
    if (quiet.equals(Timer.NONE)) {
      awaitMap();
    }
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
    candidates = new ArrayList<>(known);
    connections.retain(known);
    outages.onServersChanged(known);
  }

  @Override
  public void onRecall(int[] keyHashes) {
    recall.accept(keyHashes);
  }

  @Override
  public boolean mayPingForLeases() {
    return leaseAccount.takePing();
  }

  @Override
  public void onAllAnswered() {
    if (ticker.mayRest() && !retries.anyParked() && connections.stopTicking()) {
      ticker.rest();
    }
  }

  @Override
  public void onBusy(Connection connection) {
    ticker.wake();
    connections.onBusy(connection);
  }

  void close() {
    replacing.cancel();
    quiet.cancel();
    clusterWatch.cancel();
    if (tracker != null) {
      tracker.close();
      tracker = null;
    }
    connections.closeAll(Closure.lost(Failure.CLOSED.detail()));
  }
}
