package dev.rangefence.client;

import dev.rangefence.core.Version;

/** What must hold for a write to be applied. The key's owner checks it and writes in one step. */
public sealed interface Condition {
  /** No condition. */
  static Condition always() {
    return new Always();
  }

  /**
   * The key has exactly this version. A value's version never comes back, but {@link
   * Version#ABSENT} is the same as {@link #ifAbsent}.
   */
  static Condition ifVersion(Version version) {
    return new IfVersion(version);
  }

  /** The key has no value. This holds again after a delete, so revoke a grant by overwriting it. */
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
  record IfVersion(Version version) implements Condition {}

  /** See {@link #ifPresent}. */
  record IfPresent() implements Condition {}
}
