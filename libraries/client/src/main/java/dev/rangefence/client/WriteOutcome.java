package dev.rangefence.client;

import dev.rangefence.core.Version;

/** How a write ended. Switch on it without a {@code default}, or call {@link #orThrow}. */
public sealed interface WriteOutcome {
  /** Returns the committed version, or throws the exception that stands for this outcome. */
  Version orThrow() throws ConflictException, RefusedException, UnknownOutcomeException;

  /** Storage committed the write. No read that begins from now on returns anything older. */
  record Committed(Version version) implements WriteOutcome {
    @Override
    public Version orThrow() {
      return version;
    }
  }

  /**
   * The condition did not hold, and nothing changed.
   *
   * @param current the key's version when the condition was checked
   */
  record Conflict(Version current) implements WriteOutcome {
    @Override
    public Version orThrow() throws ConflictException {
      throw new ConflictException(current);
    }
  }

  /** The write was not applied and never will be, so it is safe to try again. */
  record Refused(Reason reason, String detail) implements WriteOutcome {
    @Override
    public Version orThrow() throws RefusedException {
      throw new RefusedException(reason, detail);
    }
  }

  /**
   * The write may have been applied, or may still be: at most once, and never on top of a write
   * that begins from now on. Repeat it only on the condition of a version.
   */
  record Unknown(Reason reason, String detail) implements WriteOutcome {
    @Override
    public Version orThrow() throws UnknownOutcomeException {
      throw new UnknownOutcomeException(reason, detail);
    }
  }
}
