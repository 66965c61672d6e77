package dev.rangefence.store.directory;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * One process's memory of the storage groups' answers that it has acted on (G11). Any thread.
 *
 * <p>A replica whose disk was rolled back looks like one that was only restarted. So before it
 * helps to elect a leader without all of its peers, it asks the witnesses how far the log must
 * reach. An answer of the old leader may still be on its way to a witness then, so each witness
 * first promises to act on nothing more from the terms before the replica's. Accepting an answer
 * and making a promise change one value atomically: every answer is either refused, or counted in
 * the mark that is reported after the promise.
 */
public final class Witness {
  private final Map<Integer, GroupMark> marks = new ConcurrentSkipListMap<>();
  private volatile boolean enrolled;

  /** Whether placement knows of this witness, and has told it the promises made before that. */
  public boolean isEnrolled() {
    return enrolled;
  }

  /** Whether an answer from {@code position} may be acted on. If so, it is remembered. */
  public boolean accept(GroupMark position) {
    return enrolled && remember(position);
  }

  /** Remembers a position unless that would break a promise, and says whether it did. */
  public boolean remember(GroupMark position) {
    GroupMark known = markOf(position.group());
    if (!known.reaches(position)) {
      known =
          marks.compute(
              position.group(),
              (_, old) ->
                  old == null ? position : keepsPromise(old, position) ? old.merge(position) : old);
    }
    return keepsPromise(known, position);
  }

  public void promise(int group, long term) {
    marks.merge(group, GroupMark.promise(group, term), GroupMark::merge);
  }

  public GroupMark markOf(int group) {
    GroupMark mark = marks.get(group);
    return mark == null ? GroupMark.none(group) : mark;
  }

  Collection<GroupMark> marks() {
    return marks.values();
  }

  void enrol() {
    enrolled = true;
  }

  private static boolean keepsPromise(GroupMark known, GroupMark position) {
    return position.term() >= known.promisedTerm();
  }
}
