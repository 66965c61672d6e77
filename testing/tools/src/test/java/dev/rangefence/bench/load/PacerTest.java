package dev.rangefence.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.check.Ledger;
import dev.rangefence.bench.load.Step.Mode;
import dev.rangefence.bench.workload.Operation;
import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import dev.rangefence.bench.workload.Operation.Read;
import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.SyntheticTraffic;
import dev.rangefence.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system holds each operation until the test answers it. */
class PacerTest {
  private final FreshnessCheck check =
      new FreshnessCheck(
          new SyntheticTraffic(Workload.named("catalog").orElseThrow(), 1, 1, Share.ALL),
          Share.ALL,
          Ledger.newFile());

  PacerTest() throws IOException {}

  private final class HeldClient implements LoadClient {
    final Queue<Query> queries = new ArrayDeque<>();
    final Queue<Write> writes = new ArrayDeque<>();
    final Pacer pacer;

    HeldClient(List<Operation> operations, @Nullable LoadingWindow loading) {
      Step step = new Step("step", loading == null ? Mode.FULL : Mode.LOAD, 0, 1);
      pacer =
          new Pacer(
              this, check, operations.iterator(), _ -> false, step, 64, loading, new Seconds(0));
      pacer.start(System.nanoTime());
    }

    /** Commits the oldest write, and returns its value. */
    byte[] commit() {
      Write write = writes.remove();
      write.committed();
      return write.newValue();
    }

    @Override
    public void read(Query query) {
      queries.add(query);
    }

    @Override
    public void write(Write write) {
      writes.add(write);
    }

    @Override
    public void close() {}
  }

  private static Operation put(int key) {
    return new Change(0, Kind.PUT, key, 100);
  }

  private byte[] written(int key) {
    HeldClient writer = new HeldClient(List.of(put(key)), null);
    writer.pacer.turn();
    return writer.commit();
  }

  /** Both keys are rewritten while the query is open, so no answer is stale by itself. */
  @ParameterizedTest
  @CsvSource({"false,false,0", "true,false,0", "true,true,0", "false,true,1"})
  void aQueryThatSeesOnlyTheLaterOfTwoWritesIsTorn(
      boolean seesEarlier, boolean seesLater, int torn) {
    byte[] oldFirst = written(0);
    byte[] oldSecond = written(1);
    HeldClient reader = new HeldClient(List.of(new Read(0, new int[] {0, 1}, false)), null);
    reader.pacer.turn();
    byte[] newFirst = written(0);
    byte[] newSecond = written(1);

    Query query = reader.queries.remove();
    query.answer(0, seesEarlier ? newFirst : oldFirst);
    query.answer(1, seesLater ? newSecond : oldSecond);
    query.done();

    Tally tally = reader.pacer.tally();
    assertThat(tally.get(Count.TORN_QUERIES)).isEqualTo(torn);
    assertThat(tally.get(Count.STALE_READS) + tally.get(Count.WRONG_READS)).isZero();
  }

  @Test
  void noClientTakesMoreThanItsShareOfTheLoadingWrites() {
    LoadingWindow window = new LoadingWindow(8, 2);
    for (int quick = 0; quick < 8; quick++) {
      assertThat(window.tryOpen(0)).isTrue();
      window.settle(0);
    }
    List<Operation> puts = IntStream.range(0, 20).mapToObj(PacerTest::put).toList();
    HeldClient first = new HeldClient(puts, window);
    HeldClient second = new HeldClient(puts, window);

    first.pacer.turn();
    second.pacer.turn();

    assertThat(first.writes).hasSize(4);
    assertThat(second.writes).hasSize(4);
  }
}
