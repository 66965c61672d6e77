package dev.rangefence.cache.leases;

import dev.rangefence.cache.leases.LeaseRows.Grant;
import dev.rangefence.cache.memory.Slices;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The holders of each leased key. It is apart from the entries, so that holders outlive eviction
 * (R3). Any thread.
 *
 * <p>A grant is made on the holder's loop, and a write on the key's. They meet here, in one atomic
 * update each: the grant {@linkplain ReadLeaseHolder#register registers} and only then checks that
 * its value is current; the write {@linkplain #block blocks} and only then recalls. So a grant is
 * either refused, or seen by the write, or made from that write's result. A release meets grants in
 * the same way, through the tenure's phase. A holder stays listed until its recall has completed.
 *
 * <p>A key is known here only by its <em>id</em>: the upper half of its position above its hash.
 * Keys that share one are blocked and recalled together, which is never wrong.
 */
public final class ReadLeases {
  /** A row in tables that are about 40% full, and a place in its holder's queue. */
  public static final int HEAP_BYTES_PER_LEASE = 64;

  /** One in so many holders may be barred at a time, and two in any case. */
  private static final int HOLDERS_PER_BAR = 8;

  /** Recalling a crowd at once would stall its owner. */
  private static final long GRADUAL_NANOS = 1_000_000_000;

  private final AtomicReferenceArray<@Nullable LeaseRows> bySlice =
      new AtomicReferenceArray<>(Slices.COUNT);
  private final long limitBytes;
  private final AtomicInteger activeHolders = new AtomicInteger();
  private final AtomicInteger holdersMade = new AtomicInteger();
  private final AtomicInteger repeaters = new AtomicInteger();
  private final LongAdder count = new LongAdder();
  private final SoughtKeys sought = new SoughtKeys();
  private final Crowds crowds = new Crowds(this);
  private final Warranties warranties;
  private final List<Long> barEndsNanos = new ArrayList<>();

  /**
   * @param limitBytes how much heap the leases may take, in equal shares for their holders
   */
  public ReadLeases(long limitBytes, Loop loop) {
    this.limitBytes = limitBytes;
    this.warranties = new Warranties(loop);
  }

  /** Whatever waits for a recall here also outwaits these. */
  public Warranties warranties() {
    return warranties;
  }

  public SoughtKeys sought() {
    return sought;
  }

  public Crowds crowds() {
    return crowds;
  }

  /** Every lease that has been given so far ends within this time, unless it is extended. */
  public long longestTermNanos() {
    return repeaters.get() > 0 ? ReadLeaseHolder.REPEATERS_TERM_NANOS : ReadLeaseHolder.TERM_NANOS;
  }

  /**
   * Forbids new leases on {@code key} until {@link #unblock}, and recalls those that it has (R2).
   */
  public CompletableFuture<Void> block(Key key) {
    long id = idOf(key);
    List<ReadLeaseHolder> holders = rowsOf(id).block(id);
    CompletableFuture<?>[] recalls = new CompletableFuture<?>[holders.size() + 1];
    recalls[holders.size()] = warranties.block(key.hashCode());
    for (int i = 0; i < holders.size(); i++) {
      recalls[i] = holders.get(i).recall(id);
    }
    return CompletableFuture.allOf(recalls);
  }

  public void unblock(Key key) {
    long id = idOf(key);
    rowsOf(id).unblock(id);
    warranties.unblock(key.hashCode());
  }

  /** Recalls the leases on {@code key}, which nobody waits for. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void recallKey(Key key) {
    block(key);
    unblock(key);
  }

  /** Recalls the key from the holders on {@code loop}, whose repeater has sublet it (R10). */
  public CompletableFuture<Void> recallOn(Loop loop, Key key) {
    long id = idOf(key);
    return CompletableFuture.allOf(
        rowsOf(id).holdersOf(id).stream()
            .filter(holder -> holder.loop().equals(loop))
            .map(holder -> holder.recall(id))
            .toArray(CompletableFuture<?>[]::new));
  }

  void recallClientsGradually(long position, int hash) {
    long id = idAt(position, hash);
    rowsOf(id).holdersOf(id).stream()
        .filter(holder -> !holder.isRepeater())
        .forEach(holder -> holder.recallWithin(GRADUAL_NANOS, id));
  }

  int countHolders(long position, int hash) {
    long id = idAt(position, hash);
    return rowsOf(id).holdersOf(id).size();
  }

  /**
   * Recalls every lease whose id may be of a key in {@code interval}, where grants must already
   * have stopped (L6).
   */
  public CompletableFuture<Void> recall(Interval interval) {
    Map<ReadLeaseHolder, LongQueue> idsByHolder = new LinkedHashMap<>();
    for (int slice = Slices.of(interval.first()); slice <= Slices.of(interval.last()); slice++) {
      LeaseRows rows = bySlice.get(slice);
      if (rows != null) {
        rows.forEach((holder, id) -> {
          if (mayLieIn(id, interval)) {
            idsByHolder.computeIfAbsent(holder, _ -> new LongQueue()).add(id);
          }
        });
      }
    }
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    idsByHolder.forEach((holder, ids) -> ends.add(holder.recall(ids.take(ids.size()))));
    ends.add(warranties.outwaitAll());
    return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
  }

  private static boolean mayLieIn(long id, Interval interval) {
    return id >= idAt(interval.first(), 0) && id <= idAt(interval.last(), -1);
  }

  /**
   * A tenure may end with no release, while its read leases still run. Nobody waits for this
   * recall, as the next owner outwaits them, but without it this server's next lease would extend
   * them (R4).
   */
  public void tenureEnded(Interval interval) {
    recall(interval);
  }

  /** The number of pairs of key and holder. */
  public long count() {
    return count.sum();
  }

  /** Lists {@code holder}, unless a write forbids it. */
  Grant add(long id, ReadLeaseHolder holder) {
    Grant grant = rowsOf(id).add(id, holder);
    if (grant == Grant.FIRST) {
      count.increment();
    }
    return grant;
  }

  boolean isHeld(long id, ReadLeaseHolder holder) {
    return rowsOf(id).isHeld(id, holder);
  }

  void markRecalled(long id, ReadLeaseHolder holder, long number) {
    rowsOf(id).markRecalled(id, holder, number);
  }

  void removeRecalled(long id, ReadLeaseHolder holder, long number) {
    if (rowsOf(id).removeRecalled(id, holder, number)) {
      count.decrement();
    }
  }

  /** Counts a holder that has begun (+1) or ceased (-1) to have leases. */
  void countHolder(int change) {
    activeHolders.addAndGet(change);
  }

  /** Counts a repeater that has come (+1), or whose leases have run out for good (-1). */
  void countRepeater(int change) {
    repeaters.addAndGet(change);
  }

  int nextNumber() {
    return holdersMade.incrementAndGet();
  }

  /**
   * Says whether one more slow holder may go without leases. When many are slow, so is this server,
   * and taking their leases would only add to its load.
   */
  synchronized boolean tryBar(long nowNanos, long untilNanos) {
    barEndsNanos.removeIf(endNanos -> endNanos - nowNanos <= 0);
    return barEndsNanos.size() < Math.max(2, activeHolders.get() / HOLDERS_PER_BAR)
        && barEndsNanos.add(untilNanos);
  }

  /** How many leases each holder may have. */
  long share() {
    return limitBytes / HEAP_BYTES_PER_LEASE / Math.max(1, activeHolders.get());
  }

  static long idOf(Key key) {
    return idAt(key.position(), key.hashCode());
  }

  static long idAt(long position, int hash) {
    return (position & (-1L << Integer.SIZE)) | Integer.toUnsignedLong(hash);
  }

  static int hashOf(long id) {
    return (int) id;
  }

  private LeaseRows rowsOf(long id) {
    int slice = Slices.of(id);
    LeaseRows rows = bySlice.get(slice);
    while (rows == null) {
      bySlice.compareAndSet(slice, null, new LeaseRows());
      rows = bySlice.get(slice);
    }
    return rows;
  }
}
