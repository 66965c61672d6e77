package dev.rangefence.verify.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OperationLogTest {
  private final OperationLog log = new OperationLog(10, Runnable::run);
  private final List<Operation> expected = new ArrayList<>();
  private final Random random = new Random(1);

  private Operation next(Outcome outcome, long latency) {
    long start = (long) expected.size() - random.nextInt(30);
    Key key = Key.of("k" + random.nextInt(9));
    expected.add(
        new Operation("a", key, Kind.PUT, -1, start, outcome, 7, start, start + latency, 3));
    return expected.getLast();
  }

  private void addFinished(int count) {
    for (int i = 0; i < count; i++) {
      log.add(List.of(next(Outcome.OK, 5), next(Outcome.UNKNOWN, 5), next(Outcome.REFUSED, 0)));
    }
  }

  @Test
  void aLongRunIsKeptWholeAndInOrderWithFewPagesOnTheHeap() {
    addFinished(2000);

    assertThat(log.pagesOnHeap()).isEqualTo(16);
    assertThat(log.view().since(Long.MIN_VALUE)).containsExactlyElementsOf(expected);
    assertThat(log.view().since(3333))
        .containsExactlyElementsOf(
            expected.stream().filter(it -> it.startNanos() >= 3333).toList());
  }

  @Test
  void aBatchThatStaysOpenForLongStillGetsItsOutcome() {
    addFinished(3);
    List<Operation> open = List.of(next(Outcome.UNKNOWN, 0), next(Outcome.UNKNOWN, 0));
    int place = log.add(open);
    addFinished(1000);
    assertThat(log.pagesOnHeap()).as("it lies on two pages").isEqualTo(18);
    OperationLog.View before = log.view();
    List<Operation> asItWas = List.copyOf(expected);

    List<Operation> ended = open.stream().map(it -> it.committed(8, 9000)).toList();
    log.replace(place, ended);
    expected.set(place, ended.get(0));
    expected.set(place + 1, ended.get(1));
    addFinished(10);

    assertThat(log.pagesOnHeap()).isEqualTo(16);
    assertThat(log.view().since(Long.MIN_VALUE)).containsExactlyElementsOf(expected);
    assertThat(before.since(Long.MIN_VALUE))
        .hasSize(before.size())
        .containsExactlyElementsOf(asItWas);
  }
}
