package dev.rangefence.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.junit.jupiter.api.Test;

/** Plants torn reads and batches that each key by itself hides, and compares with a search. */
class NothingTornTest {
  private static final Key MEMBER = Key.of("{t}member");
  private static final Key SECRET = Key.of("{t}secret");
  private static final List<Key> KEYS = List.of(MEMBER, SECRET, Key.of("{t}other"));

  private record Part(Key key, Kind kind, long condition, long version) {}

  private final List<List<Operation>> history = new ArrayList<>();

  @Test
  void aReadMayNotSeeTheLaterOfTwoWritesWithoutTheEarlier() {
    add(0, 1, put(MEMBER, 1));
    add(10, 11, delete(MEMBER, 2));
    add(12, 13, put(SECRET, 3));
    add(5, 20, read(MEMBER, 1), read(SECRET, 3));

    assertOnlyTorn();
    assertThat(violations().getFirst().proof())
        .extracting(Operation::kind)
        .containsExactly(Kind.PUT, Kind.READ, Kind.READ, Kind.DELETE);
  }

  @Test
  void twoReadsMayNotSeeTwoOverlappingWritesInOppositeOrders() {
    add(0, 20, put(MEMBER, 1));
    add(0, 20, put(SECRET, 2));
    add(0, 20, read(MEMBER, 1), read(SECRET, 0));
    assertThat(violations()).isEmpty();

    add(0, 20, read(MEMBER, 0), read(SECRET, 2));
    assertOnlyTorn();
  }

  @Test
  void aListingMayNotShowBothNamesOfARename() {
    add(0, 1, put(MEMBER, 1));
    add(10, 20, delete(MEMBER, 2), put(SECRET, 2));
    add(
        10,
        20,
        new Part(MEMBER, Kind.CHECK, Operation.ALWAYS, 1),
        new Part(SECRET, Kind.CHECK, Operation.ALWAYS, 2));
    assertOnlyTorn();
  }

  @Test
  void aBatchMayNotShowHalfEvenToReadsOfOneKey() {
    add(0, 20, put(MEMBER, 1), put(SECRET, 1));
    add(2, 3, read(MEMBER, 1));
    add(4, 5, read(SECRET, 0));
    assertOnlyTorn();
  }

  @Test
  void twoBatchesMayNotBothPassACheckThatTheOtherBreaks() {
    add(0, 20, new Part(MEMBER, Kind.CHECK, Operation.IF_ABSENT, 0), put(SECRET, 1));
    add(0, 20, new Part(SECRET, Kind.CHECK, Operation.IF_ABSENT, 0), put(MEMBER, 2));
    assertOnlyTorn();
  }

  @Test
  void aBatchOfUnknownOutcomeIsWholeOnceAnyOfItIsSeen() {
    add(0, 1, put(MEMBER, 1));
    history.add(
        transaction(
            history.size() + 1,
            10,
            11,
            Outcome.UNKNOWN,
            List.of(delete(MEMBER, 2), put(SECRET, 2))));
    add(50, 51, read(MEMBER, 1));
    assertThat(violations()).isEmpty();

    add(30, 31, read(SECRET, 2));
    assertOnlyTorn();
  }

  @Property(tries = 5000)
  void acceptsWhateverASerialStoreDid(@ForAll long seed) {
    Random random = new Random(seed);
    assertThat(check(run(random, 1 + random.nextInt(40), true, 0.3))).isEmpty();
  }

  /** With deletes it may accept more, but never less. */
  @Property(tries = 20_000)
  void agreesWithExhaustiveSearchOnceAReadIsMixedUp(@ForAll long seed, @ForAll boolean deletes) {
    Random random = new Random(seed);
    List<List<Operation>> transactions = run(random, 7, deletes, 0);
    List<Part> mixed = new ArrayList<>();
    for (Key key : KEYS) {
      List<Part> choices = new ArrayList<>(List.of(read(key, 0)));
      transactions.stream()
          .flatMap(List::stream)
          .filter(part -> part.key().equals(key) && part.kind() == Kind.PUT)
          .forEach(put -> choices.add(read(key, put.version())));
      mixed.add(choices.get(random.nextInt(choices.size())));
    }
    transactions.add(
        transaction(99, random.nextInt(30), 50 + random.nextInt(30), Outcome.OK, mixed));

    boolean serializable = search(transactions, Map.of());
    boolean accepted =
        check(transactions).isEmpty() && new NothingStale().check(flat(transactions)).ok();
    if (serializable || !deletes) {
      assertThat(accepted).as("%s", transactions).isEqualTo(serializable);
    }
    Statistics.collect(serializable ? "serializable" : accepted ? "missed" : "caught");
    Statistics.coverage(coverage -> {
      coverage.check("serializable").percentage(share -> share > 10);
      coverage.check("caught").percentage(share -> share > 10);
      coverage.check("missed").percentage(share -> share < 1);
    });
  }

