package dev.rangefence.controller.state;

import dev.rangefence.store.history.CommitLevel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The levels with which the database's latest admissions ended. A restore loses its own account of
 * them, and a cache server that returns may ask for any (H10).
 */
public final class EndedAdmissions {
  private static final int KEPT = 32;

  private final Deque<CommitLevel> levels = new ArrayDeque<>();

  void add(CommitLevel last) {
    levels.removeIf(each -> each.ofLastAdmission().equals(last.ofLastAdmission()));
    if (levels.size() == KEPT) {
      levels.removeFirst();
    }
    levels.add(last);
  }

  /** The oldest comes first. */
  public List<CommitLevel> levels() {
    return List.copyOf(levels);
  }
}
