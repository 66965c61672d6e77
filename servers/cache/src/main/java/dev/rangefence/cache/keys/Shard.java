package dev.rangefence.cache.keys;

import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one loop: it takes each miss and each write to the key's {@link KeyState}, if the
 * server is serving that key. If not, a read goes to storage (C2), and a write is refused or is
 * held until ownership next changes. On that loop only.
 */
final class Shard {
  private static final Logger REFUSALS = System.getLogger("dev.rangefence.refusals");
  private static final int CONCURRENT_FILLS = 128;

  /** Few, so that the readers of a dead server's ranges don't slow storage for everyone else. */
  private static final int CONCURRENT_BACKUP_READS = 32;

  private final Shared shared;
  private final Loop loop;
  private final Store store;
  private final Partition partition;
  private final KeyLister lister;
  private final Hints hints = new Hints(this);
  private final ReadBudget fills;
  private final BackupReads backupReads;
  private final Map<Key, KeyState> states = new LinkedHashMap<>();
  private final Set<PendingWrite> held = new LinkedHashSet<>();
  private final AtomicBoolean retryDue = new AtomicBoolean();
  private boolean closed;

  Shard(Shared shared, Loop loop, Store store, Partition partition, long keySetBytes) {
    this.shared = shared;
    this.loop = loop;
    this.store = store;
    this.partition = partition;
    this.lister = new KeyLister(this, shared.keySets(), keySetBytes);
    this.fills = budget(CONCURRENT_FILLS);
    this.backupReads = new BackupReads(this, budget(CONCURRENT_BACKUP_READS));
  }

  private ReadBudget budget(int places) {
    return new ReadBudget(
        loop, store, places, shared.counters(), shared.ownership()::storageFailed);
  }

  void read(Key key, Reader reader) {
    if (closed) {
      reader.declined(Refusal.UNAVAILABLE);
      return;
    }
    Tenure tenure = unbrokenTenureAt(key.position());
    Entry entry = find(key);
    if (tenure == null || !tenure.isUnbroken(key.position()) || !tenure.lease().isValid()) {
      backupReads.read(key, reader);
    } else if (entry != null) {
      entry.countUse();
      reader.found(new Stored(entry.version(), entry.copyValue()));
    } else {
      stateOf(key, tenure).miss(reader);
    }
  }

  void write(Request.Write request, Consumer<Reply> onReply) {
    write(new PendingWrite(request, onReply, loop, this::timeUp));
  }

  void write(PendingWrite write) {
    Key key = write.request().key();
    long routedEpoch = write.request().mapEpoch();
    Tenure tenure = unbrokenTenureAt(key.position());
    if (tenure == null
        ? shared.isElsewhere(key, routedEpoch)
        : isRoutedBefore(tenure, routedEpoch)) {
      refuse(write, Refusal.WRONG_OWNER);
    } else if (closed || write.isOverdue()) {
      refuse(write, Refusal.UNAVAILABLE);
    } else if (tenure == null) {
      hold(write);
    } else {
      stateOf(key, tenure).enqueue(write);
    }
  }

  /** C8: such a write may have been on its way while the range went to others and came back. */
  private static boolean isRoutedBefore(Tenure tenure, long routedEpoch) {
    return routedEpoch < tenure.firstEpoch();
  }

  void hold(PendingWrite write) {
    if (write.isOverdue()) {
      refuse(write, Refusal.UNAVAILABLE);
    } else {
      write.waitIn(held);
    }
  }

  /** From any thread. Many ranges change at once, and one look at the held writes serves all. */
  void retryHeldSoon() {
    if (retryDue.compareAndSet(false, true)) {
      loop.execute(this::retryHeld);
    }
  }

  private void retryHeld() {
    retryDue.set(false);
    List<PendingWrite> writes = List.copyOf(held);
    held.clear();
    writes.forEach(this::write);
  }

  void refuse(PendingWrite write, Refusal why) {
    refuse(write, why, "");
  }

  void refuse(PendingWrite write, Refusal why, String cause) {
    if (why == Refusal.OVERLOADED) {
      counters().add(Count.SHED);
    }
    REFUSALS.log(
        Level.DEBUG, () -> "refused write key=" + write.request().key() + " reason=" + why);
    write.reply(new Reply.Refused(why, ownership().map().epoch(), cause));
  }

  private void timeUp(PendingWrite write) {
    write.leaveQueue();
    refuse(write, Refusal.UNAVAILABLE);
  }

  /** Takes the writes that are queued in {@code interval} out of their ended tenure (C6). */
  void tenureEnded(Interval interval) {
    statesIn(interval).forEach(KeyState::advance);
    retryHeldSoon();
  }

  List<Key> markedKeysIn(Interval interval) {
    return statesIn(interval).stream().filter(KeyState::isMarked).map(KeyState::key).toList();
  }

  private List<KeyState> statesIn(Interval interval) {
    return states.entrySet().stream()
        .filter(each -> interval.contains(each.getKey().position()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** A state of an earlier tenure is dropped from the table, and runs its course alone. */
  KeyState stateOf(Key key, Tenure tenure) {
    KeyState state = states.get(key);
    if (state == null || !state.isIn(tenure)) {
      state = new KeyState(this, key, tenure);
      states.put(key, state);
    }
    return state;
  }

  boolean isHomeOf(Key key) {
    return entries().partition(entries().partitionOf(key.position())).equals(partition);
  }

  boolean isBusy(Key key) {
    return states.containsKey(key);
  }

  void forget(Key key, KeyState state) {
    states.remove(key, state);
  }

  @Nullable Tenure unbrokenTenureAt(long position) {
    Tenure tenure = ownership().tenureAt(position);
    return !closed && tenure != null && tenure.isUnbroken(position) ? tenure : null;
  }

  /** After this, no tenure counts as unbroken here, so the partition is left alone. */
  void close() {
    closed = true;
    tenureEnded(Interval.ALL);
    store.close();
  }

  boolean isClosed() {
    return closed;
  }

  Loop loop() {
    return loop;
  }

  Store store() {
    return store;
  }

  Partition partition() {
    return partition;
  }

  @Nullable Entry find(Key key) {
    return shared.find(key);
  }

  KeyLister lister() {
    return lister;
  }

  Hints hints() {
    return hints;
  }

  ReadBudget fills() {
    return fills;
  }

  BackupReads backupReads() {
    return backupReads;
  }

  Ownership ownership() {
    return shared.ownership();
  }

  Entries entries() {
    return shared.entries();
  }

  ReadLeases leases() {
    return shared.leases();
  }

  Counters counters() {
    return shared.counters();
  }
}
