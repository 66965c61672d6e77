package dev.rangefence.verify.check;

import dev.rangefence.verify.check.Absences.Candidates;
import dev.rangefence.verify.history.Operation;

/**
 * An answer of "absent" in a {@link DependencyGraph}. It follows the first delete that it may
 * belong to, and precedes the put after the last. What the graph learns from other keys can rule
 * out more.
 */
final class PlacedAbsence {
  private final DependencyGraph graph;
  private final Operation answer;
  private final Absences absences;
  private final int firstMoment;
  private final int node;
  private Candidates candidates;

  /** Span {@code i} of the key lasts from moment {@code firstMoment + 2 i + 1} to the next. */
  PlacedAbsence(
      DependencyGraph graph,
      Operation answer,
      Absences absences,
      int firstMoment,
      Candidates candidates) {
    this.graph = graph;
    this.answer = answer;
    this.absences = absences;
    this.firstMoment = firstMoment;
    this.node = graph.addTransaction(answer);
    this.candidates = candidates;
    place();
  }

  boolean isAmbiguous() {
    return candidates.first() < candidates.last();
  }

  /** Drops the spans that were over before the answer or began after it, and says if any were. */
  boolean narrow() {
    int from = candidates.first();
    int count = candidates.last() - from + 1;
    int first = from + Absences.firstWhere(count, i -> graph.mayPrecede(node, end(from + i)));
    int beyond = from + Absences.firstWhere(count, i -> !graph.mayPrecede(begin(from + i), node));
    Candidates left = absences.candidatesAmong(first, beyond - 1, answer);
    // If none is left, any one of them will make the graph show the violation.
    Candidates narrowed = left == null ? new Candidates(from, from) : left;
    if (narrowed.equals(candidates)) {
      return false;
    }
    candidates = narrowed;
    place();
    return true;
  }

  private void place() {
    graph.place(node, answer, begin(candidates.first()), end(candidates.last()));
  }

  private int begin(int span) {
    return firstMoment + 2 * span + 1;
  }

  private int end(int span) {
    return begin(span) + 1;
  }
}
