package dev.rangefence.client.routing;

import dev.rangefence.client.Reason;
import dev.rangefence.client.copies.LeaseAccount;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.links.ConnectionListener;
import dev.rangefence.client.links.Connections;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CrowdVerdict;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the connection for a key, holds the attempts for which there is none, and passes on what
 * the connections report.
 */
public final class Router implements ConnectionListener {
  private static final int SEARCH_TICKS = 5;

  private final List<Address> seeds;
  private final Ticker ticker;
  private final Retries retries;
  private final Connections connections;
  private final Outages outages;
  private final Blackout blackout;
  private final Consumer<int[]> recall;
  private final LeaseAccount leaseAccount;
  private final MapFollower maps;
  private final ClusterJoiner cluster;
  private final NameAsker names;
  private final CrowdedKeys crowded;
  private int ticks;
  private int opened;

  public Router(
      List<Address> seeds,
      Network network,
      Loop loop,
      Ticker ticker,
      Retries retries,
      Consumer<int[]> recall,
      LeaseAccount leaseAccount) {
    this.seeds = seeds;
    this.ticker = ticker;
    this.retries = retries;
    this.recall = recall;
    this.leaseAccount = leaseAccount;
    this.connections =
        new Connections(
            (address, receiver) -> network.connect(address, CacheMessage.PROTOCOL, loop, receiver),
            loop,
            this);
    this.outages = new Outages(loop.clock());
    this.blackout = new Blackout(loop.clock());
    this.maps = new MapFollower(seeds, loop, connections, retries, outages);
    this.cluster = new ClusterJoiner(network, loop, maps, this::onJoined);
    this.names = new NameAsker(network, loop, connections);
    this.crowded = new CrowdedKeys(loop, connections);
    network.alsoLookUpWith(names::ask);
  }

  /** Starts at a seed of its own choice, so that many clients do not all follow one server. */
  public void start(int randomChoice) {
    cluster.start(seeds, randomChoice);
    maps.start(randomChoice);
  }

  private void onJoined() {
    connections.forgetClosed();
    maps.searchIfNoSource();
    retries.release();
  }

  /** Any thread may ask. */
  public RangeMap map() {
    return maps.map();
  }

  /** Tells {@code deputy}, which gets {@code key} instead, if its owner's outage lasts (L8). */
  public void complainOf(Connection owner, Key key, Connection deputy) {
    int keys = outages.countDiverted(owner.address());
    if (keys > 0) {
      deputy.tell(new Request.Complaint(key.position(), keys));
    }
  }

  public CrowdedKeys crowded() {
    return crowded;
  }

  public Outages outages() {
    return outages;
  }

  /** Whether this client has just been paused or starved. */
  public boolean isRecovering() {
    return ticker.ranLate();
  }

  public long epoch() {
    return map().epoch();
  }

  public boolean knowsServers() {
    return !map().servers().isEmpty();
  }

  /** Opens a link to each server that has none, and says whether all have opened or failed. */
  public boolean openLinks() {
    boolean settled = true;
    for (CacheServer server : map().servers()) {
      Connection connection = connections.to(server);
      connection.watch();
      settled &= connection.works() || connection.problem() != null;
    }
    return settled;
  }

  /** Returns the key's owner, on any thread. */
  public @Nullable CacheServer locate(Key key) {
    maps.refreshSoon();
    return map().ownerAt(key.position());
  }

  /** As {@link MapFollower#askAnother}. */
  public void askAnother(Connection doubted, long start) {
    maps.askAnother(doubted, start);
  }

  /** Returns the connection to the key's owner, whether or not it has a problem. */
  public @Nullable Connection owner(Key key) {
    CacheServer owner = map().ownerAt(key.position());
    return owner == null ? null : connections.to(owner);
  }

  /**
   * Returns the key's deputy (C2), or if that is out too, the server that all clients try next.
   * That one must not be falling silent itself. When all servers stand still, the last that a
   * client gives up on would otherwise be sent the keys of all the others.
   */
  public @Nullable Connection deputy(Key key) {
    CacheServer deputy = map().deputyAt(key.position());
    Connection connection = deputy == null ? null : connections.usable(deputy);
    if (connection != null) {
      return connection;
    }
    Connection next = anyFrom(key.position());
    return next == null || next.isSuspect() ? null : next;
  }

  /** Returns the first server with no problem, counting round from {@code start}. */
  public @Nullable Connection anyFrom(long start) {
    return connections.firstUsable(map().servers(), start);
  }

