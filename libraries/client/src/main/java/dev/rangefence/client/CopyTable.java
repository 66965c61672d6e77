package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Payload;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The client's copies, within a memory limit. Any thread reads leased copies, and takes no lock for
 * that. All else is for the client's loops, which hold the table's monitor meanwhile.
 *
 * <p>A copy with no lease is only a hint, which a server must confirm by its version. Dropping a
 * copy or its lease is always safe, so nothing here but {@link #findLeased} and {@link #recall}
 * bears on freshness. A key gets in only by being worth more than the copies that it pushes out,
 * and where copies leave before their reads have repaid them, only by having been read more often
 * too.
 *
 * <p>There are two tiers. The <em>near</em> one has the limit, and its large values have arrays
 * that readers share. A value that is not worth a place there may lie in {@link Slabs}, the
 * <em>far</em> tier, which grows while its source allows.
 */
final class CopyTable {
  /** A shard's share of the limit is at most this. */
  private static final int SHARD_BYTES = 4 << 20;

  private static final int MAX_SHARDS = 1 << (Integer.SIZE - CopySlots.CELL_BITS);

  /** Only a table of very small values gets near this share for its sketch. */
  private static final int MAX_SKETCH_SHARE = 8;

  private static final int COPIES_PER_SAMPLE = 16;

  /**
   * One in so many keys below the bar is still compared with the copies. That samples them, and
   * lowers the bar if weaker ones have appeared.
   */
  private static final int CANDIDATES_PER_LOOK = 128;

  /** A key must be clearly better than a copy to replace it, since the change has its own cost. */
  private static final float MARGIN = 1.25f;

  /** So many of a key's earlier reads may be luck, or another key's in the sketch. */
  private static final float CHANCE_READS = 1;

  /** A lease costs a recall at each change, which is worth about this many requests saved. */
  private static final float READS_TO_REPAY_A_RECALL = 4;

  /** The same price while recalls cost more than leases save: see {@link LeaseAccount}. */
  private static final float READS_TO_REPAY_A_RECALL_ALONE = 16;

  /** The cost of asking for a key, in bytes that could be sent for as much CPU. */
  private static final int REQUEST_COST_BYTES = 2048;

  /**
   * The same for a key that travels in a message of its own. In CPU that is nearer 60 KB, but a
   * fleet runs out of network first, and so high a price would send more bytes.
   */
  private static final int MESSAGE_COST_BYTES = 16 << 10;

  /** In the same unit: the cost of choosing, filing, leasing and later dropping a copy. */
  private static final int ADMISSION_COST_BYTES = 6144;

  /** A copy's share of the slots, of which some are empty. */
  private static final int SLOTS_BYTES = CopySlots.SLOT_BYTES * 8 / 5;

  private static final float MAX_GAIN = 8;

  /** Two earlier reads, a little faded. Keys that are read once do not make the room grow. */
  private static final float READS_FOR_A_SLAB = 1.5f;

  /**
   * A far copy that is read this many times as often as the weakest near one is not found. Its
   * reader asks the owner, whose answer moves it to the near tier.
   */
  private static final float MARGIN_TO_MOVE_NEAR = 2;

  /** The cells of far copies take at most this share of their slabs' size. */
  private static final int CELLS_SHARE_OF_SLABS = 16;

  private final boolean revalidates;
  private final boolean leases;

  /** Whether one loop makes all changes. Only then can it borrow the table's memory. */
  private final boolean oneLoop;

  private final long limitBytes;
  private final Popularity popularity;
  private final CopyShard[] shards;
  private final SpareArrays spares;
  private final Slabs slabs;
  private final Tier near = new Tier();
  private final Tier far = new Tier();
  private final LeaseAccount leaseAccount = new LeaseAccount();

  /** Picks copies to compare. It needs no secrecy, and a fixed seed makes runs repeatable. */
  private final SplittableRandom sampler = new SplittableRandom(0);

  private int candidates;

  /** The slots of all shards, which count against the limit as the sketch does. */
  private long slotsBytes;

  private final AtomicInteger timesCleared = new AtomicInteger();
  private volatile int size;
  private volatile long usedBytes;

  CopyTable(Copies kinds, long memoryBytes, SlabSource more, boolean oneLoop) {
    this.oneLoop = oneLoop;
    this.limitBytes = kinds == Copies.NONE ? 0 : memoryBytes;
    this.slabs = new Slabs(more);
    this.revalidates = kinds == Copies.REVALIDATE || kinds == Copies.BOTH;
    this.leases = kinds == Copies.LEASE || kinds == Copies.BOTH;
    this.popularity = new Popularity(limitBytes / MAX_SKETCH_SHARE);
    this.spares = new SpareArrays(limitBytes);
    long cellsBytes = limitBytes + (long) more.maxSlabs() * Slabs.MAX_BYTES / CELLS_SHARE_OF_SLABS;
    long needed = Math.min(MAX_SHARDS, 1 + (cellsBytes - 1) / SHARD_BYTES);
    this.shards = new CopyShard[Integer.highestOneBit(2 * (int) needed - 1)];
    LeaseTerms terms = new LeaseTerms();
    Arrays.setAll(shards, number -> new CopyShard(terms));
  }

  /** By the low bits of the hash. Slots go by the high ones. */
  private CopyShard shardOf(int keyHash) {
    return shards[keyHash & (shards.length - 1)];
  }

  /**
   * Gives for each hash the slot in which {@link #findLeased} should look, and loads the slots and
   * their cells, for {@link Lookups}. Any thread may call this.
   *
   * @param lines room for {@link CopyCells#MAX_LINES} numbers a key
   * @return the sum of what was loaded
   */
  long guess(int[] keyHashes, int count, int[] guesses, int[] lines) {
    if (!leases) {
      return 0;
    }
    // A processor keeps only so many loads under way. With one shard, none is spent on finding it.
    boolean sharded = shards.length > 1;
    CopySlots firstSlots = shards[0].slots();
    CopyCells firstCells = shards[0].cells();
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += (sharded ? shardOf(keyHashes[i]).slots() : firstSlots).touch(keyHashes[i]);
    }
    int listed = 0;
    int largest = 0;
    for (int i = 0; i < count; i++) {
      int hash = keyHashes[i];
      CopySlots slots = sharded ? shardOf(hash).slots() : firstSlots;
      int slot = slots.seek(hash, slots.home(hash));
      guesses[i] = slot;
      if (slot != CopySlots.NONE) {
        int address = ((hash & (shards.length - 1)) << CopySlots.CELL_BITS) | slots.cell(slot);
        listed += CopyCells.listLines(address, slots.roughBytes(slot), lines, listed);
        largest = Math.max(largest, slots.roughBytes(slot));
      }
    }
    for (int i = 0; i < listed; i++) {
      CopyCells cells = sharded ? shardOf(lines[i] >>> CopySlots.CELL_BITS).cells() : firstCells;
      touched += cells.touch(lines[i] & CopySlots.MAX_CELL);
    }
    for (int i = 0; largest > CopyCells.MAX_SMALL_BYTES && i < count; i++) {
      touched += shardOf(keyHashes[i]).slots().touchLargeValue(guesses[i]);
    }
    return touched;
  }

  /**
   * Fills in the copy that may answer the key with no message, if there is one. Any thread may call
   * this. On the only loop, a small value is lent until the loop next hears from a server.
   *
   * <p>Takes the clocks as they were before the call. A copy found was storage's latest at that
   * time or later.
   */
  boolean findLeased(Key key, int guess, long nowNanos, long nowMillis, boolean onLoop, Copy into) {
    return leases
        && guess != CopySlots.NONE
        && shardOf(key.hashCode())
            .findLeased(
                key,
                guess,
                nowNanos,
                nowMillis,
                onLoop && oneLoop,
                popularity.unit(),
                readsToMoveNear(),
                into);
  }

  private float readsToMoveNear() {
    return MARGIN_TO_MOVE_NEAR * Math.max(READS_FOR_A_SLAB, near.bar);
  }

  /** As {@link #findLeased} on the loop, but for a read that has been counted already. */
  boolean isLeased(Key key, long nowNanos, long nowMillis, Copy into) {
    return shardOf(key.hashCode())
        .findLeased(key, 0, nowNanos, nowMillis, oneLoop, 0, Float.POSITIVE_INFINITY, into);
  }

  /** Takes the leases off the copies with these hashes (R2), and returns how many had one. */
  synchronized int recall(int... keyHashes) {
    int recalled = 0;
    for (int hash : keyHashes) {
      recalled += shardOf(hash).endLeases(hash);
    }
    if (recalled > 0) {
      leaseAccount.countRecall();
    }
    return recalled;
  }

  boolean takesLeases() {
    return leases && limitBytes > 0;
  }

  LeaseAccount leaseAccount() {
    return leaseAccount;
  }

  /** Drops every copy, when they turn out to be another cluster's (I3). */
  synchronized void clear() {
    for (CopyShard shard : shards) {
      shard.clear();
    }
    near.clear();
    far.clear();
    slabs.clear();
    slotsBytes = 0;
    size = 0;
    usedBytes = 0;
    timesCleared.incrementAndGet();
  }

  synchronized void close() {
    slabs.close();
  }

  /** Any thread may ask. */
  int timesCleared() {
    return timesCleared.get();
  }

  /**
   * The key's slot, or a negative. The next two methods take it until the table changes, so the
   * caller holds the monitor from here to there.
   */
  synchronized int find(Key key) {
    return shardOf(key.hashCode()).find(key);
  }

  /** Fills in the copy if the server should be asked to confirm it instead of sending the value. */
  boolean toRevalidate(Key key, int slot, int connection, Copy into) {
    checkSlotsStay();
    CopyShard shard = shardOf(key.hashCode());
    if (!revalidates || slot == CopySlots.NONE || !isComparable(shard, slot, connection)) {
      return false;
    }
    shard.read(slot, into);
    return true;
  }

  /**
   * Whether a version means the same here as on the connection of this number. A cluster that is
   * wiped and made again under its old name uses the old versions anew, for other values. A server
   * that was connected while this copy was being confirmed cannot belong to such a successor.
   */
  private static boolean isComparable(CopyShard shard, int slot, int connection) {
    return connection <= shard.cells().confirmedAt(shard.slots().cell(slot));
  }

  /**
   * Whether the key is read often enough between changes to be worth a lease. The current version's
   * reads count for half, since a run without a change may be chance.
   */
  boolean wantsLease(Key key, int slot) {
    checkSlotsStay();
    if (!leases || slot == CopySlots.NONE) {
      return false;
    }
    CopyShard shard = shardOf(key.hashCode());
    float earlier = shard.cells().readsPerVersion(shard.slots().cell(slot));
    return Math.max(earlier, (shard.slots().reads(slot) - 1) / 2f)
        >= (leaseAccount.isInDebt() ? READS_TO_REPAY_A_RECALL_ALONE : READS_TO_REPAY_A_RECALL);
  }

  private void checkSlotsStay() {
    Invariant.check(oneLoop || Thread.holdsLock(this), "a slot is used under the table's monitor");
  }

  /** Makes it quicker to {@link #countMiss}. */
  int touchCount(int keyHash) {
    return popularity.touch(keyHash);
  }

  /**
   * Counts a read of a key that has no copy.
   *
   * @return the key's earlier reads, for {@link #mayAdmit} and {@link #learn}
   */
  synchronized float countMiss(int keyHash) {
    if (limitBytes == 0) {
      return 0;
    }
    age();
    return popularity.countMiss(keyHash) / popularity.unit();
  }

  /** The earlier reads to credit a key with, so that it gets in, if its owner offers a lease. */
  synchronized float readsToGetIn() {
    return Tier.MAX_MIN_READS + 2 * near.bar;
  }

  /** False for most answers to keys with no copy, which then cost the table nothing. */
  synchronized boolean mayAdmit(int valueBytes, float earlierReads) {
    int sizeBytes = CopyShard.sizeBytes(0, valueBytes);
    if (near.usedBytes + sizeBytes <= roomBytes()) {
      return true;
    }
    boolean look = ++candidates % CANDIDATES_PER_LOOK == 0;
    if (look) {
      near.decayMinReads();
      far.decayMinReads();
    }
    return mayJoin(near, sizeBytes, earlierReads, look)
        || (earlierReads >= READS_FOR_A_SLAB
            && slabs.suits(valueBytes)
            && (slabs.hasRoom(valueBytes) || mayJoin(far, sizeBytes, earlierReads, look)));
  }

  private boolean mayJoin(Tier tier, int sizeBytes, float earlierReads, boolean look) {
    return earlierReads >= tier.minReads
        && (look || worth(earlierReads - CHANCE_READS, sizeBytes) > MARGIN * tier.bar);
  }

  /**
   * Takes in a server's answer, with the term of its lease if it came with one.
   *
   * @param earlierReads from {@link #countMiss}, or 0
   * @param lent whether the reader only borrows the value
   * @return whether the table keeps the answer, in which case it has filled in the copy
   */
  synchronized boolean learn(
      Key key,
      long version,
      Payload value,
      boolean lent,
      float earlierReads,
      long arrivedNanos,
      Source source,
      @Nullable LeaseTerm granted,
      Copy into) {
    // A lane may still be taking an answer of the cluster that another lane has just left (I3).
    if (limitBytes <= 0 || source.clusterNumber() != timesCleared()) {
      return false;
    }
    CopyShard shard = shardOf(key.hashCode());
    int slot = shard.find(key);
    if (slot == CopySlots.NONE) {
      slot = admit(key, version, value, lent, earlierReads * popularity.unit(), arrivedNanos);
    } else if (shard.cells().version(shard.slots().cell(slot)) == version
        && isComparable(shard, slot, source.connection())
        && !shard.slots().isFarAndRead(slot, readsToMoveNear(), popularity.unit())) {
      shard.slots().countRead(slot, popularity.unit());
    } else {
      age();
      slot = replace(slot, key, version, value, lent, arrivedNanos);
    }
    spares.trim(roomBytes() + spares.reservedBytes() - near.usedBytes);
    if (slot == CopySlots.NONE) {
      return false;
    }
    shard.cells().confirm(shard.slots().cell(slot), source.opened());
    if (granted != null) {
      granted.markUsed();
      shard.lease(slot, granted, arrivedNanos);
    }
    shard.read(slot, into);
    return true;
  }

  /** A key is judged by its earlier reads, since every candidate has just been read once. */
  private int admit(
      Key key, long version, Payload value, boolean lent, float earlier, long arrivedNanos) {
    int sizeBytes = CopyShard.sizeBytes(key.length(), value.length());
    float worth = worth(earlier - CHANCE_READS * popularity.unit(), sizeBytes) / MARGIN;
    Payload stored = store(key, value, earlier, worth, false, lent);
    if (stored == null) {
      return CopySlots.NONE;
    }
    // The mean starts just high enough for a new copy to be leased.
    return add(
        key, version, stored, arrivedNanos, earlier + popularity.unit(), READS_TO_REPAY_A_RECALL);
  }

  private int replace(
      int slot, Key key, long version, Payload value, boolean lent, long arrivedNanos) {
    CopyShard shard = shardOf(key.hashCode());
    float readsPerVersion = shard.cells().readsPerVersion(shard.slots().cell(slot));
    // It rises slowly and falls at once, so a spell of writes costs one recall that saved nothing.
    int reads = shard.slots().reads(slot);
    readsPerVersion = Math.min(reads, readsPerVersion + (reads - readsPerVersion) / 4);
    float earlier = shard.slots().popularity(slot, popularity.unit());
    remove(shard, slot);
    int sizeBytes = CopyShard.sizeBytes(key.length(), value.length());
    Payload stored = store(key, value, earlier, worth(earlier, sizeBytes), true, lent);
    if (stored == null) {
      popularity.remember(key.hashCode(), earlier);
      return CopySlots.NONE;
    }
    return add(key, version, stored, arrivedNanos, earlier, readsPerVersion);
  }

  /** Puts the value in the first tier that has room for it, and gives null if neither has. */
  private @Nullable Payload store(
      Key key, Payload value, float earlier, float worth, boolean changed, boolean lent) {
    int length = value.length();
    if (!shardOf(key.hashCode()).hasPlaceFor(key.hashCode())) {
      return null;
    } else if (makeNearRoom(CopyShard.sizeBytes(key.length(), length), worth)) {
      return length > CopyCells.MAX_SMALL_BYTES
          ? spares.store(value, changed, lent && oneLoop)
          : value;
    }
    boolean goesFar =
        slabs.suits(length)
            && earlier >= READS_FOR_A_SLAB * popularity.unit()
            && makeFarRoom(length, worth);
    return goesFar ? slabs.store(value) : null;
  }

  private void age() {
    float scale = popularity.age(size);
    for (int i = 0; scale != 1 && i < shards.length; i++) {
      shards[i].slots().rescale(scale);
    }
  }

  /** The near tier's. It also pays for finding the far copies. */
  private long roomBytes() {
    long farCellsBytes = far.usedBytes - slabs.valueBytes();
    return limitBytes
        - popularity.sizeBytes()
        - slotsBytes
        - spares.reservedBytes()
        - farCellsBytes;
  }

  private boolean makeNearRoom(int sizeBytes, float worth) {
    while (near.usedBytes + sizeBytes > roomBytes()) {
      // The tier is over its limit by itself only just after the table's other parts grew.
      boolean over = near.usedBytes > roomBytes();
      if (near.size == 0
          || (!over && sizeBytes > roomBytes())
          || !evictWeaker(near, over ? Float.POSITIVE_INFINITY : worth)) {
        return false;
      }
    }
    return true;
  }

  private boolean makeFarRoom(int length, float worth) {
    while (!slabs.hasRoom(length)) {
      if (slabs.tryGrow()) {
        far.bar = 0;
      } else if (far.size == 0) {
        far.bar = Float.POSITIVE_INFINITY; // There may never be a slab, so only looks ask again.
        return false;
      } else if (!evictWeaker(far, worth)) {
        return false;
      }
    }
    return true;
  }

  /** Says whether the tier had a copy that is worth less. */
  private boolean evictWeaker(Tier tier, float worth) {
    float unit = popularity.unit();
    CopyShard shard = sampleWeakest(tier, unit);
    CopySlots slots = shard.slots();
    int slot = tier.weakestSlot;
    float least = worth(slots, slot, unit);
    tier.bar = least / unit;
    if (least >= worth) {
      return false;
    }
    float sizeBytes = shard.sizeBytes(slot);
    float saved = slots.reads(slot) * (sizeBytes + REQUEST_COST_BYTES);
    tier.countEviction(Math.max(-MAX_GAIN, 1 - saved / (sizeBytes / 2 + ADMISSION_COST_BYTES)));
    popularity.remember(slots.hash(slot), slots.popularity(slot, unit));
    remove(shard, slot);
    return true;
  }

  /**
   * Leaves the victim in {@link Tier#weakestSlot} of the shard that it returns. The weakest stays
   * on from one sample to the next, so a victim is the weakest of many. Neighbouring slots are as
   * good a sample as any, since hashes put them there. The tier must have a copy.
   */
  private CopyShard sampleWeakest(Tier tier, float unit) {
    CopyShard found = tier.weakestShard;
    float least = found == null ? 0 : worth(found.slots(), tier.weakestSlot, unit);
    int number = sampler.nextInt(shards.length);
    do {
      CopyShard shard = shardOf(number++);
      CopySlots slots = shard.slots();
      int slot = sampler.nextInt(slots.capacity());
      int left = COPIES_PER_SAMPLE;
      for (int seen = 0; left > 0 && seen < slots.capacity(); seen++, slot = slots.next(slot)) {
        if (!slots.isEmpty(slot) && tierOf(slots, slot).equals(tier)) {
          left--;
          float worth = worth(slots, slot, unit);
          if (found == null || worth <= least) {
            least = worth;
            found = shard;
            tier.weakestSlot = slot;
          }
        }
      }
    } while (found == null);
    tier.weakestShard = found;
    return found;
  }

  private Tier tierOf(CopySlots slots, int slot) {
    return slabs.valueBytes() > 0 && slots.isFar(slot) ? far : near;
  }

  private float worth(CopySlots slots, int slot, float unit) {
    return worth(slots.popularity(slot, unit), slots.roughBytes(slot));
  }

  /** The work that a copy saves for each byte that it takes. */
  private float worth(float reads, int sizeBytes) {
    float askingBytes =
        REQUEST_COST_BYTES
            + (MESSAGE_COST_BYTES - REQUEST_COST_BYTES) * leaseAccount.shareSentAlone();
    return reads * (1 + askingBytes / (sizeBytes + SLOTS_BYTES));
  }

  private int add(
      Key key, long version, Payload value, long sinceNanos, float reads, float readsPerVersion) {
    CopyShard shard = shardOf(key.hashCode());
    int slotsBefore = shard.slots().capacity();
    int slot = shard.add(key, version, value, sinceNanos);
    shard.slots().setCounts(slot, reads, popularity.unit(), 0);
    shard.cells().setReadsPerVersion(shard.slots().cell(slot), readsPerVersion);
    account(tierOf(shard.slots(), slot), shard, slotsBefore, 1, shard.sizeBytes(slot));
    return slot;
  }

  private void remove(CopyShard shard, int slot) {
    int slotsBefore = shard.slots().capacity();
    int sizeBytes = shard.sizeBytes(slot);
    Payload large = shard.slots().largeValue(slot);
    Tier tier = tierOf(shard.slots(), slot);
    shard.remove(slot);
    spares.give(large);
    if (large instanceof Slabs.Value inSlabs) {
      slabs.release(inSlabs);
    }
    account(tier, shard, slotsBefore, -1, -sizeBytes);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the monitor.
  private void account(Tier tier, CopyShard changed, int slotsBefore, int copies, int bytes) {
    near.onSlotsShifted(changed);
    far.onSlotsShifted(changed);
    tier.size += copies;
    tier.usedBytes += bytes;
    slotsBytes += (long) (changed.slots().capacity() - slotsBefore) * CopySlots.SLOT_BYTES;
    size += copies;
    usedBytes += bytes;
  }

  long size() {
    return size;
  }

  long usedBytes() {
    return usedBytes;
  }
}
