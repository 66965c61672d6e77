package dev.rangefence.store.directory;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * One process's memory of the storage groups' answers that it has acted on (G11). Any thread.
 *
 * <p>A replica whose disk was rolled back looks like one that was only restarted. So before it
 * helps to elect a leader without all of its peers, it asks the witnesses how far the log must
 * reach. An answer of the old leader may still be on its way to a witness then, so each witness
 * first promises to act on nothing more from the terms before the replica's. Accepting an answer
 * and making a promise change one value atomically: every answer is either refused, or counted in
 * the point that is reported after the promise.
 *
 * <p>A group may resume while this witness is cut off, on disks that have all gone back. Its term
 * then leaps. So the witness keeps its last write apart, and acts on nothing beyond a later leap
 * until the group has confirmed that write (G9).
 */
public final class Witness {
  /** Far less than any leap of a term. If elections add up to it, that costs one more question. */
  private static final long LEAP = 1000;

  /** An entry that is on record, and the latest term whose log is known to have it. */
  private record LastWrite(GroupPoint entry, long confirmedTerm) {
    LastWrite merge(LastWrite other) {
      return new LastWrite(entry.merge(other.entry), Math.max(confirmedTerm, other.confirmedTerm));
    }
  }

  private final Map<Integer, LastWrite> lastWrites = new ConcurrentHashMap<>();
  private final Map<Integer, GroupPoint> points = new ConcurrentSkipListMap<>();
  private volatile boolean enrolled;

  /** Whether placement knows of this witness, and has told it the promises made before that. */
  public boolean isEnrolled() {
    return enrolled;
  }

  /** Whether an answer from {@code point} may be acted on. If so, it is remembered. */
  public boolean accept(GroupPoint point) {
    return enrolled && unconfirmedIn(point.group(), point.term()) == null && remember(point);
  }

  /** Takes the point of a write's outcome, once that has been {@linkplain #accept accepted}. */
  public void noteWritten(GroupPoint point) {
    lastWrites.merge(point.group(), new LastWrite(point, point.term()), LastWrite::merge);
  }

  /** The write that the group has yet to confirm before it is believed in {@code term}, if any. */
  public @Nullable GroupPoint unconfirmedIn(int group, long term) {
    LastWrite last = lastWrites.get(group);
    return last != null && term - last.confirmedTerm() > LEAP ? last.entry() : null;
  }

  public void noteConfirmed(int group, long term) {
    lastWrites.computeIfPresent(group, (_, last) -> last.merge(new LastWrite(last.entry(), term)));
  }

  /** Those that have claimed a term in which they have yet to confirm a write. */
  public List<Integer> groupsToRemind() {
    return lastWrites.keySet().stream()
        .filter(group -> unconfirmedIn(group, pointOf(group).promisedTerm()) != null)
        .toList();
  }

  /** Remembers a point unless that would break a promise, and says whether it did. */
  public boolean remember(GroupPoint point) {
    GroupPoint known = pointOf(point.group());
    if (!known.reaches(point)) {
      known =
          points.compute(
              point.group(),
              (_, old) -> old == null ? point : keepsPromise(old, point) ? old.merge(point) : old);
    }
    return keepsPromise(known, point);
  }

  public void promise(int group, long term) {
    points.merge(group, GroupPoint.promise(group, term), GroupPoint::merge);
  }

  public GroupPoint pointOf(int group) {
    GroupPoint point = points.get(group);
    return point == null ? GroupPoint.none(group) : point;
  }

  Collection<GroupPoint> points() {
    return points.values();
  }

  void enrol() {
    enrolled = true;
  }

  private static boolean keepsPromise(GroupPoint known, GroupPoint point) {
    return point.term() >= known.promisedTerm();
  }
}
