package dev.rangefence.cache;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.crowds.Repeater;
import dev.rangefence.cache.front.Front;
import dev.rangefence.cache.handover.Donor;
import dev.rangefence.cache.handover.HandoverMessage;
import dev.rangefence.cache.handover.Prefetcher;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.keys.handover.Transfers;
import dev.rangefence.cache.keys.reads.Finder;
import dev.rangefence.cache.keys.reads.KeySets;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.owner.DataPath;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.peers.ChannelMessage;
import dev.rangefence.cache.peers.PeerLinks;
import dev.rangefence.cache.peers.SharedLink;
import dev.rangefence.cache.session.ClientSession;
import dev.rangefence.cache.session.MapWatchers;
import dev.rangefence.cache.session.StandIn;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.cache.stats.KeySamples;
import dev.rangefence.cache.stats.Latencies;
import dev.rangefence.cache.stats.StatsGatherer;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.Store;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cache server, made of plain interfaces: it owns no thread, socket or clock. This class connects
 * its parts to the clients' links on one side, and to changes of ownership on the other.
 */
public final class Cache {
  /** A server that leaves stays until nobody has copied from it for this long. */
  private static final Duration HANDOVER_QUIET = Duration.ofMillis(250);

  private final CacheSettings settings;
  private final Loop firstLoop;
  private final Shared shared;
  private final Shards shards;
  private final Map<Loop, Repeater> repeaters = new LinkedHashMap<>();
  private final Map<Loop, PeerLinks> peers = new LinkedHashMap<>();
  private final Donor donor;
  private final Prefetcher prefetcher;
  private final @Nullable Front front;
  private final MapWatchers watchers = new MapWatchers();

  private Cache(
      CacheSettings settings,
      Ownership ownership,
      Store.Opener stores,
      @Nullable FrontedStore fronted,
      List<Loop> loops,
      Network network,
      Server server,
      MeterRegistry meters) {
    this.settings = settings;
    this.firstLoop = loops.getFirst();
    this.shared =
        new Shared(
            new Finder(
                ownership,
                new Entries(
                    settings.memoryBytes(), settings.indexBytes(), loops, settings.linked()),
                new KeySets(),
                new Fronting(fronted)),
            new Transfers(),
            new ReadLeases(settings.leaseTableBytes(), firstLoop),
            new WritePauses(),
            firstLoop.clock(),
            new Counters(),
            new KeySamples(ownership, firstLoop.clock()),
            new Latencies("rangefence.cache.read.latency", meters, firstLoop.clock()),
            new Latencies("rangefence.cache.write.latency", meters, firstLoop.clock()));
    this.shards =
        new Shards(shared, loops, stores, settings.keySetBytes(), settings.listingBytes());
    for (Loop loop : loops) {
      repeaters.put(
          loop,
          new Repeater(loop, loops.size(), network, ownership, shared.leases(), shards::read));
      peers.put(loop, new PeerLinks(network, loop, ownership::clusterVersion));
    }
    this.donor = new Donor(shared, shards, firstLoop);
    this.prefetcher =
        new Prefetcher(
            network,
            loops.getLast(),
            shared,
            shards,
            settings.memoryBytes(),
            settings.handoverBytes());
    this.front =
        fronted == null ? null : new Front(shared, shards, network, server, firstLoop, meters);
  }

  /** Starts a cache that fronts no database. */
  public static Cache start(
      CacheSettings settings,
      Ownership ownership,
      Store.Opener stores,
      List<Loop> loops,
      Network network,
      Server server,
      MeterRegistry meters) {
    return start(settings, ownership, stores, null, loops, network, server, meters);
  }

  /**
   * Starts to serve, and starts {@code ownership}, which from now on belongs to the cache.
   *
   * @param loops as many as the settings say. Several caches may share them.
   */
  public static Cache start(
      CacheSettings settings,
      Ownership ownership,
      Store.Opener stores,
      @Nullable FrontedStore fronted,
      List<Loop> loops,
      Network network,
      Server server,
      MeterRegistry meters) {
    Invariant.check(
        loops.size() == settings.loops(), "a cache has the loops that its settings name");
    Cache cache = new Cache(settings, ownership, stores, fronted, loops, network, server, meters);
    CacheMeters.register(cache, settings, meters);
    StatsGatherer stats = new StatsGatherer(ownership::runAside, cache::stats);
    Function<Link<CacheMessage>, Receiver<CacheMessage>> sessions =
        link ->
            new ClientSession(
                link,
                requireNonNull(cache.peers.get(link.loop())),
                cache.shared,
                cache.shards,
                requireNonNull(cache.repeaters.get(link.loop())),
                cache.watchers,
                stats);
    server.serve(CacheMessage.PROTOCOL, loops, sessions);
    server.serve(ChannelMessage.PROTOCOL, loops, link -> new SharedLink(link, sessions));
    server.serve(CacheMessage.REHEARSAL, loops, StandIn::new);
    server.serve(HandoverMessage.PROTOCOL, loops, cache.donor::accept);
    ownership.start(cache.new Changes());
    return cache;
  }

