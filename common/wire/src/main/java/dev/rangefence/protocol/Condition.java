package dev.rangefence.protocol;

import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Tag;

/** What must be true of a key for a write to it to go ahead (C7). */
public sealed interface Condition {
  Condition ALWAYS = new Always();
  Condition IF_PRESENT = new IfPresent();
  Condition IF_ABSENT = new IfVersion(Version.ABSENT);

  @Tag(1)
  record Always() implements Condition {}

  @Tag(2)
  record IfPresent() implements Condition {}

  /** With {@link Version#ABSENT}, the key must have no value. */
  @Tag(3)
  record IfVersion(Version version) implements Condition {}
}
