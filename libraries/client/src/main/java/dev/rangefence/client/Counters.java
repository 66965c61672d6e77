package dev.rangefence.client;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/** The running totals behind {@link ClientStats}. */
final class Counters {
  private final LongAdder local = new LongAdder();
  private final LoopCounter localOnLoop = new LoopCounter();
  final LoopCounter revalidated = new LoopCounter();
  final LoopCounter sentWhole = new LoopCounter();
  final LoopCounter throughBackup = new LoopCounter();
  final LoopCounter valueBytesReceived = new LoopCounter();
  final LongAdder localListings = new LongAdder();
  private final LoopCounter revalidatedListings = new LoopCounter();
  private final LoopCounter wholeListings = new LoopCounter();
  final LongAdder redirects = new LongAdder();
  final LongAdder relayedWrites = new LongAdder();
  final LongAdder recalls = new LongAdder();
  private final LongAdder queries = new LongAdder();
  private final LoopCounter queriesOnLoop = new LoopCounter();
  final LongAdder secondRounds = new LongAdder();
  final LongAdder reruns = new LongAdder();
  final SlowQueries slowQueries = new SlowQueries();

  void countQuery(int localKeys, boolean onLoop) {
    if (onLoop) {
      queriesOnLoop.add(1);
      localOnLoop.add(localKeys);
    } else {
      queries.increment();
      local.add(localKeys);
    }
  }

  /** On the loop. */
  void countLocalKey() {
    localOnLoop.add(1);
  }

  /** On the loop. */
  void countListing(boolean revalidated) {
    (revalidated ? revalidatedListings : wholeListings).add(1);
  }

  /** Adds up the lanes of a client. */
  static ClientStats toStats(List<Counters> lanes, CopyTable copies) {
    return new ClientStats(
        sum(lanes, lane -> lane.local.sum() + lane.localOnLoop.sum()),
        sum(lanes, lane -> lane.revalidated.sum()),
        sum(lanes, lane -> lane.sentWhole.sum()),
        sum(lanes, lane -> lane.throughBackup.sum()),
        sum(lanes, lane -> lane.valueBytesReceived.sum()),
        sum(lanes, lane -> lane.redirects.sum()),
        sum(lanes, lane -> lane.recalls.sum()),
        copies.size(),
        copies.usedBytes(),
        sum(lanes, lane -> lane.queries.sum() + lane.queriesOnLoop.sum()),
        sum(lanes, lane -> lane.secondRounds.sum()),
        sum(lanes, lane -> lane.reruns.sum()),
        SlowQueries.totals(lanes.stream().map(lane -> lane.slowQueries).toList()),
        sum(lanes, lane -> lane.relayedWrites.sum()),
        new ClientStats.Listings(
            sum(lanes, lane -> lane.localListings.sum()),
            sum(lanes, lane -> lane.revalidatedListings.sum()),
            sum(lanes, lane -> lane.wholeListings.sum())));
  }

  private static long sum(List<Counters> lanes, ToLongFunction<Counters> count) {
    return lanes.stream().mapToLong(count).sum();
  }

  /** Only the loop adds, so a key costs no locked instruction. Any thread reads. */
  static final class LoopCounter {
    private final AtomicLong total = new AtomicLong();

    void add(long amount) {
      total.setRelease(total.getPlain() + amount);
    }

    long sum() {
      return total.get();
    }
  }
}
