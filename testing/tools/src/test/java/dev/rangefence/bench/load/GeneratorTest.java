package dev.rangefence.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.bench.load.Step.Mode;
import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.SyntheticTraffic;
import dev.rangefence.bench.workload.Workload;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class GeneratorTest {
  private static final Step STEP = new Step("step", Mode.FULL, 2000, 0.5);

  private final Map<Integer, byte[]> values = new ConcurrentHashMap<>();
  private volatile int callers;
  private volatile CountDownLatch together = new CountDownLatch(0);
  private volatile boolean losesWrites;
  private volatile long stallUntilNanos = System.nanoTime();

  private final class MapSession implements LoadClient {
    @Override
    public void drive(Pacer pacer) {
      if (callers == 0) {
        LoadClient.super.drive(pacer);
      } else {
        PreciseSleep.drive(pacer, callers);
      }
    }

    @Override
    public void read(Query query) {
      together.countDown();
      while (together.getCount() > 0) {
        LockSupport.parkNanos(1_000_000);
      }
      while (stallUntilNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(1_000_000);
      }
      for (int index = 0; index < query.size(); index++) {
        query.answer(index, values.get(query.key(index)));
      }
      query.done();
    }

    @Override
    public void write(Write write) {
      if (!losesWrites) {
        values.compute(write.key(), (_, _) -> write.deletes() ? null : write.newValue());
      }
      write.committed();
    }

    @Override
    public void close() {}
  }

  private Generator loadedGenerator() throws Exception {
    Workload workload = Workload.named("contended").orElseThrow().scaled(100, 100, 0.99, 0.1, 0);
    var generator =
        new Generator(
            MapSession::new,
            new SyntheticTraffic(workload, 1, 4, Share.ALL),
            Share.ALL,
            4,
            _ -> {});
    generator.run(new Step("load", Mode.LOAD, 0, 60));
    return generator;
  }

  @Test
  void aSystemIsCaughtOnceItStartsToLoseWrites() throws Exception {
    try (Generator generator = loadedGenerator()) {
      Tally honest = generator.run(STEP).tally();
      losesWrites = true;
      Tally losing = generator.run(STEP).tally();

      assertThat(honest.get(Count.READS)).isPositive();
      assertThat(honest.get(Count.STALE_READS) + honest.errors()).isZero();
      assertThat(losing.get(Count.STALE_READS)).isPositive();
    }
  }

  @Test
  void queriesDoNotQueueBehindBlockedCallersWhileOthersAreFree() throws Exception {
    try (Generator generator = loadedGenerator()) {
      callers = 3;
      together = new CountDownLatch(4 * callers); // No read ends until every caller is in one.

      Tally pooled = generator.run(STEP).tally();

      assertThat(together.getCount()).isZero();
      assertThat(pooled.get(Count.READS)).isPositive();
      assertThat(pooled.get(Count.STALE_READS) + pooled.get(Count.WRONG_READS)).isZero();
    }
  }

  @Test
  void aStallIsChargedToEveryQueryThatWasDueDuringIt() throws Exception {
    try (Generator generator = loadedGenerator()) {
      stallUntilNanos = System.nanoTime() + 2_000_000_000L;

      Measurement stalled = generator.run(STEP);

      // Timed from sending, only one query of each client would be slow.
      assertThat(stalled.tally().queries.millisAt(50)).isGreaterThan(100);
      assertThat(stalled.sustained()).isFalse();
    }
  }
}
