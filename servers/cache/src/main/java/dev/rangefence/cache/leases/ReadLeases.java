package dev.rangefence.cache.leases;

import dev.rangefence.cache.memory.Slices;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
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
 */
public final class ReadLeases {
  /** What a key has: its holders, and how many writers forbid new ones. */
  private record Row(List<ReadLeaseHolder> holders, int blocks) {
    static final Row EMPTY = new Row(List.of(), 0);
  }

  private final AtomicReferenceArray<@Nullable Map<Key, Row>> bySlice =
      new AtomicReferenceArray<>(Slices.COUNT);
  private final long limitBytes;
  private final AtomicInteger activeHolders = new AtomicInteger();
  private final LongAdder count = new LongAdder();

  /**
   * @param limitBytes how much heap the leases may take, in equal shares for their holders
   */
  public ReadLeases(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Forbids new leases on {@code key} until {@link #unblock}, and recalls those that it has (R2).
   */
  public CompletableFuture<Void> block(Key key) {
    List<ReadLeaseHolder> holders =
        update(key, row -> new Row(row.holders(), row.blocks() + 1)).holders();
    return CompletableFuture.allOf(
        holders.stream()
            .map(holder -> holder.recall(List.of(key)))
            .toArray(CompletableFuture[]::new));
  }

  public void unblock(Key key) {
    update(key, row -> new Row(row.holders(), row.blocks() - 1));
  }

  /** Recalls every lease in {@code interval}, where grants must already have stopped (L6). */
  public CompletableFuture<Void> recall(Interval interval) {
    Map<ReadLeaseHolder, List<Key>> keysByHolder = new LinkedHashMap<>();
    for (int slice = Slices.of(interval.first()); slice <= Slices.of(interval.last()); slice++) {
      Map<Key, Row> rows = bySlice.get(slice);
      if (rows != null) {
        rows.forEach((key, row) -> {
          if (interval.contains(key.position())) {
            row.holders()
                .forEach(holder ->
                    keysByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(key));
          }
        });
      }
    }
    return CompletableFuture.allOf(
        keysByHolder.entrySet().stream()
            .map(each -> each.getKey().recall(each.getValue()))
            .toArray(CompletableFuture[]::new));
  }

  /** The number of pairs of key and holder. */
  public long count() {
    return count.sum();
  }

  /** Lists {@code holder}, and returns true, unless a write forbids it. */
  boolean add(Key key, ReadLeaseHolder holder) {
    Row after =
        update(
            key,
            row -> {
              if (row.blocks() > 0 || row.holders().contains(holder)) {
                return row;
              }
              List<ReadLeaseHolder> holders = new ArrayList<>(row.holders());
              holders.add(holder);
              count.increment();
              return new Row(List.copyOf(holders), 0);
            });
    return after.blocks() == 0;
  }

  void remove(Key key, ReadLeaseHolder holder) {
    update(
        key,
        row -> {
          List<ReadLeaseHolder> holders = new ArrayList<>(row.holders());
          if (holders.remove(holder)) {
            count.decrement();
          }
          return new Row(List.copyOf(holders), row.blocks());
        });
  }

  /** Counts a holder that has begun (+1) or ceased (-1) to have leases. */
  void countHolder(int change) {
    activeHolders.addAndGet(change);
  }

  long shareBytes() {
    return limitBytes / Math.max(1, activeHolders.get());
  }

  private Row update(Key key, UnaryOperator<Row> change) {
    int slice = Slices.of(key.position());
    Map<Key, Row> rows = bySlice.get(slice);
    while (rows == null) {
      bySlice.compareAndSet(slice, null, new ConcurrentHashMap<>());
      rows = bySlice.get(slice);
    }
    Row after =
        rows.compute(
            key,
            (_, row) -> {
              Row changed = change.apply(row == null ? Row.EMPTY : row);
              return changed.equals(Row.EMPTY) ? null : changed;
            });
    return after == null ? Row.EMPTY : after;
  }
}
