package dev.rangefence.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.bench.check.Ledger;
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
    Workload workload =
        Workload.named("contended")
            .orElseThrow()
            .scaled(100, 100, 0.99, 0.1, 0, Workload.Rush.USUAL);
    var generator =
        new Generator(
            MapSession::new,
            new SyntheticTraffic(workload, 1, 4, Share.ALL),
            Share.ALL,
            Clients.all(4),
            Ledger.newFile(),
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
  void theWorstSecondShowsWhatTheWholeStepHides() {
    Seconds seconds = new Seconds(250);
    Seconds.Batch batch = seconds.new Batch();
    Tally tally = new Tally();
    for (long millis = 0; millis < 60_000; millis++) {
      long tookNanos = millis / 100 == 314 ? 80_000_000 : 1_000_000;
      batch.add(millis * 1_000_000, tookNanos);
      tally.queries.record(tookNanos);
    }
    batch.flush();
    seconds.addTo(tally);

    assertThat(tally.queries.millisAt(99)).isBetween(0.99, 1.01);
    assertThat(tally.worstSecondMillis()).isBetween(79.0, 81.0);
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
