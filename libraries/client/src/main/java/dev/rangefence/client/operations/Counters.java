package dev.rangefence.client.operations;

import dev.rangefence.client.ClientStats;
import dev.rangefence.client.copies.CopyTable;
import dev.rangefence.client.reads.SlowQueries;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The running totals behind {@link ClientStats}. */
public final class Counters {
  private final LongAdder local = new LongAdder();
  private final LoopCounter localOnLoop = new LoopCounter();
  public final LoopCounter revalidated = new LoopCounter();
  public final LoopCounter sentWhole = new LoopCounter();
  public final LoopCounter throughBackup = new LoopCounter();
  public final LoopCounter valueBytesReceived = new LoopCounter();
  public final LongAdder redirects = new LongAdder();
  public final LongAdder recalls = new LongAdder();
  private final LongAdder queries = new LongAdder();
  private final LoopCounter queriesOnLoop = new LoopCounter();
  public final LongAdder secondRounds = new LongAdder();
  public final LongAdder reruns = new LongAdder();
  public final SlowQueries slowQueries = new SlowQueries();

  public void countQuery(int localKeys, boolean onLoop) {
    if (onLoop) {
      queriesOnLoop.add(1);
      localOnLoop.add(localKeys);
    } else {
      queries.increment();
      local.add(localKeys);
    }
  }

  public ClientStats toStats(CopyTable copies) {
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
  public static final class LoopCounter {
    private final AtomicLong total = new AtomicLong();

    public void add(long amount) {
      total.setRelease(total.getPlain() + amount);
    }

    long sum() {
      return total.get();
    }
  }
}