  /** For readers in the same process. */
  public Shared shared() {
    return shared;
  }

  /** The way in for what is no hit. */
  public Shards shards() {
    return shards;
  }

  /** Throws if a structure is unsound. Call it only while none of the cache's loops is running. */
  public void checkInvariants() {
    shards.checkInvariants();
  }

  /** Which fronted tables are not served from memory here, and why. */
  public Optional<String> frontProblem() {
    return Optional.ofNullable(shared.fronting().objection())
        .map(Decline::cause)
        .or(() -> Optional.ofNullable(front).flatMap(Front::problem));
  }

  public long count(Count count) {
    return count == Count.EVICTIONS ? shared.entries().evictions() : shared.counters().sum(count);
  }

  public CacheStats stats() {
    return new CacheStats(
        Arrays.stream(Count.values()).mapToLong(this::count).toArray(),
        shared.entries().count(),
        shared.entries().bytes(),
        settings.memoryBytes(),
        shared.leases().count(),
        shared.samples().mostRead(),
        shared.readLatencies().recent(),
        shared.writeLatencies().recent());
  }

  /** Rises for as long as other servers are still copying from this one. */
  public long pagesHandedOver() {
    return donor.pagesSent();
  }

  /** Hands over every range, and completes when the new owners have copied what they want. */
  public CompletableFuture<Void> leave() {
    donor.keepAll();
    CompletableFuture<Void> left = new CompletableFuture<>();
    Futures.whenDone(
        shared.ownership().leave(),
        firstLoop,
        (_, failure) -> {
          if (failure == null) {
            repeaters.values().forEach(Repeater::close);
            linger(left);
          } else {
            left.completeExceptionally(failure);
          }
        });
    return left;
  }

  /** Clients that still route here meanwhile are told of the new map. */
  private void linger(CompletableFuture<Void> left) {
    long pagesBefore = donor.pagesSent();
    firstLoop.schedule(
        HANDOVER_QUIET,
        () -> {
          if (donor.pagesSent() == pagesBefore) {
            left.complete(null);
          } else {
            linger(left);
          }
        });
  }

  /** Stops serving at once, and completes when the memory is freed. It needs the loops to run. */
  public CompletableFuture<Void> close() {
    shared.ownership().close();
    prefetcher.close();
    repeaters.values().forEach(Repeater::close);
    peers.values().forEach(PeerLinks::close);
    if (front != null) {
      front.close();
    }
    return shards.close().thenRun(shared.entries()::close);
  }

  private boolean handsOver() {
    return settings.handoverBytes() > 0;
  }

  /** The cache's part in each step of a move (L6). */
  private final class Changes implements DataPath {
    private @Nullable CompletableFuture<Void> reserved;

    @Override
    public boolean hasBeenAsked() {
      return count(Count.READS) + count(Count.WRITES) > 0;
    }

    @Override
    public long shedCount() {
      return count(Count.SHED) + shards.loopOverloads();
    }

    @Override
    public long takeLagNanos() {
      return shards.takeLagNanos();
    }

    @Override
    public void prefetch(Interval interval, CacheServer from, Runnable done) {
      if (handsOver()) {
        prefetcher.prefetch(interval, from.address()).thenRun(done);
      } else {
        done.run();
      }
    }

    @Override
    public void recall(Interval interval, Runnable done) {
      shared.leases().recall(interval).thenRun(done);
    }

    @Override
    public void drain(Interval interval, Runnable done) {
      shards.drain(interval).thenRun(done);
    }

    @Override
    public void ended(Interval interval) {
      shared.leases().tenureEnded(interval);
      shards.tenureEnded(interval);
      donor.ended(interval);
    }

    @Override
    public void leaving(Deed deed, List<Tenure.Run> tenures) {
      donor.leaving(deed, tenures);
    }

    @Override
    public void returning(Deed deed, Runnable done) {
      donor.leaving(deed, List.of());
      shards.awaitWrites(deed.interval()).thenRun(done);
    }

    @Override
    public void installed(Interval interval, Token replaced) {
      prefetcher.installed(interval, replaced);
      shared.leases().recall(interval); // C12: a leased absence has a bound below the new guard.
    }

    @Override
    public void writable(Interval interval) {
      shards.ownershipChanged();
      shards.openKeySets(interval);
      if (handsOver()) {
        shards.checkHints(interval);
      }
    }

    @Override
    public void leaseChanged(boolean valid) {
      shards.ownershipChanged();
    }

    @Override
    public void reserveFronted(Runnable done) {
      if (reserved == null) {
        shared.fronting().reserve();
        reserved = shared.leases().recall(Interval.ALL);
      }
      reserved.thenRun(done);
    }

    @Override
    public void mapChanged() {
      shards.ownershipChanged();
      watchers.mapChanged();
    }
  }
}
