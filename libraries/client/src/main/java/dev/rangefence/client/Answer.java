package dev.rangefence.client;

import dev.rangefence.core.internal.Payload;

/** What a {@link ReadSet} holds for a key: a copy that was leased as the read began, or a span. */
sealed interface Answer permits Copy, Answer.Timed {
  /** 0 if the key has no value. */
  long version();

  Payload payload();

  /**
   * An answer with the times and the group that {@link Spans} describes.
   *
   * @param from like {@code until}, in nanoseconds after the start of the read
   */
  record Timed(long version, Payload payload, long from, long until, long group)
      implements Answer {}
}
