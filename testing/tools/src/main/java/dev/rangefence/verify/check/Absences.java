package dev.rangefence.verify.check;

import static java.util.Comparator.comparingLong;

import dev.rangefence.verify.history.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a place for each answer of "absent", which names no version.
 *
 * <p>The answer needs a span of a delete that can overlap it. If every answer takes the earliest
 * such span, answers that follow each other keep their order, so each can be placed by itself.
 *
 * <p>Failing that, a delete of unknown outcome must have landed in a gap: gap {@code i} lies
 * between span {@code i} and the next. Answers that have no gap in common need a delete each,
 * because no write may be applied twice.
 */
final class Absences {
  /** Some gap from {@code first} to {@code last} holds a delete that began by {@code byNanos}. */
  private record Need(int first, int last, long byNanos, Operation answer) {}

  private final List<VersionSpan> order;
  private final long[] doubtfulDeleteStarts;
  private final BitSet openGaps = new BitSet();
  private final List<Need> needs = new ArrayList<>();

  // By index in the order: a span begins after, ends after and ends before these moments.
  private final long[] beginsAfter;
  private final long[] endsAfter;
  private final long[] endsBefore;
  private final BitSet absent = new BitSet();

  /** The first and the last span in which, or just after which, a key may have been absent. */
  record Candidates(int first, int last) {}

  Absences(List<VersionSpan> order, List<Operation> doubtfulDeletes) {
    this.order = order;
    doubtfulDeleteStarts =
        doubtfulDeletes.stream().mapToLong(Operation::startNanos).sorted().toArray();
    int count = order.size();
    openGaps.set(0, count);
    beginsAfter = new long[count];
    endsAfter = new long[count];
    endsBefore = new long[count];
    long latest = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      VersionSpan span = order.get(i);
      beginsAfter[i] =
          span.writes.stream().mapToLong(Operation::startNanos).reduce(latest, Math::max);
      latest = span.lastToStart == null ? latest : Math.max(latest, span.lastToStart.startNanos());
      endsAfter[i] = latest;
      absent.set(i, span.mayBeAbsent());
    }
    Arrays.fill(endsBefore, Long.MAX_VALUE);
    for (int i = count - 2; i >= 0; i--) {
      Operation ended = order.get(i + 1).firstToEnd;
      endsBefore[i] =
          Math.min(endsBefore[i + 1], ended == null ? Long.MAX_VALUE : ended.endNanos());
    }
  }

  /** Where real time lets an answer of "absent" lie, or null if nowhere. */
  @Nullable Candidates candidatesFor(Operation answer) {
    int first = firstWhere(order.size(), i -> endsBefore[i] >= answer.startNanos());
    int last = firstWhere(order.size(), i -> beginsAfter[i] > answer.endNanos()) - 1;
    return candidatesAmong(first, last, answer);
  }

  /** The spans from {@code from} to {@code to}, less those at either end that had a value. */
  @Nullable Candidates candidatesAmong(int from, int to, Operation answer) {
    int first = from;
    int last = to;
    if (!deletesBegunBy(answer.endNanos(), 1)) {
      first = absent.nextSetBit(first);
      last = absent.previousSetBit(last);
    }
    return first >= 0 && first <= last ? new Candidates(first, last) : null;
  }

  /** Notes what the condition of {@code write}, of span {@code index}, says of the gap before. */
  void noteCondition(Operation write, int index) {
    VersionSpan span = order.get(index);
    if (write.condition() > 0) {
      openGaps.clear(index - 1);
    } else if (write.condition() == Operation.IF_ABSENT
        && !order.get(index - 1).mayBeAbsent()
        && span.writes.stream()
            .noneMatch(other -> other.kind() == Operation.Kind.DELETE && !other.equals(write))) {
      long byNanos = span.firstToEnd == null ? Long.MAX_VALUE : span.firstToEnd.endNanos();
      needs.add(new Need(index - 1, index - 1, byNanos, write));
    }
  }

  /** Requires that the spans themselves are in order. */
  @Nullable Violation check(List<Operation> answers) {
    int count = order.size();
    for (Operation answer : answers) {
      int first = firstWhere(count, i -> endsBefore[i] >= answer.startNanos());
      int span = absent.nextSetBit(first);
      if (span < 0 || beginsAfter[span] > answer.endNanos()) {
        int beyond = firstWhere(count, i -> endsAfter[i] > answer.endNanos());
        needs.add(new Need(first, beyond - 1, answer.endNanos(), answer));
      }
    }
    return checkNeeds();
  }

  private @Nullable Violation checkNeeds() {
    needs.sort(comparingLong(Need::last).thenComparingLong(Need::byNanos));
    List<Need> apart = new ArrayList<>();
    for (Need need : needs) {
      int gap = openGaps.nextSetBit(need.first);
      if (gap < 0 || gap > need.last || !deletesBegunBy(need.byNanos, 1)) {
        return violation("absent although it had a value", need);
      }
      if (apart.isEmpty() || need.first > apart.getLast().last) {
        apart.add(need);
      }
    }
    apart.sort(comparingLong(Need::byNanos));
    for (int i = 0; i < apart.size(); i++) {
      if (!deletesBegunBy(apart.get(i).byNanos, i + 1)) {
        return violation("absent more often than it was deleted", apart.get(i));
      }
    }
    return null;
  }

  private boolean deletesBegunBy(long nanos, int wanted) {
    return wanted <= doubtfulDeleteStarts.length && doubtfulDeleteStarts[wanted - 1] <= nanos;
  }

  private Violation violation(String what, Need need) {
    Operation before = order.get(need.first).firstToEnd;
    return before == null
        ? Violation.of(what, need.answer)
        : Violation.of(what, before, need.answer);
  }

  /** The first index of which {@code holds} is true, or {@code count}. It stays true from there. */
  static int firstWhere(int count, IntPredicate holds) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holds.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
