package dev.rangefence.store.directory;

import org.jspecify.annotations.Nullable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.List;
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
 *
 * <p>A group may resume while this witness is cut off, on disks that have all gone back. Its term
 * then leaps. So the witness keeps its last write apart, and acts on nothing beyond a later leap
 * until the group has confirmed that write (G9).
 */
public final class Witness {
  /** Far less than any leap of a term. If elections add up to it, that costs one more question. */
  private static final long LEAP = 1000;

  /** An entry that is on record, and the latest term whose log is known to have it. */
  private record LastWrite(GroupMark entry, long confirmedTerm) {
    LastWrite merge(LastWrite other) {
      return new LastWrite(entry.merge(other.entry), Math.max(confirmedTerm, other.confirmedTerm));
    }
  }

  private final Map<Integer, LastWrite> lastWrites = new ConcurrentHashMap<>();
  private final Map<Integer, GroupMark> marks = new ConcurrentSkipListMap<>();
  private volatile boolean enrolled;

  /** Whether placement knows of this witness, and has told it the promises made before that. */
  public boolean isEnrolled() {
    return enrolled;
  }

  /** Whether an answer from {@code position} may be acted on. If so, it is remembered. */
  public boolean accept(GroupMark position) {
    return enrolled && unconfirmedIn(position.group(), position.term()) == null && remember(position);
  }

  /** Takes the position of a write's outcome, once that has been {@linkplain #accept accepted}. */
  public void noteWritten(GroupMark position) {
    lastWrites.merge(position.group(), new LastWrite(position, position.term()), LastWrite::merge);
  }

  /** The write that the group has yet to confirm before it is believed in {@code term}, if any. */
  public @Nullable GroupMark unconfirmedIn(int group, long term) {
    LastWrite last = lastWrites.get(group);
    return last != null && term - last.confirmedTerm() > LEAP ? last.entry() : null;
  }

  public void noteConfirmed(int group, long term) {
    lastWrites.computeIfPresent(group, (_, last) -> last.merge(new LastWrite(last.entry(), term)));
  }

  /** Those that have claimed a term in which they have yet to confirm a write. */
  public List<Integer> groupsToRemind() {
    return lastWrites.keySet().stream()
        .filter(group -> unconfirmedIn(group, markOf(group).promisedTerm()) != null)
        .toList();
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