  @Test
  void findsOneTornReadAmongAMillionOperations() {
    history.addAll(run(new Random(1), 500_000, true, 0.01));
    assertThat(violations()).isEmpty();

    long later = 10_000_000;
    add(later, later + 1, put(MEMBER, later));
    add(later + 2, later + 9, put(MEMBER, later + 1), put(SECRET, later + 1));
    add(later + 2, later + 9, read(MEMBER, later), read(SECRET, later + 1));
    assertOnlyTorn();
  }

  private void assertOnlyTorn() {
    assertThat(new NothingStale().check(flat(history)).violations()).isEmpty();
    assertThat(violations()).hasSize(1);
  }

  private List<Violation> violations() {
    return check(history);
  }

  private static List<Violation> check(List<List<Operation>> transactions) {
    return new NothingTorn().check(flat(transactions)).violations();
  }

  private static History flat(List<List<Operation>> transactions) {
    return new History(transactions.stream().flatMap(List::stream).toList(), List.of());
  }

  private void add(long start, long end, Part... parts) {
    history.add(transaction(history.size() + 1, start, end, Outcome.OK, List.of(parts)));
  }

  private static Part put(Key key, long version) {
    return new Part(key, Kind.PUT, Operation.ALWAYS, version);
  }

  private static Part delete(Key key, long version) {
    return new Part(key, Kind.DELETE, Operation.ALWAYS, version);
  }

  private static Part read(Key key, long version) {
    return new Part(key, Kind.READ, Operation.ALWAYS, version);
  }

  private static List<Operation> transaction(
      long id, long start, long end, Outcome outcome, List<Part> parts) {
    return parts.stream()
        .map(part -> {
          boolean hasValue = part.kind == Kind.PUT || (part.kind == Kind.READ && part.version > 0);
          long value = hasValue ? (1L << 40) + 4 * part.version + KEYS.indexOf(part.key) : 0;
          long version = outcome == Outcome.OK ? part.version : 0;
          return new Operation(
              "c",
              part.key,
              part.kind,
              part.condition,
              value,
              outcome,
              version,
              start,
              end,
              parts.size() > 1 ? id : Operation.ALONE);
        })
        .toList();
  }

  /** Transaction i takes effect at time 10 i, within an interval that overlaps its neighbours'. */
  private static List<List<Operation>> run(
      Random random, int count, boolean deletes, double doubt) {
    List<List<Operation>> transactions = new ArrayList<>();
    Map<Key, Long> state = new HashMap<>();
    for (int i = 1; i <= count; i++) {
      List<Key> keys = new ArrayList<>(KEYS);
      Collections.shuffle(keys, random);
      boolean writes = random.nextBoolean();
      boolean unknown = writes && random.nextDouble() < doubt;
      List<Part> parts = new ArrayList<>();
      for (Key key : keys.subList(0, 1 + random.nextInt(keys.size()))) {
        long current = state.getOrDefault(key, 0L);
        int draw = random.nextInt(4);
        if (!writes) {
          parts.add(read(key, current));
        } else if (draw == 0) {
          parts.add(new Part(key, Kind.CHECK, current, current));
        } else {
          parts.add(deletes && draw == 1 ? delete(key, i) : put(key, i));
        }
      }
      long start = 10L * i - random.nextInt(40);
      long end = 10L * i + random.nextInt(40);
      if (!unknown || random.nextBoolean()) {
        apply(transaction(i, start, end, Outcome.OK, parts), state);
      }
      transactions.add(
          unknown
              ? transaction(i, start - 30, start - 29, Outcome.UNKNOWN, parts)
              : transaction(i, start, end, Outcome.OK, parts));
    }
    return transactions;
  }

  private static void apply(List<Operation> transaction, Map<Key, Long> state) {
    transaction.stream()
        .filter(Operation::isWrite)
        .forEach(write -> state.put(write.key(), write.kind() == Kind.PUT ? write.version() : 0));
  }

  /** Tries every order in which each key's versions rise. */
  private static boolean search(List<List<Operation>> left, Map<Key, Long> state) {
    List<Operation> all = left.stream().flatMap(List::stream).toList();
    long firstEnd = all.stream().mapToLong(Operation::endNanos).min().orElse(0);
    for (List<Operation> next : left) {
      if (next.getFirst().startNanos() <= firstEnd
          && next.stream().allMatch(part -> fits(part, all, state))) {
        List<List<Operation>> rest = new ArrayList<>(left);
        rest.remove(next);
        Map<Key, Long> after = new HashMap<>(state);
        apply(next, after);
        if (search(rest, after)) {
          return true;
        }
      }
    }
    return left.isEmpty();
  }

  private static boolean fits(Operation part, List<Operation> left, Map<Key, Long> state) {
    return part.isWrite()
        ? left.stream()
            .noneMatch(other ->
                other.isWrite()
                    && other.key().equals(part.key())
                    && other.version() < part.version())
        : part.version() == state.getOrDefault(part.key(), 0L);
  }
}
