package dev.rangefence.client;

import dev.rangefence.core.Version;
import java.util.Objects;

/** What must hold for a write to be applied. The key's owner checks it and writes in one step. */
public sealed interface Condition {
  /** No condition. */
  static Condition always() {
    return new Always();
  }

  /**
   * The key has not been written since it was read with this version. If it had no value then, the
   * condition also fails once the cluster can no longer tell, as after a move of its range: read
   * again.
   *
   * @throws IllegalArgumentException for the version 0, which stands for no one state of the key.
   *     Pass on a version whole, or as {@link Version#encode}: the {@code value()} and {@code
   *     toString()} of a key with no value are 0.
   */
  static Condition ifVersion(Version version) {
    return new IfVersion(version);
  }

  /**
   * The key has no value. This holds again after a delete, so make a grant with {@link #ifVersion}.
   */
  static Condition ifAbsent() {
    return new IfAbsent();
  }

  /** The key has some value. */
  static Condition ifPresent() {
    return new IfPresent();
  }

  /** See {@link #always}. */
  record Always() implements Condition {}

  /** See {@link #ifVersion}. */
  record IfVersion(Version version) implements Condition {
    /**
     * Throws here, since a wrong version would otherwise fail on the loop, among others' writes.
     */
    public IfVersion {
      Objects.requireNonNull(version, "the version is null");
      if (!version.isExact()) {
        throw new IllegalArgumentException(
            "the version 0 would hold again after a delete: use the version that a read gave, sent"
                + " on as Version.encode(), or Condition.ifAbsent()");
      }
    }
  }

  /** See {@link #ifAbsent}. */
  record IfAbsent() implements Condition {}

  /** See {@link #ifPresent}. */
  record IfPresent() implements Condition {}
}
