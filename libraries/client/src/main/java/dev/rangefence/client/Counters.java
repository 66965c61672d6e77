package dev.rangefence.client;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The running totals behind {@link ClientStats}. */
final class Counters {
  private final LongAdder local = new LongAdder();
  private final LoopCounter localOnLoop = new LoopCounter();
  final LoopCounter revalidated = new LoopCounter();
  final LoopCounter sentWhole = new LoopCounter();
  final LoopCounter throughBackup = new LoopCounter();
  final LoopCounter valueBytesReceived = new LoopCounter();
  final LongAdder redirects = new LongAdder();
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

  ClientStats toStats(CopyTable copies) {
    return new ClientStats(
        local.sum() + localOnLoop.sum(),
        revalidated.sum(),
        sentWhole.sum(),
        throughBackup.sum(),
        valueBytesReceived.sum(),
        redirects.sum(),
        recalls.sum(),
        copies.size(),
        copies.usedBytes(),
        queries.sum() + queriesOnLoop.sum(),
        secondRounds.sum(),
        reruns.sum(),
        slowQueries.totals());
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
