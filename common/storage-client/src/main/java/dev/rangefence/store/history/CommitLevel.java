package dev.rangefence.store.history;

import dev.rangefence.core.codec.AtMost;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far a database has come (H1). Each commit takes one slot, holds it until it is durable, and
 * raises its count. So a database whose count has reached a commit's has that commit. The counts
 * are rows, which a dump and a restore keep along with the data.
 *
 * @param life rises when the controllers go on from a restored or promoted database. What an
 *     earlier life lacks has been checked or given up by then.
 * @param counts by slot, without trailing zeros
 */
public record CommitLevel(long life, @AtMost(SLOTS) List<Long> counts) {
  public static final int SLOTS = 32;
  public static final CommitLevel NONE = new CommitLevel(0, List.of());

  /** By how much an admission's count may have risen, in a {@link #forked} level too. */
  public static final int RISE_WITHIN_ADMISSION = 3;

  /** The slot whose count leaps to a token whenever the controllers admit an instance (H2). */
  private static final int ADMISSIONS = 0;

  /** A leader of release 0.4.1 may raise that count once more after each admission. */
  private static final int WITHDRAWALS = 1;

  public CommitLevel {
    int used = counts.size();
    while (used > 0 && counts.get(used - 1) == 0) {
      used--;
    }
    counts = List.copyOf(counts.subList(0, used));
  }

  /** The level of one commit, which is number {@code count} in {@code slot}. */
  public static CommitLevel of(long life, int slot, long count) {
    return new CommitLevel(
        life, IntStream.rangeClosed(0, slot).mapToObj(i -> i == slot ? count : 0L).toList());
  }

  /** Whether a database at this level has every commit of {@code other}. */
  public boolean covers(CommitLevel other) {
    return life == other.life ? commitsBehind(other) == 0 : life > other.life;
  }

  /** How many of the commits that {@code other} counts are not counted here, at least. */
  public long commitsBehind(CommitLevel other) {
    long behind = 0;
    for (int slot = 0; slot < other.counts.size(); slot++) {
      long most = slot == ADMISSIONS ? 1 : Long.MAX_VALUE;
      behind += Math.clamp(other.count(slot) - count(slot), 0, most);
    }
    return behind;
  }

  /** The lowest level that covers both. */
  public CommitLevel max(CommitLevel other) {
    if (covers(other)) {
      return this;
    } else if (other.covers(this)) {
      return other;
    }
    return new CommitLevel(
        life,
        IntStream.range(0, Math.max(counts.size(), other.counts.size()))
            .mapToObj(slot -> Math.max(count(slot), other.count(slot)))
            .toList());
  }

  /** A restore takes tokens back, so a copy with a higher one need not have had this one. */
  public long lastAdmission() {
    return count(ADMISSIONS);
  }

  /** Whether only the database can say if it has had the last admission of {@code other}. */
  public boolean isPastAdmissionOf(CommitLevel other) {
    return other.lastAdmission() > 0 && lastAdmission() > other.lastAdmission();
  }

  public CommitLevel withLastAdmission(long admission) {
    return new CommitLevel(
        life,
        IntStream.range(0, SLOTS)
            .mapToObj(slot -> slot == ADMISSIONS ? admission : count(slot))
            .toList());
  }

  /** Whether this has a life or an admission that those who issued {@code other} never began. */
  public boolean isForeignTo(CommitLevel other) {
    return life == other.life
        ? lastAdmission() > other.lastAdmission() + WITHDRAWALS
        : life > other.life;
  }

  /** A level for commits of two histories. No database has had its admission (H10). */
  public CommitLevel forked() {
    return withLastAdmission(lastAdmission() + WITHDRAWALS + 1);
  }

  /** This level without the commits since then. */
  public CommitLevel ofLastAdmission() {
    return of(life, ADMISSIONS, lastAdmission());
  }

  private long count(int slot) {
    return slot < counts.size() ? counts.get(slot) : 0;
  }
}
