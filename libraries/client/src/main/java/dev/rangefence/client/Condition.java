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
   * again. The constant {@link Version#ABSENT} comes from no read, and is {@link #ifAbsent}.
   */
  static Condition ifVersion(Version version) {
    return new IfVersion(version);
  }

  /**
   * The key has no value. This holds again after a delete, so make a grant with {@link #ifVersion}.
   */
  static Condition ifAbsent() {
    return new IfVersion(Version.ABSENT);
  }

  /** The key has some value. */
  static Condition ifPresent() {
    return new IfPresent();
  }

  /** See {@link #always}. */
  record Always() implements Condition {}

  /** See {@link #ifVersion}. */
  record IfVersion(Version version) implements Condition {
    /** Refuses null here, since it would otherwise fail on the loop, among others' writes. */
    public IfVersion {
      Objects.requireNonNull(version, "the version is null");
    }
  }

  /** See {@link #ifPresent}. */
  record IfPresent() implements Condition {}
}
