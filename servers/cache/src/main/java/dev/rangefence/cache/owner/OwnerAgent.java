package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Assigned;
import dev.rangefence.control.lease.LeaseMessage.MapAt;
import dev.rangefence.control.lease.LeaseMessage.MapChanged;
import dev.rangefence.control.lease.LeaseMessage.Prefetch;
import dev.rangefence.control.lease.LeaseMessage.Prefetched;
import dev.rangefence.control.lease.LeaseMessage.Release;
import dev.rangefence.control.lease.LeaseMessage.Renew;
import dev.rangefence.control.lease.LeaseMessage.Welcome;
import dev.rangefence.control.lease.MapHistory;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.node.StartupException;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache server's agent with the controller. It joins the parts that do the work: {@link
 * LeaseKeeper} for the lease, {@link Holdings} for ranges and tenures, and the map and the reports.
 */
public final class OwnerAgent implements Ownership {
  /** Storage may drop a tombstone only once the guard has risen above it (G5), so tokens age. */
  private static final Duration TOKEN_AGE = Duration.ofMinutes(5);

  /** One slice is looked at each second, so that ranges do not all hold their writes at once. */
  private static final List<Interval> TOKEN_SWEEP = Interval.ALL.divide(300);

  private static final long HEAP_BYTES_PER_RANGE = 2048;

  private final Loop loop;
  private final MapHistory maps = new MapHistory();
  private final MapRelay relay;
  private final GuardOffers offers;
  private final Fallbacks fallbacks;
  private final LoadMeter load;
  private final StorageWatch storageWatch;
  private final StorageRenewals renewals;
  private final LeaseKeeper keeper;
  private final Tenures tenures = new Tenures();
  private final Holdings holdings;
  private final GuardAudit audit;
  private final SlowLinks links = new SlowLinks();
  private final @Nullable HistoryFollower history;
  private final CompletableFuture<Void> left = new CompletableFuture<>();
  private volatile @Nullable DataPath dataPath;
  private volatile Openness openness = Openness.UNKNOWN;
  private volatile Token birth = Token.NONE;
  private volatile ClusterVersion clusterVersion = ClusterVersion.V0_3;
  private Timer sweeper = Timer.NONE;
  private int nextSlice;
  private long lastChange;
  private boolean fronts;
  private boolean leaving;
  private @Nullable Departure departure;
  private @Nullable Warmth warmth;

  /**
   * Makes an agent that does nothing until it is started.
   *
   * @param address where clients and peers reach {@code server}
   * @param loop renews the lease, so it should not be busy with bulk work
   * @param store belongs to {@code loop}, and stays the caller's to close
   */
  public OwnerAgent(
      String name,
      Address address,
      String zone,
      List<Address> controllers,
      Network network,
      Server server,
      Loop loop,
      Store store) {
    this.loop = loop;
    this.relay = new MapRelay(maps, network, server, loop);
    this.load = new LoadMeter(loop.clock());
    this.storageWatch = new StorageWatch(loop, store);
    CacheServer self = new CacheServer(CacheServer.NOBODY, name, address, zone);
    this.fallbacks = new Fallbacks(loop, store, tenures, this::dataPath);
    this.renewals =
        new StorageRenewals(
            loop.clock(),
            store,
            tenures,
            fallbacks,
            new Suspensions(tenures, this::dataPath),
            this::denied);
    this.keeper = new LeaseKeeper(self, controllers, network, loop, renewals, new Dispatcher());
    Confirmations confirmations = new Confirmations(loop, keeper::send);
    this.holdings =
        new Holdings(
            loop, store, keeper, this::dataPath, confirmations, storageWatch, tenures, fallbacks);
    this.audit = new GuardAudit(store, keeper::holder, holdings, loop.clock(), links);
    this.offers =
        new GuardOffers(
            network, server, loop, keeper, holdings, fallbacks, maps, relay, this::applyMap);
    this.history =
        store instanceof RestorableStore database
            ? new HistoryFollower(database, loop, keeper, holdings::releaseAll)
            : null;
  }

  /**
   * Has the controllers keep ranges away while {@code warmUp} runs (M3). Call it before the start.
   *
   * @param warmUp is called on the agent's loop, where its result must complete. Completing that
   *     from outside must end it.
   */
  public void warmUpWith(Supplier<CompletableFuture<Void>> warmUp) {
    warmth = new Warmth(warmUp);
    warmth.whenWarm(() -> loop.execute(keeper::renewNow));
  }

  /**
   * Keeps a made-up lease out of the log, where it would pass for the server's. Before the start.
   */
  public void logQuietly() {
    keeper.logQuietly();
  }

  private void onRanges() {
    if (warmth != null) {
      warmth.onRanges();
      warmth.endIfNeeded(dataPath());
    }
  }

  @Override
  public void start(DataPath path) {
    dataPath = path;
    loop.execute(() -> {
      keeper.start();
      if (history != null) {
        history.start();
      }
      sweeper = loop.every(Duration.ofSeconds(1), this::sweep);
    });
  }

