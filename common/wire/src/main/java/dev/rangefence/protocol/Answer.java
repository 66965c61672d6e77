package dev.rangefence.protocol;

import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Payload;

/**
 * The answer for one key of a read. If it is {@code leased}, the client may give the same answer
 * without asking, until the key is recalled or the link's leases lapse.
 */
public sealed interface Answer {
  Codec<Answer> CODEC = new ReadCodecs.Answers();

  /** The key's place in the request. */
  int index();

  /** Its receiver gets the value as {@link LentBytes}. */
  record Found(int index, boolean leased, Version version, Payload value) implements Answer {}

  /** The version that the client said it held is the latest. */
  record Unchanged(int index, boolean leased) implements Answer {}

  record Absent(int index, boolean leased) implements Answer {}

  record Declined(int index, Refusal why) implements Answer {}
}
