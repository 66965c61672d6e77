package dev.rangefence.cache.keys;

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
import dev.rangefence.cache.keys.reads.DeputyReads;
import dev.rangefence.cache.keys.reads.KeySetLoader;
import dev.rangefence.cache.keys.reads.KeyState;
import dev.rangefence.cache.keys.reads.Overlaps;
import dev.rangefence.cache.keys.reads.RecentWrites;
import dev.rangefence.cache.keys.reads.Sightings;
import dev.rangefence.cache.keys.writes.Claims;
import dev.rangefence.cache.keys.writes.Writes;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one loop, and the parts that serve them. A miss goes to the key's {@link KeyState} if
 * the server is serving that key, and to storage if not (C2). On that loop only.
 */
public final class Shard {
  private final Shared shared;
  private final Loop loop;
  private final LoopDelay delay;
  private final Store store;
  private final Partition partition;
  private final KeySetLoader keySetLoader;
  private final RecentWrites recentWrites;
  private final Sightings sightings;
  private final Hints hints = new Hints(this);
  private final ReadQueues fills;
  private final DeputyReads deputyReads;
  private final Overlaps overlaps;
  private final StorageSilence silence;
  private final Map<Key, KeyState> states = new LinkedHashMap<>();
  private final Claims claims = new Claims();
  private final Writes writes;
  private final Listings listings;
  private final FrontedKeys fronted;
  private final Map<Integer, WriteWindow> writeWindows;
  private boolean closed;

  Shard(
      Shared shared,
      Loop loop,
      Store store,
      Partition partition,
      long keySetBytes,
      ListingMemory listingMemory,
      Map<Integer, WriteWindow> writeWindows,
      ReadWindows windows) {
    this.writeWindows = writeWindows;
    this.shared = shared;
    this.loop = loop;
    this.delay = new LoopDelay(loop);
    this.store = store;
    this.partition = partition;
    this.writes = new Writes(this, loop);
    this.keySetLoader = new KeySetLoader(this, shared.keySets(), keySetBytes);
    this.recentWrites = new RecentWrites(loop.clock());
    this.sightings = new Sightings(loop.clock());
    this.fills = new ReadQueues(this, windows, false);
    this.deputyReads = new DeputyReads(this, new ReadQueues(this, windows, true));
    this.overlaps = new Overlaps(this);
    this.silence = new StorageSilence(loop, shared.ownership(), windows);
    this.fronted = new FrontedKeys(this, shared);
    this.listings = new Listings(this, listingMemory);
  }

  public void read(Key key, Reader reader) {
    if (closed) {
      reader.declined(Decline.UNAVAILABLE);
      return;
    } else if (fronting().covers(key)) {
      fronted.read(key, List.of(reader));
      return;
    }
    Tenure tenure = unbrokenTenureAt(key.position());
    hints.adopt(key);
    Entry entry = find(key);
    if (tenure == null && !silence.watchesUnowned(key.position())) {
      deputyReads.read(key, reader);
    } else if (tenure == null || !mayAnswer(tenure, key.position())) {
      silence.read(key.position(), reader, miss -> deputyReads.read(key, miss));
    } else if (entry != null) {
      entry.countUse();
      reader.found(
          new Stored(entry.version(), entry.copyValue()),
          entry.version().isAbsent()
              ? recentWrites.unchangedSinceNanos(key.hashCode(), tenure)
              : entry.sinceNanos());
    } else {
      silence.read(key.position(), reader, miss -> stateOf(key, tenure).miss(miss));
    }
  }

  void tenureEnded(Interval interval) {
    writes.tenureEnded();
    listings.tenureEnded(interval);
  }

  public List<Key> markedKeysIn(Interval interval) {
    return states.values().stream()
        .filter(state -> state.isMarked() && interval.contains(state.key().position()))
        .map(KeyState::key)
        .toList();
  }

  /** A state of an earlier tenure is dropped from the table, and runs its course alone. */
  public KeyState stateOf(Key key, Tenure tenure) {
    KeyState state = states.get(key);
    if (state == null || !state.isIn(tenure)) {
      state = new KeyState(this, key, tenure);
      states.put(key, state);
    }
    return state;
  }

  public boolean isHomeOf(Key key) {
    return entries().partition(entries().partitionOf(key.position())).equals(partition);
  }

  public boolean isBusy(Key key) {
    return states.containsKey(key);
  }

  public void forget(Key key, KeyState state) {
    states.remove(key, state);
  }

  public @Nullable Tenure unbrokenTenureAt(long position) {
    Tenure tenure = ownership().tenureAt(position);
    return !closed && tenure != null && tenure.isUnbroken(position) ? tenure : null;
  }

  public boolean isUnbroken(Tenure tenure, long position) {
    return !closed && tenure.isUnbroken(position);
  }

  /** The check of C1. Ask after the answer is in hand. */
  public boolean mayAnswer(Tenure tenure, long position) {
    return isUnbroken(tenure, position) && tenure.isLeasedAt(position);
  }

  public boolean isElsewhere(Key key, long routedEpoch) {
    return shared.isElsewhere(key, routedEpoch);
  }

  /** Reports a failed read unless storage was only busy, and returns what its readers are told. */
  public Decline storageFailed(long position, @Nullable Throwable failure) {
    Decline why = Decline.after(failure);
    if (!why.isOverload()) {
      ownership().storageFailed(position);
    }
    return why;
  }

  void checkInvariants() {
    claims.checkInvariants();
    listings.checkInvariants();
  }

  /** After this, no tenure counts as unbroken here, so the partition is left alone. */
  void close() {
    closed = true;
    partition.close();
    tenureEnded(Interval.ALL);
    store.close();
  }

  public boolean isClosed() {
    return closed;
  }

  public Loop loop() {
    return loop;
  }

  public LoopDelay delay() {
    return delay;
  }

  public Store store() {
    return store;
  }

  public Partition partition() {
    return partition;
  }

  public @Nullable Entry find(Key key) {
    return shared.find(key);
  }

  public KeySetLoader keySetLoader() {
    return keySetLoader;
  }

  public Claims claims() {
    return claims;
  }

  public Writes writes() {
    return writes;
  }

  public WritePauses pauses() {
    return shared.pauses();
  }

  public WriteWindow writeWindowAt(long position) {
    return writeWindows.computeIfAbsent(
        store.groupOf(position),
        _ -> new WriteWindow(loop.clock().nanos(), loop.clock()::wallMillis));
  }

  FrontedKeys fronted() {
    return fronted;
  }

  public Fronting fronting() {
    return shared.fronting();
  }

  public Listings listings() {
    return listings;
  }

  public RecentWrites recentWrites() {
    return recentWrites;
  }

  public Sightings sightings() {
    return sightings;
  }

  public Hints hints() {
    return hints;
  }

  public ReadQueues fills() {
    return fills;
  }

  public Overlaps overlaps() {
    return overlaps;
  }

  public Ownership ownership() {
    return shared.ownership();
  }

  public Entries entries() {
    return shared.entries();
  }

  public Transfers transfers() {
    return shared.transfers();
  }

  public ReadLeases leases() {
    return shared.leases();
  }

  public Counters counters() {
    return shared.counters();
  }

  public StorageSilence silence() {
    return silence;
  }
}
