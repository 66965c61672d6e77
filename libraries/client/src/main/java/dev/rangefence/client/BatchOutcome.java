package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;

/**
 * How a {@link Batch} ended: in one of the four ways of a {@link WriteOutcome}, for all its keys
 * alike. Switch on it without a {@code default}, or call {@link #orThrow}.
 */
public sealed interface BatchOutcome {
  /** Returns the committed version, or throws the exception that stands for this outcome. */
  Version orThrow() throws ConflictException, RefusedException, UnknownOutcomeException;

  /**
   * Every check held, and storage committed every write.
   *
   * @param version that of each key that was put; {@link Version#ABSENT} if the batch wrote nothing
   * @param removed the deleted keys that had a value, in sorted order
   */
  record Committed(Version version, List<Key> removed) implements BatchOutcome {
    @Override
    public Version orThrow() {
      return version;
    }
  }

  /**
   * A check did not hold, and nothing changed.
   *
   * @param key the key of one such check, or its prefix as a key
   * @param current the key's version when it was checked; {@link Version#ABSENT} for a prefix
   */
  record Conflict(Key key, Version current) implements BatchOutcome {
    @Override
    public Version orThrow() throws ConflictException {
      throw new ConflictException(key, current);
    }
  }

  /** Nothing was applied or ever will be, so it is safe to try again. */
  record Refused(Reason reason, String detail) implements BatchOutcome {
    @Override
    public Version orThrow() throws RefusedException {
      throw new RefusedException(reason, detail);
    }
  }

  /**
   * The batch may have been applied, or may still be: whole, and at most once. Repeat it only if it
   * checks the version of a key that it writes.
   */
  record Unknown(Reason reason, String detail) implements BatchOutcome {
    @Override
    public Version orThrow() throws UnknownOutcomeException {
      throw new UnknownOutcomeException(reason, detail);
    }
  }
}
