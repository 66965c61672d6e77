package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPoint;
import java.util.ArrayList;
import java.util.List;

/**
 * The terms that a log has passed through, those inside its snapshot too. Every bid leaps to a
 * random term, so two histories that go on from copies of one log have no later term in common.
 *
 * @param eras in order. The first begins at entry 1, or where a snapshot without an ancestry ends.
 */
public record Ancestry(List<Era> eras) {
  public static final Ancestry NONE = new Ancestry(List.of());

  /** The entries between two leaps of the term. */
  public record Era(LogPoint first, LogPoint last) {
    boolean hasTerm(long term) {
      return first.term() <= term && term <= last.term();
    }
  }

  /** Makes an era in another form. */
  @FunctionalInterface
  public interface EraForm<T> {
    T of(long firstTerm, long lastTerm, long lastIndex);
  }

  public <T> List<T> eras(EraForm<T> form) {
    return eras.stream()
        .map(era -> form.of(era.first().term(), era.last().term(), era.last().index()))
        .toList();
  }

  public LogPoint last() {
    return eras.isEmpty() ? LogPoint.START : eras.getLast().last();
  }

  /** Adds a later entry. Only the first and the last of each term need be added. */
  public Ancestry then(LogPoint entry) {
    List<Era> longer = new ArrayList<>(eras);
    boolean leaps = eras.isEmpty() || Boot.isLeap(last().term(), entry.term());
    longer.add(new Era(leaps ? entry : longer.removeLast().first(), entry));
    return new Ancestry(List.copyOf(longer));
  }

  /** Whether Raft would prefer this log to one that ends in {@code entry}, which it never had. */
  public boolean bypasses(LogPoint entry) {
    return spans(entry)
        && eras.stream()
            .noneMatch(era -> era.hasTerm(entry.term()) && entry.index() <= era.last().index());
  }

  /** Like {@link #bypasses}, but not for the mere tail of a term that this log was in. */
  boolean bypassesTermOf(LogPoint entry) {
    return spans(entry) && eras.stream().noneMatch(era -> era.hasTerm(entry.term()));
  }

  /** Nothing is known of an entry that may come before the first era. */
  private boolean spans(LogPoint entry) {
    if (eras.isEmpty() || !last().reaches(entry)) {
      return false;
    }
    LogPoint first = eras.getFirst().first();
    return entry.index() > first.index() || entry.term() > first.term();
  }
}
