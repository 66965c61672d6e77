package dev.rangefence.controller.state;

import dev.rangefence.store.history.CommitMark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The marks with which the database's latest admissions ended. A restore loses its own account of
 * them, and a cache server that returns may ask for any (H10).
 */
public final class EndedAdmissions {
  private static final int KEPT = 32;

  private final Deque<CommitMark> marks = new ArrayDeque<>();

  void add(CommitMark last) {
    marks.removeIf(each -> each.ofLastAdmission().equals(last.ofLastAdmission()));
    if (marks.size() == KEPT) {
      marks.removeFirst();
    }
    marks.add(last);
  }

  /** The oldest comes first. */
  public List<CommitMark> marks() {
    return List.copyOf(marks);
  }
}
