package dev.rangefence.cache;

import dev.rangefence.cache.owner.DataPath;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Openness;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Owns all positions or none, as the test says, one step of a move at a time. */
final class ScriptedOwner implements Ownership {
  private final CacheServer self;
  private final Clock clock;
  private final AtomicInteger sequence = new AtomicInteger();
  private volatile long leaseNanosLeft = Duration.ofSeconds(5).toNanos();
  private volatile Set<Long> elsewhere = Set.of();
  private boolean cutOff;
  boolean mayFallBack;
  boolean wantsToken;
  volatile ClusterVersion clusterVersion = ClusterVersion.CURRENT;
  volatile Openness openness = Openness.OPEN;
  Runnable afterVersion = () -> {};
  final List<Long> complaints = new ArrayList<>();
  long keysOnOneUsersWord;
  private volatile Held tenure;
  private volatile Token token;
  private volatile RangeMap map = RangeMap.EMPTY;
  private DataPath dataPath;

  ScriptedOwner(CacheServer self, Clock clock) {
    this.clock = clock;
    this.self = self;
  }

  @Override
  public ClusterVersion clusterVersion() {
    return clusterVersion;
  }

  @Override
  public Openness openness() {
    return openness;
  }

  DataPath dataPath() {
    return dataPath;
  }

  void beginTenure(long firstEpoch) {
    tenure = new Held(firstEpoch);
  }

  void serveUnder(Token installed, Token replaced) {
    token = installed;
    dataPath.installed(Interval.ALL, replaced);
    tenure.guardedSinceNanos = clock.nanos();
    tenure.phase = Tenure.Phase.SERVING;
    dataPath.writable(Interval.ALL);
  }

  /** Leaves it to the test to tell the data path. */
  void showServing() {
    tenure.phase = Tenure.Phase.SERVING;
  }

  CompletableFuture<Void> beginRelease() {
    tenure.phase = Tenure.Phase.RELEASING;
    CompletableFuture<Void> recalled = new CompletableFuture<>();
    dataPath.recall(Interval.ALL, () -> recalled.complete(null));
    return recalled;
  }

  void release() {
    dataPath.leaving(
        new Deed(Interval.ALL, token), List.of(new Tenure.Run(Interval.ALL, tenure.id())));
    endTenure();
  }

  void endTenure() {
    if (tenure != null) {
      tenure.phase = Tenure.Phase.ENDED;
      tenure = null;
      dataPath.ended(Interval.ALL);
    }
  }

  void disown(long position) {
    elsewhere = Set.of(position);
  }

  void setLeaseLeft(Duration left) {
    leaseNanosLeft = left.toNanos();
    dataPath.leaseChanged(left.isPositive());
  }

  void showOwner(CacheServer owner, long epoch) {
    List<MapUpdate.Span> spans = List.of(new MapUpdate.Span(Interval.ALL, owner.id()));
    map = map.apply(new MapUpdate(0, epoch, List.of(owner), spans, List.of()));
    dataPath.mapChanged();
  }

  @Override
  public void start(DataPath path) {
    dataPath = path;
  }

  @Override
  public Lease lease() {
    return () -> leaseNanosLeft;
  }

  @Override
  public Tenure tenureAt(long position) {
    return elsewhere.contains(position) ? null : tenure;
  }

  @Override
  public Version nextVersion(Tenure asked, long position) {
    Token current = token;
    boolean writable = asked.phaseAt(position) == Tenure.Phase.SERVING && leaseNanosLeft > 0;
    Version next =
        writable && current != null ? Version.of(current, sequence.incrementAndGet()) : null;
    afterVersion.run();
    return next;
  }

  @Override
  public long lastVersion(long position) {
    Token current = token;
    return current == null ? 0 : Version.of(current, sequence.get()).value();
  }

  @Override
  public RangeMap map() {
    return map;
  }

  @Override
  public MapUpdate mapSince(long epoch) {
    return map.whole();
  }

  @Override
  public CacheServer self() {
    return self;
  }

  @Override
  public void guardRefused(long position, Token refused) {
    if (refused.equals(token)) {
      token = null;
    }
  }

  @Override
  public void retireToken(long position, Token used) {
    wantsToken |= used.equals(token);
  }

  @Override
  public void guardsLost(Interval interval, Token floor) {
    token = null;
  }

  /** Cuts it off, with {@code deputy} in its map. */
  void showDeputy(CacheServer deputy) {
    map =
        map.apply(
            new MapUpdate(map.epoch(), map.epoch() + 1, List.of(deputy), List.of(), List.of()));
  }

  void showGone(CacheServer server) {
    List<Long> gone = List.of(server.id());
    map = map.apply(new MapUpdate(map.epoch(), map.epoch() + 1, List.of(), List.of(), gone));
  }

  void cutOff(CacheServer deputy) {
    showDeputy(deputy);
    cutOff = true;
    setLeaseLeft(Duration.ZERO);
  }

  @Override
  public boolean mayServeAgain(long position) {
    return mayFallBack;
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public void storageFailed(long position) {}

  @Override
  public void recordLoad(long position, int weight) {}

  @Override
  public void ownerSilent(long position, int keys) {
    complaints.add(position);
  }

  @Override
  public void ownerSilentTo(String user, long position, int keys) {
    complaints.add(position);
    keysOnOneUsersWord += keys;
  }

  @Override
  public CompletableFuture<Void> leave() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    endTenure();
  }

  private final class Held implements Tenure {
    private final long firstEpoch;
    private volatile Phase phase = Phase.FENCING;
    private volatile long guardedSinceNanos;

    Held(long firstEpoch) {
      this.firstEpoch = firstEpoch;
    }

    @Override
    public long id() {
      return firstEpoch;
    }

    @Override
    public long firstEpoch() {
      return firstEpoch;
    }

    @Override
    public Lease lease() {
      return ScriptedOwner.this.lease();
    }

    @Override
    public long guardedSinceNanos() {
      return guardedSinceNanos;
    }

    @Override
    public Phase phaseAt(long position) {
      return phase;
    }
  }
}