  /** Why this server has no valid lease, if it has none. For any thread. */
  public Optional<String> trouble() {
    return keeper.trouble();
  }

  /** Says so if storage has not answered this server for some seconds. For any thread. */
  public Optional<String> storageTrouble() {
    return Optional.of("it does not answer this server, for some keys or all")
        .filter(_ -> storageWatch.hasLastingTrouble());
  }

  /** Throws unless ranges, tenures and the map are consistent. On the agent's loop. */
  public void checkInvariants() {
    holdings.checkInvariants(keeper.lease());
    maps.map().checkInvariants();
  }

  private List<Interval> denied() {
    return audit.denied();
  }

  private void sweep() {
    audit.step();
    holdings.retireOldTokens(TOKEN_SWEEP.get(nextSlice), TOKEN_AGE);
    nextSlice = (nextSlice + 1) % TOKEN_SWEEP.size();
  }

  @Override
  public Lease lease() {
    return keeper.lease().view();
  }

  @Override
  public @Nullable Tenure tenureAt(long position) {
    return holdings.tenureAt(position);
  }

  @Override
  public long unbrokenTenureIdAt(long position) {
    long id = tenures.servingIdAt(position);
    return id != 0 ? id : Ownership.super.unbrokenTenureIdAt(position);
  }

  @Override
  public long heapBytes() {
    return HEAP_BYTES_PER_RANGE * holdings.roughCount();
  }

  @Override
  public boolean isServing(long position) {
    return tenures.servingIdAt(position) != 0 || Ownership.super.isServing(position);
  }

  @Override
  public @Nullable Version nextVersion(Tenure tenure, long position) {
    return holdings.nextVersion(tenure, position);
  }

  @Override
  public void noteDelete(long position) {
    holdings.noteDelete(position);
  }

  @Override
  public long lastVersion(long position) {
    return holdings.lastVersion(position);
  }

  @Override
  public void runAside(Runnable task) {
    loop.execute(task);
  }

  @Override
  public RangeMap map() {
    return maps.map();
  }

  @Override
  public MapUpdate mapSince(long epoch) {
    return maps.since(epoch);
  }

  @Override
  public @Nullable CacheServer self() {
    return keeper.self();
  }

  @Override
  public void guardRefused(long position, Token token) {
    holdings.guardsRefused(Interval.at(position), token);
  }

  @Override
  public void retireToken(long position, Token token) {
    loop.execute(() -> holdings.retireToken(position, token));
  }

  @Override
  public void guardsLost(Interval interval, Token floor) {
    holdings.guardsRefused(interval, floor);
  }

  @Override
  public boolean mayServeAgain(long position) {
    return holdings.mayServeAgain(position);
  }

  @Override
  public ClusterVersion clusterVersion() {
    return clusterVersion;
  }

  @Override
  public Token birth() {
    return birth;
  }

  @Override
  public Openness openness() {
    return openness;
  }

  @Override
  public boolean isCutOff() {
    return renewals.isCutOff();
  }

  @Override
  public void storageFailed(long position) {
    storageWatch.failed(position);
  }

  @Override
  public void recordLoad(long position, int weight) {
    load.recordLoad(position, weight);
  }

  @Override
  public void ownerSilent(long position, int keys) {
    load.complaints.add(position, keys);
  }

  @Override
  public void ownerSilentTo(String user, long position, int keys) {
    load.complaints.add(user, position, keys);
  }

  @Override
  public CompletableFuture<Void> leave() {
    loop.execute(() -> {
      leaving = true;
      if (keeper.self() == null) {
        stop();
      } else {
        keeper.renewNow();
        watchDeparture();
      }
    });
    return left;
  }

  private void watchDeparture() {
    Departure leave = Objects.requireNonNullElseGet(departure, () -> new Departure(loop.clock()));
    departure = leave;
    String obstacle = leave.obstacle(keeper.lease().isValid(), !tenures.unbroken().isEmpty());
    if (obstacle != null) {
      left.completeExceptionally(new IllegalStateException(obstacle));
    } else if (!left.isDone()) {
      loop.schedule(Departure.CHECK_PAUSE, this::watchDeparture);
    }
  }

  @Override
  public void close() {
    loop.run(this::stop);
  }

  private void stop() {
    keeper.close();
    if (warmth != null) {
      warmth.end();
    }
    sweeper.cancel();
    holdings.endLease();
    storageWatch.close();
    if (history != null) {
      history.close();
    }
    relay.close();
    offers.close();
    left.complete(null);
  }

  private void applyMap(MapUpdate update) {
    if (maps.apply(update)) {
      fallbacks.retain(position -> Objects.equals(maps.map().ownerAt(position), keeper.self()));
      dataPath().mapChanged();
      if (warmth != null) {
        warmth.begin();
      }
    }
  }

  private DataPath dataPath() {
    DataPath path = dataPath;
    if (path == null) {
      throw new IllegalStateException("the agent has not been started");
    }
    return path;
  }

