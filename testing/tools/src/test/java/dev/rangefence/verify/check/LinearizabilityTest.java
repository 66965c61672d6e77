package dev.rangefence.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.junit.jupiter.api.Test;

/** Compares the fast checker with a real register, and with a search of every order. */
class LinearizabilityTest {
  private record State(long value, long version, long highest) {}

  @Property(tries = 5000)
  void acceptsWhateverARealRegisterDid(@ForAll long seed) {
    Random random = new Random(seed);
    assertThat(Linearizability.check(run(random, 1 + random.nextInt(40), 0.3))).isEmpty();
  }

  @Property(tries = 20_000)
  void agreesWithExhaustiveSearchOnceOperationsAreShiftedInTime(@ForAll long seed) {
    Random random = new Random(seed);
    List<Operation> history = run(random, 8, 0);
    for (int shifts = 1 + random.nextInt(2); shifts > 0; shifts--) {
      int which = random.nextInt(history.size());
      Operation op = history.get(which);
      long by = random.nextLong(-50, 50);
      history.set(
          which,
          new Operation(
              op.client(),
              op.key(),
              op.kind(),
              op.condition(),
              op.value(),
              op.outcome(),
              op.version(),
              op.startNanos() + by,
              op.endNanos() + by));
    }
    boolean linearizable = search(history, new State(0, 0, 0));
    assertThat(Linearizability.check(history).isEmpty()).as("%s", history).isEqualTo(linearizable);
    Statistics.collect(linearizable);
    Statistics.coverage(coverage -> {
      coverage.check(true).percentage(share -> share > 10);
      coverage.check(false).percentage(share -> share > 10);
    });
  }

  @Test
  void findsOneStaleReadAmongTwoMillionOperationsOnOneKey() {
    List<Operation> history = run(new Random(1), 2_000_000, 0.01);
    assertThat(Linearizability.check(history)).isEmpty();

    Operation old =
        history.stream()
            .filter(op -> op.kind() == Kind.READ && op.version() > 0)
            .findFirst()
            .orElseThrow();
    Operation stale =
        new Operation(
            "slow",
            old.key(),
            Kind.READ,
            Operation.ALWAYS,
            old.value(),
            Outcome.OK,
            old.version(),
            10_000_000,
            10_000_001);
    history.add(stale);
    assertThat(Linearizability.check(history).orElseThrow().proof()).endsWith(stale);
  }

  /** Operation i takes effect at time 10 i, within an interval that overlaps its neighbours'. */
  private static List<Operation> run(Random random, int count, double doubt) {
    List<Operation> history = new ArrayList<>();
    State state = new State(0, 0, 0);
    long earlierVersion = 0;
    for (int i = 1; i <= count; i++) {
      Kind kind =
          List.of(Kind.READ, Kind.READ, Kind.PUT, Kind.PUT, Kind.DELETE).get(random.nextInt(5));
      long[] conditions = {-1, -1, -1, Operation.IF_PRESENT, 0, state.version, earlierVersion};
      long condition = kind == Kind.READ ? -1 : conditions[random.nextInt(conditions.length)];
      long value = kind == Kind.READ ? state.value : kind == Kind.PUT ? i : 0;
      long start = 10L * i - random.nextInt(25);
      long end = 10L * i + random.nextInt(25);
      boolean holds =
          condition == -1 || (condition == -2 ? state.version != 0 : condition == state.version);
      boolean unknown = kind != Kind.READ && random.nextDouble() < doubt;
      Outcome outcome = holds ? Outcome.OK : Outcome.CONFLICT;
      long version = kind != Kind.READ && holds ? i : state.version;
      if (kind != Kind.READ && holds && !(unknown && random.nextBoolean())) {
        earlierVersion = state.version;
        state = new State(value, kind == Kind.PUT ? i : 0, i);
      }
      history.add(
          unknown
              ? new Operation(
                  "c",
                  Story.KEY,
                  kind,
                  condition,
                  value,
                  Outcome.UNKNOWN,
                  0,
                  start - 30,
                  start - 29)
              : new Operation(
                  "c", Story.KEY, kind, condition, value, outcome, version, start, end));
    }
    return history;
  }

  private static boolean search(List<Operation> left, State state) {
    long firstEnd = left.stream().mapToLong(Operation::endNanos).min().orElse(0);
    for (Operation next : left) {
      boolean fits =
          next.isCommit()
              ? next.accepts(state.version) && next.version() > state.highest
              : next.version() == state.version;
      if (fits && next.startNanos() <= firstEnd) {
        List<Operation> rest = new ArrayList<>(left);
        rest.remove(next);
        long version = next.kind() == Kind.PUT ? next.version() : 0;
        if (search(
            rest, next.isCommit() ? new State(next.value(), version, next.version()) : state)) {
          return true;
        }
      }
    }
    return left.isEmpty();
  }
}
