package dev.rangefence.cache.keys;

import dev.rangefence.cache.keys.claims.Claims;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.LoopDelay;
import dev.rangefence.cache.keys.flow.ReadQueues;
import dev.rangefence.cache.keys.flow.ReadWindows;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.flow.StorageSilence;
import dev.rangefence.cache.keys.flow.WriteWindow;
import dev.rangefence.cache.keys.fronted.FrontedKeys;
import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.keys.handover.Hints;
import dev.rangefence.cache.keys.handover.Transfers;
import dev.rangefence.cache.keys.listings.ListingMemory;
import dev.rangefence.cache.keys.listings.Listings;
import dev.rangefence.cache.keys.listings.PrefixLeases;
import dev.rangefence.cache.keys.reads.DeputyReads;
import dev.rangefence.cache.keys.reads.Finder;
import dev.rangefence.cache.keys.reads.KeySetLoader;
import dev.rangefence.cache.keys.reads.KeyState;
import dev.rangefence.cache.keys.reads.KeyStates;
import dev.rangefence.cache.keys.reads.Overlaps;
import dev.rangefence.cache.keys.reads.RecentWrites;
import dev.rangefence.cache.keys.reads.Sightings;
import dev.rangefence.cache.keys.writes.Checks;
import dev.rangefence.cache.keys.writes.ClaimedWrite;
import dev.rangefence.cache.keys.writes.Commit;
import dev.rangefence.cache.keys.writes.Rivals;
import dev.rangefence.cache.keys.writes.Writes;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one loop. It puts together the parts that serve them, none of which knows it. A miss
 * goes to the key's {@code KeyState} if the server is serving that key, and to storage if not (C2).
 * On that loop only.
 */
final class Shard {
  private final Loop loop;
  private final LoopDelay delay;
  private final Store store;
  private final Ownership ownership;
  private final Tenancy tenancy;
  private final Finder finder;
  private final Fronting fronting;
  private final Transfers transfers;
  private final Partition partition;
  private final Map<Integer, WriteWindow> writeWindows;
  private final RecentWrites recentWrites;
  private final StorageSilence silence;
  private final KeySetLoader keySetLoader;
  private final KeyStates states;
  private final Hints hints;
  private final DeputyReads deputyReads;
  private final FrontedKeys fronted;
  private final Claims claims = new Claims();
  private final Listings listings;
  private final Writes writes;

  Shard(
      Shared shared,
      int number,
      Loop loop,
      Store store,
      long keySetBytes,
      ListingMemory listingMemory,
      Map<Integer, WriteWindow> writeWindows,
      ReadWindows windows) {
    ownership = shared.ownership();
    Entries entries = shared.entries();
    Counters counters = shared.counters();
    ReadLeases leases = shared.leases();
    this.loop = loop;
    this.store = store;
    this.writeWindows = writeWindows;
    delay = new LoopDelay(loop);
    tenancy = new Tenancy(ownership);
    finder = shared.finder();
    fronting = shared.fronting();
    transfers = shared.transfers();
    partition = entries.partition(number);

    recentWrites = new RecentWrites(loop.clock());
    silence = new StorageSilence(loop, ownership, windows, store);
    keySetLoader =
        new KeySetLoader(
            loop,
            tenancy,
            store,
            entries,
            number,
            this::markedKeysIn,
            transfers::arrivalAt,
            counters,
            finder.keySets(),
            keySetBytes);
    states =
        new KeyStates(
            new KeyState.Parts(
                loop.clock(),
                tenancy,
                entries,
                partition,
                new ReadQueues(loop, delay, store, ownership, counters, windows, false),
                new Overlaps(loop, store, counters),
                recentWrites,
                keySetLoader,
                transfers::willWrite,
                this::read));
    hints =
        new Hints(
            loop, tenancy, ownership, store, entries, partition, states, transfers, fronting,
            counters);
    Sightings sightings = new Sightings(loop.clock());
    deputyReads =
        new DeputyReads(
            loop,
            tenancy,
            entries,
            sightings,
            hints::keep,
            counters,
            store,
            new ReadQueues(loop, delay, store, ownership, counters, windows, true));
    fronted =
        new FrontedKeys(loop, tenancy, fronting, partition, new FrontedMemory(), leases, counters);

    PrefixLeases prefixLeases = new PrefixLeases(ownership, claims, leases);
    listings =
        new Listings(
            loop,
            tenancy,
            partition,
            claims,
            silence,
            recentWrites,
            counters,
            ownership,
            store,
            sightings,
            prefixLeases,
            listingMemory);

    Checks.Parts checks =
        new Checks.Parts(
            loop, ownership, store, finder, this::read, listings, keySetLoader, leases, counters);
    Commit.Parts commits =
        new Commit.Parts(
            loop,
            delay,
            tenancy,
            ownership,
            store,
            this::writeWindowAt,
            states,
            listings,
            counters);
    ClaimedWrite.Parts claimed =
        new ClaimedWrite.Parts(
            loop,
            tenancy,
            ownership,
            store,
            partition,
            claims,
            new Rivals(loop.clock()),
            leases,
            prefixLeases,
            shared.pauses(),
            checks,
            commits);
    writes = new Writes(loop, tenancy, ownership, store, counters, claimed);
  }