  /** Returns a server that owns some range, as one that has lost its storage soon does not. */
  public @Nullable Connection ownerOrAnyAt(long position) {
    CacheServer owner = map().ownerAt(position);
    Connection connection = owner == null ? null : connections.usable(owner);
    return connection != null ? connection : anyFrom(position);
  }

  /**
   * Holds an attempt for which there is no usable server. If the client has never got in, and every
   * seed has turned it away for good, waiting would only hide the reason, so it fails instead.
   */
  public void awaitRoute(Operation<?> operation, @Nullable Connection owner, Runnable attempt) {
    if (map().epoch() == 0 && seeds.stream().allMatch(this::denies)) {
      operation.fail(whyNoRoute(null));
      maps.search();
    } else {
      noteNoRoute(operation, owner);
      park(attempt);
    }
  }

  /** Whether each server, or each seed if none is known, has had a problem for a second. */
  public boolean isBlackedOut() {
    return blackout.hasLasted(
        knowsServers()
            ? anyFrom(0) == null
            : seeds.stream().allMatch(seed -> connections.problemAt(seed) != null));
  }

  /** Tells {@code operation} why it has no usable server. */
  public void noteNoRoute(Operation<?> operation, @Nullable Connection owner) {
    operation.obstacle = whyNoRoute(owner);
    operation.onOutage();
  }

  /** Makes an attempt again, which a server refused because the map of {@code epoch} was old. */
  public void awaitMapAfter(long epoch, Runnable attempt) {
    if (map().epoch() > epoch) {
      attempt.run();
    } else {
      park(attempt);
    }
  }

  private void park(Runnable attempt) {
    retries.park(attempt);
    maps.awaitMap();
  }

  private boolean denies(Address seed) {
    Failure problem = connections.problemAt(seed);
    return problem != null && problem.reason() == Reason.DENIED;
  }

  /** Says so if the client's addresses lead to another cluster than its own. */
  public Optional<Failure> displacement() {
    return cluster.trouble().map(why -> new Failure(Reason.DENIED, why));
  }

  private Failure whyNoRoute(@Nullable Connection owner) {
    Optional<Failure> strangers = displacement();
    if (strangers.isPresent()) {
      return strangers.get();
    }
    Optional<String> vacancy = cluster.vacancy();
    if (vacancy.isPresent()) {
      return new Failure(Reason.UNAVAILABLE, vacancy.get());
    }
    Failure problem = owner == null ? null : owner.problem();
    for (int i = 0; problem == null && map().epoch() == 0 && i < seeds.size(); i++) {
      problem = connections.problemAt(seeds.get(i));
    }
    return problem != null
        ? problem
        : new Failure(Reason.UNAVAILABLE, "no cache server is known to serve the key");
  }

  /** Says whether it needs another tick. */
  public boolean tick() {
    if (retries.anyParked() && (++ticks % SEARCH_TICKS == 0 || map().epoch() == 0)) {
      maps.search();
      retries.release();
    }
    return connections.tick() || retries.anyParked();
  }

  @Override
  public void onAvailabilityChanged(Connection connection) {
    if (connection.closed()) {
      connections.onClosed(connection);
      maps.onClosed(connection);
      return;
    }
    outages.onReached(connection.address());
    blackout.end();
    maps.onReached(connection);
    retries.release();
  }

  @Override
  public void onFarBehind(Connection connection, long delayNanos) {
    outages.onFarBehind(connection.address(), delayNanos);
  }

  @Override
  public void onLateReply(Connection connection, long quietNanos) {
    outages.onLateReply(connection.address(), quietNanos);
  }

  @Override
  public OptionalLong commonQuietNanos() {
    return outages.commonQuietNanos();
  }

  @Override
  public int numberOpening() {
    return ++opened;
  }

  /** How many connections have ever opened. */
  public int opened() {
    return opened;
  }

  @Override
  public void onEpochSeen(Connection connection, long mapEpoch) {
    maps.onEpochSeen(connection, mapEpoch);
  }

  @Override
  public void onSending(Connection connection) {
    maps.onSending(connection);
  }

  @Override
  public void onMapUpdate(Connection connection, MapUpdate update) {
    maps.onMapUpdate(connection, update);
  }

  @Override
  public void onRecall(int[] keyHashes) {
    recall.accept(keyHashes);
  }

  @Override
  public void onCrowd(CrowdVerdict verdict) {
    crowded.set(verdict.keyHash(), verdict.crowded());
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

  public void close() {
    maps.close();
    cluster.close();
    names.close();
    connections.closeAll(Closure.lost(Failure.CLOSED.detail()));
  }
}
