package dev.rangefence.protocol;

import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Tag;

/** What must be true of a key for a write to it to go ahead (C7). */
public sealed interface Condition {
  Condition IF_PRESENT = new IfPresent();
  Condition IF_ABSENT = new IfVersion(Version.ABSENT);

  /** Whether it holds of a key whose version is {@code current}. */
  boolean allows(Version current);

  /**
   * Whether any revocation makes it false for good. Not so for an absence: a delete that needs a
   * value ends in a conflict there, and changes nothing.
   */
  boolean namesVersion();

  @Tag(2)
  record IfPresent() implements Condition {
    @Override
    public boolean allows(Version current) {
      return !current.isAbsent();
    }

    @Override
    public boolean namesVersion() {
      return false;
    }
  }

  /**
   * With {@link Version#ABSENT}, the key must have no value. If that absence has a bound, storage's
   * stamp decides (C12).
   */
  @Tag(3)
  record IfVersion(Version version) implements Condition {
    @Override
    public boolean allows(Version current) {
      return current.equals(version);
    }

    @Override
    public boolean namesVersion() {
      return !version.isAbsent();
    }
  }

  /**
   * Is decided by storage's stamp of the key (S2), which a delete changes too. The stamp then
   * stands for the current version, also in the conflict.
   */
  @Tag(4)
  record IfStamp(Version stamp) implements Condition {
    @Override
    public boolean allows(Version current) {
      return current.equals(stamp);
    }

    @Override
    public boolean namesVersion() {
      return true;
    }
  }
}
