package dev.rangefence.store;

import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;

/**
 * Says which state of a key a read found, so that two reads with equal stamps prove that the key
 * did not change in between (S2). For a value, its version does that. "Absent" twice proves
 * nothing, since the key may have been written and deleted again. But that delete would have left a
 * tombstone with a higher version, which stays until the guard has risen above it (G5).
 *
 * @param lastWrite for an absence, the higher of the tombstone's version and the first version of
 *     the guard's token; or {@link Version#ABSENT} if storage cannot tell
 */
public record Stamp(boolean present, Version lastWrite) {
  /** An absence that proves nothing, even beside another. */
  public static final Stamp UNKNOWN_ABSENCE = new Stamp(false, Version.ABSENT);

  public static Stamp ofValue(Version version) {
    return new Stamp(true, version);
  }

  /**
   * @param tombstone {@link Version#ABSENT} if there is none
   * @param guard the position's guard, or its floor if the guard is lost, or else {@link
   *     Token#NONE}
   */
  public static Stamp ofAbsence(Version tombstone, Token guard) {
    Version first = Version.of(guard, 0);
    return guard.equals(Token.NONE)
        ? UNKNOWN_ABSENCE
        : new Stamp(false, tombstone.isAbove(first) ? tombstone : first);
  }

  /** As a read gives it. */
  public Version version() {
    return present ? lastWrite : Version.ABSENT;
  }

  /** The same, but an absence has this stamp for its bound (C12). */
  public Version boundedVersion() {
    return present ? lastWrite : Absence.upTo(lastWrite);
  }

  public boolean isKnown() {
    return !lastWrite.isAbsent();
  }
}
