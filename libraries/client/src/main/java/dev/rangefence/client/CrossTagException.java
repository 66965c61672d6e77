package dev.rangefence.client;

import dev.rangefence.core.Key;

/** A key was added to a {@link Batch} whose other keys have another tag, or none. */
public final class CrossTagException extends IllegalArgumentException {
  CrossTagException(Key first, Key other) {
    super(
        "all keys of a batch must have the same {tag}, and these do not: " + first + ", " + other);
  }
}