  void read(Key key, Reader reader) {
    if (tenancy.isClosed()) {
      reader.declined(Decline.UNAVAILABLE);
      return;
    } else if (fronting.covers(key)) {
      fronted.read(key, List.of(reader));
      return;
    }
    Tenure tenure = tenancy.unbrokenTenureAt(key.position());
    hints.adopt(key);
    Entry entry = finder.find(key);
    if (tenure == null && !reader.sparesTheOwner() && !silence.watchesUnowned(key.position())) {
      deputyReads.read(key, reader);
    } else if (tenure == null || !tenancy.mayAnswer(tenure, key.position())) {
      silence.read(key.position(), reader, miss -> deputyReads.read(key, miss));
    } else if (entry != null) {
      entry.countUse();
      reader.found(
          new Stored(entry.version(), entry.copyValue()),
          entry.version().isAbsent()
              ? recentWrites.unchangedSinceNanos(key.hashCode(), tenure)
              : entry.sinceNanos());
    } else {
      silence.read(key.position(), reader, miss -> states.of(key, tenure).miss(miss));
    }
  }

  void tenureEnded(Interval interval) {
    writes.tenureEnded();
    listings.tenureEnded(interval);
  }

  List<Key> markedKeysIn(Interval interval) {
    return states.markedKeysIn(interval);
  }

  WriteWindow writeWindowAt(long position) {
    return writeWindows.computeIfAbsent(
        store.groupOf(position),
        _ ->
            new WriteWindow(
                loop.clock().nanos(),
                loop.clock()::wallMillis,
                () -> ownership.map().servers().size()));
  }

  void checkInvariants() {
    claims.checkInvariants();
    listings.checkInvariants();
  }

  void close() {
    tenancy.close();
    partition.close();
    tenureEnded(Interval.ALL);
    store.close();
  }

  Loop loop() {
    return loop;
  }

  LoopDelay delay() {
    return delay;
  }

  Store store() {
    return store;
  }

  KeySetLoader keySetLoader() {
    return keySetLoader;
  }

  Hints hints() {
    return hints;
  }

  FrontedKeys fronted() {
    return fronted;
  }

  Listings listings() {
    return listings;
  }

  Writes writes() {
    return writes;
  }

  private final class FrontedMemory implements FrontedKeys.Memory {
    @Override
    public void adopt(Key key) {
      hints.adopt(key);
    }

    @Override
    public Lease lease() {
      return finder.lease();
    }

    @Override
    public @Nullable Entry find(Key key) {
      return finder.find(key);
    }

    @Override
    public void willChange(Key key) {
      transfers.willWrite(key);
    }
  }
}