  /** Hands what the controller says to the part that it concerns. */
  private final class Dispatcher implements LeaseKeeper.Listener {
    @Override
    public Renew renewal() {
      RangeMap map = maps.map();
      if (warmth != null) {
        warmth.endIfNeeded(dataPath());
      }
      return new Renew(
          map.epoch(),
          warmth != null && warmth.isWarming(),
          leaving,
          storageWatch.nextTrouble(),
          load.poll(holdings::rangeAt, map, links.areSlow() ? keeper.self() : null, dataPath()));
    }

    @Override
    public Optional<LeaseMessage> wordToHalted() {
      return Optional.ofNullable(history).map(HistoryFollower::acknowledged);
    }

    @Override
    public void onSessionEnded() {
      if (history != null) {
        history.onSessionEnded();
      }
    }

    @Override
    public long lastChange() {
      return lastChange;
    }

    @Override
    public void onMessage(LeaseMessage message) {
      switch (message) {
        case Welcome welcome -> {
          lastChange = welcome.number();
          if (!welcome.grants().isEmpty()) {
            onRanges();
          }
          storageWatch.proveReachable(keeper::renewNow);
          holdings.reset(welcome.grants(), keeper.lease());
          confirmFronting();
        }
        case Assigned assigned -> {
          Invariant.check(assigned.number() == ++lastChange, "changes apply in order (L5)");
          onRanges();
          holdings.change(assigned.revoked(), assigned.grants(), keeper.lease());
        }
        case LeaseMessage.Closed(boolean closed) -> {
          openness = openness.afterHearing(closed);
          confirm(closed);
        }
        case LeaseMessage.Birth news -> birth = news.token();
        case LeaseMessage.AtVersion news -> clusterVersion = clusterVersion.max(news.version());
        case LeaseMessage.Fronts _ -> {
          fronts = true;
          confirmFronting();
        }
        case Release release -> holdings.release(release.deed());
        case Prefetch prefetch -> prefetch(prefetch);
        case MapChanged changed -> applyMap(changed.update());
        case MapAt at ->
            relay.fetch(
                at.peer(),
                update -> {
                  applyMap(update);
                  keeper.renewNow();
                });
        case LeaseMessage.Ruled ruled when history != null -> history.onRuled(ruled);
        case LeaseMessage.Recorded recorded when history != null -> history.onRecorded(recorded);
        case LeaseMessage.Ruled _ -> loop.execute(this::stopForWantOfTheStore);
        default -> Invariant.check(false, "a controller sends no " + message.getClass());
      }
    }

    @Override
    public void beforeWelcome(boolean closed) {
      openness = openness.afterHearing(closed);
      if (closed) {
        confirm(true);
      }
    }

    private void confirmFronting() {
      DataPath cache = dataPath;
      if (fronts && cache != null) {
        cache.reserveFronted(() -> loop.execute(() -> keeper.send(new LeaseMessage.Fronts())));
      }
    }

    private void confirm(boolean closed) {
      if (closed == (openness == Openness.CLOSED)) {
        keeper.send(new LeaseMessage.Closed(closed));
      }
    }

    /** Runs as a task of its own, since a link's handler that throws ends only its link. */
    private void stopForWantOfTheStore() {
      throw new StartupException(
          "this cluster keeps its data in PostgreSQL: give this server the controllers' store, by"
              + " --store or, in linked mode, by store(...)");
    }

    private void prefetch(Prefetch request) {
      CompletableFuture<Boolean> ready = new CompletableFuture<>();
      Timer patience = loop.schedule(request.patience(), () -> ready.complete(false));
      ready.thenRun(patience::cancel);
      ready.runAfterBoth(
          storageWatch.reach(request.interval()),
          () -> keeper.send(new Prefetched(request.interval())));
      if (request.from().equals(keeper.self())) {
        ready.complete(true);
        return;
      }
      dataPath()
          .prefetch(request.interval(), request.from(), () -> loop.run(() -> ready.complete(true)));
    }

    @Override
    public boolean isOutOfDate(Welcome welcome) {
      return welcome.number() < lastChange || welcome.grants().stream().anyMatch(holdings::isPast);
    }

    @Override
    public void onValidityChanged(boolean valid) {
      dataPath().leaseChanged(valid);
    }

    @Override
    public void whileTermIsOver() {
      offers.make();
      fallbacks.tick();
    }

    @Override
    public void beforeRenewal() {
      offers.stopRepeating();
      fallbacks.withdraw();
    }

    @Override
    public void onRenewed(long roundTripNanos) {
      links.onRenewal(roundTripNanos);
      holdings.serveAwaitingTerm();
      if (departure != null) {
        departure.onRenewed();
      }
    }

    @Override
    public void onLeaseEnded() {
      lastChange = 0;
      offers.stopRepeating();
      holdings.endLease();
      if (leaving) {
        stop();
      }
    }
  }
}
