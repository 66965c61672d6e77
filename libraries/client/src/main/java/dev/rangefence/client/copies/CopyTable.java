package dev.rangefence.client.copies;

import static dev.rangefence.client.copies.Victims.worth;

import dev.rangefence.client.Copies;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The client's copies, within their {@link Room}. The loop changes it; any thread reads leased
 * copies.
 *
 * <p>A copy with no lease is only a hint, which a server must confirm by its version. Dropping a
 * copy or its lease is always safe, so nothing here but {@link #findLeased} and {@link #recall}
 * bears on freshness. A key gets in only by being worth more than the copies that it pushes out,
 * and where copies leave before their reads have repaid them, only by having been read more often
 * too.
 */
public final class CopyTable {
  /** A shard's share of the limit is at most this. */
  private static final int SHARD_BYTES = 4 << 20;

  private static final int MAX_SHARDS = 1 << (Integer.SIZE - CopySlots.CELL_BITS);

  /** Only a table of very small values gets near this share for its sketch. */
  private static final int MAX_SKETCH_SHARE = 8;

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

  /** The cost of choosing, filing, leasing and later dropping a copy, in bytes sent. */
  private static final int ADMISSION_COST_BYTES = 6144;

  /** A key <em>recurs</em> if it has two earlier reads, which have faded a little. */
  private static final float RECURRING_READS = 1.7f;

  /**
   * The room grows for such keys while they cause this share of the misses, which chance does not.
   */
  private static final float RECURRING_SHARE = 0.007f;

  private static final float MISSES_PER_SHARE = 4096;

  private static final float MIN_READS_STEP = 0.05f;
  private static final float MAX_MIN_READS = 4;
  private static final float MAX_GAIN = 8;

  /**
   * The reads that a key needs to get in keep falling by this factor. A few keys are then always
   * admitted, and show whether copies have begun to pay again.
   */
  private static final float MIN_READS_DECAY = 0.99f;

  private final boolean revalidates;
  private final boolean leases;
  private final boolean keepsCopies;
  private final Room room;
  private final Victims victims;
  private final Popularity popularity;
  private final CopyShard[] shards;
  private final StoredValues values;
  private final LeaseAccount leaseAccount = new LeaseAccount();

  /** What the weakest was last worth, in reads. */
  private float bar;

  /** The earlier reads that a key needs. It rises while copies leave that have not paid. */
  private float minReads;

  private int candidates;

  /** A running mean over about {@link #MISSES_PER_SHARE} misses. */
  private float recurringShare;

  /** The slots of all shards, which count against the limit as the sketch does. */
  private long slotsBytes;

  private volatile @Nullable Board board;
  private volatile int size;
  private volatile long usedBytes;

  public CopyTable(Copies kinds, Room room) {
    long maxBytes = kinds == Copies.NONE ? 0 : room.maxBytes();
    this.keepsCopies = maxBytes > 0;
    this.room = room;
    this.revalidates = kinds == Copies.REVALIDATE || kinds == Copies.BOTH;
    this.leases = kinds == Copies.LEASE || kinds == Copies.BOTH;
    this.popularity = new Popularity(maxBytes / MAX_SKETCH_SHARE);
    this.values = new StoredValues(room.slabs(), maxBytes);
    long needed =
        Math.min(MAX_SHARDS, 1 + (Math.min(maxBytes, room.cellBytes()) - 1) / SHARD_BYTES);
    this.shards = new CopyShard[Integer.highestOneBit(2 * (int) needed - 1)];
    LeaseTerms terms = new LeaseTerms();
    Arrays.setAll(shards, number -> new CopyShard(terms, values));
    this.victims = new Victims(shards);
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
    for (int i = 0; i < count; i++) {
      int hash = keyHashes[i];
      CopySlots slots = sharded ? shardOf(hash).slots() : firstSlots;
      int slot = slots.seek(hash, slots.home(hash));
      guesses[i] = slot;
      if (slot != CopySlots.NONE) {
        int address = ((hash & (shards.length - 1)) << CopySlots.CELL_BITS) | slots.cell(slot);
        listed += CopyCells.listLines(address, slots.roughBytes(slot), lines, listed);
      }
    }
    for (int i = 0; i < listed; i++) {
      CopyCells cells = sharded ? shardOf(lines[i] >>> CopySlots.CELL_BITS).cells() : firstCells;
      touched += cells.touch(lines[i] & CopySlots.MAX_CELL);
    }
    return touched;
  }

  /**
   * Fills in the copy that may answer the key with no message, if there is one. Any thread may call
   * this. On the loop, a small value is lent until the loop next hears from a server.
   *
   * <p>Takes the clocks as they were before the call. A copy found was storage's latest at that
   * time or later.
   */
  boolean findLeased(Key key, int guess, long nowNanos, long nowMillis, boolean onLoop, Copy into) {
    return leases
        && guess != CopySlots.NONE
        && shardOf(key.hashCode())
            .findLeased(key, guess, nowNanos, nowMillis, onLoop, popularity.unit(), into);
  }

  /** As {@link #findLeased} on the loop, but for a read that has been counted already. */
  public boolean isLeased(Key key, long nowNanos, long nowMillis, Copy into) {
    return shardOf(key.hashCode()).findLeased(key, 0, nowNanos, nowMillis, true, 0, into);
  }

  /** As {@link #isLeased}, for any thread. Gives the lease's term, if there is one. */
  @Nullable LeaseTerm termOf(Key key, long nowNanos, long nowMillis, Copy into) {
    boolean found = shardOf(key.hashCode()).findLeased(key, 0, nowNanos, nowMillis, false, 0, into);
    return found ? into.term : null;
  }

  /** Before any of its copies is sublet (U1). */
  void showOn(Board shown) {
    board = shown;
  }

  /** Takes the leases off the copies with these hashes (R2), and returns how many had one. */
  public int recall(int... keyHashes) {
    int recalled = 0;
    for (int hash : keyHashes) {
      recalled += shardOf(hash).endLeases(hash);
    }
    Board shownOn = board;
    if (shownOn != null) {
      shownOn.recall(keyHashes); // Also those whose copies have left this table.
    }
    if (recalled > 0) {
      leaseAccount.countRecall();
    }
    return recalled;
  }

  public boolean keepsCopies() {
    return keepsCopies;
  }

  public boolean takesLeases() {
    return leases && keepsCopies;
  }

  public LeaseAccount leaseAccount() {
    return leaseAccount;
  }

  /** Drops every copy, and leaves its memory to the process's other clients. */
  public void dropAll() {
    for (CopyShard shard : shards) {
      shard.clear();
    }
    victims.forget();
    slotsBytes = 0;
    size = 0;
    usedBytes = 0;
    values.leave();
    room.vacate();
  }

  /** The key's slot, which the next two methods take until the table changes, or a negative. */
  public int find(Key key) {
    return shardOf(key.hashCode()).find(key);
  }

  /** Fills in the copy if the server should be asked to confirm it instead of sending the value. */
  public boolean toRevalidate(Key key, int slot, int connection, Copy into) {
    CopyShard shard = shardOf(key.hashCode());
    if (!revalidates || slot == CopySlots.NONE || !isComparable(shard, slot, connection)) {
      return false;
    }
    shard.read(slot, into);
    return true;
  }

  /**
   * The value whose version a request {@linkplain Copy#offer offered} and a server has confirmed.
   * Null if it was large, and its copy has left since then.
   */
  public @Nullable Payload confirmed(Key key, Payload offered, Copy scratch) {
    if (!(offered instanceof StoredValue stored)) {
      return offered;
    }
    CopyShard shard = shardOf(key.hashCode());
    int slot = shard.find(key);
    if (slot == CopySlots.NONE) {
      return null;
    }
    shard.read(slot, scratch);
    boolean same = scratch.stored != null && scratch.stored.serial() == stored.serial();
    Bytes value = same ? shard.copyOut(stored) : null;
    dropIfLost();
    return value;
  }

  private void dropIfLost() {
    if (values.areLost()) {
      dropAll();
    }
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
  public boolean wantsLease(Key key, int slot) {
    return repays(
        key,
        slot,
        leaseAccount.isInDebt() ? READS_TO_REPAY_A_RECALL_ALONE : READS_TO_REPAY_A_RECALL);
  }

  /** The same for a crowded key, whose writes wait for the slowest recall of many (R11). */
  public boolean wantsLeaseInACrowd(Key key, int slot) {
    return repays(key, slot, READS_TO_REPAY_A_RECALL_ALONE);
  }

  private boolean repays(Key key, int slot, float readsNeeded) {
    if (!leases || slot == CopySlots.NONE) {
      return false;
    }
    CopyShard shard = shardOf(key.hashCode());
    float earlier = shard.cells().readsPerVersion(shard.slots().cell(slot));
    return Math.max(earlier, (shard.slots().reads(slot) - 1) / 2f) >= readsNeeded;
  }

  /** Makes it quicker to {@link #countMiss}. */
  public int touchCount(int keyHash) {
    return popularity.touch(keyHash);
  }

  /**
   * Counts a read of a key that has no copy.
   *
   * @return the key's earlier reads, for {@link #mayAdmit} and {@link #learn}
   */
  public float countMiss(int keyHash) {
    if (!keepsCopies) {
      return 0;
    }
    age();
    float earlierReads = popularity.countMiss(keyHash) / popularity.unit();
    recurringShare +=
        ((earlierReads >= RECURRING_READS ? 1 : 0) - recurringShare) / MISSES_PER_SHARE;
    return earlierReads;
  }

  /** The earlier reads to credit a key with, so that it gets in, if its owner offers a lease. */
  public float readsToGetIn() {
    return MAX_MIN_READS + 2 * bar;
  }

  /** False for most answers to keys with no copy, which then cost the table nothing. */
  public boolean mayAdmit(int valueHeader, float earlierReads) {
    int sizeBytes = CopyShard.sizeBytes(0, valueHeader);
    if (hasRoom(sizeBytes, earlierReads)) {
      return true;
    }
    boolean look = ++candidates % CANDIDATES_PER_LOOK == 0;
    if (look) {
      minReads *= MIN_READS_DECAY;
    }
    return earlierReads >= minReads
        && (look || worth(earlierReads - CHANCE_READS, sizeBytes) > MARGIN * bar);
  }

  /**
   * Takes in a server's answer, with the term of its lease if it came with one.
   *
   * @param earlierReads from {@link #countMiss}, or 0
   * @return whether the table keeps the answer, in which case it has filled in the copy
   */
  public boolean learn(
      Key key,
      long encodedVersion,
      Payload value,
      float earlierReads,
      long arrivedNanos,
      Source source,
      @Nullable LeaseTerm granted,
      Copy into) {
    if (!keepsCopies) {
      return false;
    }
    room.review();
    dropIfLost();
    trim();
    CopyShard shard = shardOf(key.hashCode());
    long version = Math.max(0, encodedVersion);
    int slot = shard.find(key);
    if (slot == CopySlots.NONE) {
      slot = admit(key, version, value, earlierReads * popularity.unit(), arrivedNanos);
    } else if (shard.cells().version(shard.slots().cell(slot)) == version
        && isComparable(shard, slot, source.connection())) {
      shard.slots().countRead(slot, popularity.unit());
    } else {
      age();
      slot = replace(slot, key, version, value, arrivedNanos);
    }
    if (slot == CopySlots.NONE) {
      return false;
    }
    shard.cells().confirm(shard.slots().cell(slot), source.opened());
    if (granted != null) {
      granted.markUsed();
      shard.lease(slot, key, granted, encodedVersion, arrivedNanos);
    }
    shard.read(slot, into);
    return true;
  }

  /** A key is judged by its earlier reads, since every candidate has just been read once. */
  private int admit(Key key, long version, Payload value, float earlier, long arrivedNanos) {
    int sizeBytes = CopyShard.sizeBytes(key.length(), Compression.header(value));
    if (!makeRoom(
        key,
        sizeBytes,
        earlier,
        worth(earlier - CHANCE_READS * popularity.unit(), sizeBytes) / MARGIN)) {
      return CopySlots.NONE;
    }
    // The mean starts just high enough for a new copy to be leased.
    return add(
        key, version, value, arrivedNanos, earlier + popularity.unit(), READS_TO_REPAY_A_RECALL);
  }

  private int replace(int slot, Key key, long version, Payload value, long arrivedNanos) {
    CopyShard shard = shardOf(key.hashCode());
    float readsPerVersion = shard.cells().readsPerVersion(shard.slots().cell(slot));
    readsPerVersion += (shard.slots().reads(slot) - readsPerVersion) / 4;
    float earlier = shard.slots().popularity(slot, popularity.unit());
    remove(shard, slot);
    int sizeBytes = CopyShard.sizeBytes(key.length(), Compression.header(value));
    if (!makeRoom(key, sizeBytes, earlier, worth(earlier, sizeBytes))) {
      popularity.remember(key.hashCode(), earlier);
      return CopySlots.NONE;
    }
    return add(key, version, value, arrivedNanos, earlier, readsPerVersion);
  }

  private void age() {
    float scale = popularity.age(size, (long) (size * room.scope()));
    for (int i = 0; scale != 1 && i < shards.length; i++) {
      shards[i].slots().rescale(scale);
    }
  }

  private long roomBytes() {
    return room.bytes() - popularity.sizeBytes() - slotsBytes;
  }

  /** Grows the room if it must, and if a key with these reads is worth that. */
  private boolean hasRoom(int sizeBytes, float earlierReads) {
    long shortBytes = usedBytes + sizeBytes - roomBytes();
    return shortBytes <= 0 || room.tryGrow(shortBytes, isWorthMoreRoom(earlierReads));
  }

  private boolean isWorthMoreRoom(float earlierReads) {
    return earlierReads
        >= RECURRING_READS + (recurringShare >= RECURRING_SHARE ? 0 : MAX_MIN_READS);
  }

  /**
   * The table is over its limit only just after the sketch or the slots grew, or the room shrank.
   */
  private void trim() {
    while (size > 0 && !hasRoom(0, Float.MAX_VALUE)) {
      CopyShard shard = victims.inAnyShard(popularity.unit());
      evict(shard, victims.slot(), popularity.unit());
    }
  }

  private boolean makeRoom(Key key, int sizeBytes, float earlier, float worth) {
    float unit = popularity.unit();
    CopyShard home = shardOf(key.hashCode());
    while (home.isFull() || !hasRoom(sizeBytes, earlier / unit)) {
      if (size == 0 || sizeBytes > roomBytes()) {
        return false;
      }
      CopyShard shard = home.isFull() ? victims.in(home, unit) : victims.inAnyShard(unit);
      float least = worth(shard.slots(), victims.slot(), unit);
      bar = least / unit;
      if (least >= worth) {
        return false;
      }
      evict(shard, victims.slot(), unit);
    }
    return home.hasPlaceFor(key.hashCode());
  }

  private void evict(CopyShard shard, int slot, float unit) {
    CopySlots slots = shard.slots();
    float sizeBytes = shard.sizeBytes(slot);
    float saved = slots.reads(slot) * (sizeBytes + Victims.REQUEST_COST_BYTES);
    float loss = Math.max(-MAX_GAIN, 1 - saved / (sizeBytes / 2 + ADMISSION_COST_BYTES));
    minReads = Math.max(0, Math.min(MAX_MIN_READS, minReads + MIN_READS_STEP * loss));
    popularity.remember(slots.hash(slot), slots.popularity(slot, unit));
    remove(shard, slot);
  }

  private int add(
      Key key, long version, Payload value, long sinceNanos, float reads, float readsPerVersion) {
    CopyShard shard = shardOf(key.hashCode());
    int slotsBefore = shard.slots().capacity();
    int slot = CopySlots.NONE;
    try {
      slot = shard.add(key, version, value, sinceNanos);
    } finally {
      boolean added = slot != CopySlots.NONE; // If not, the slots may have grown even so.
      account(shard, slotsBefore, added ? 1 : 0, added ? shard.sizeBytes(slot) : 0);
    }
    if (slot != CopySlots.NONE) {
      shard.slots().setCounts(slot, reads, popularity.unit(), 0);
      shard.cells().setReadsPerVersion(shard.slots().cell(slot), readsPerVersion);
    }
    return slot;
  }

  private void remove(CopyShard shard, int slot) {
    int slotsBefore = shard.slots().capacity();
    int sizeBytes = shard.sizeBytes(slot);
    try {
      shard.remove(slot); // Only the shrinking that follows the removal can fail.
    } finally {
      account(shard, slotsBefore, -1, -sizeBytes);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void account(CopyShard changed, int slotsBefore, int copies, int bytes) {
    victims.onSlotsShifted(changed);
    slotsBytes += (long) (changed.slots().capacity() - slotsBefore) * CopySlots.SLOT_BYTES;
    size += copies;
    usedBytes += bytes;
  }

  public long size() {
    return size;
  }

  public long usedBytes() {
    return usedBytes;
  }
}
