package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import java.util.NoSuchElementException;

/**
 * What a read found: a value and its version, or nothing. It is immutable, so the client hands the
 * same bytes to every reader without copying them.
 *
 * @param value the key's value; asking for it throws unless the key {@linkplain #found has one}
 * @param version equals {@link Version#ABSENT} if the key has no value, and then tells that absence
 *     from others as a {@linkplain Condition#ifVersion condition}
 */
public record Versioned(Bytes value, Version version) {
  /** Equals the answer for any key that has no value. Its version is no condition. */
  public static final Versioned ABSENT = new Versioned(Bytes.EMPTY, Version.ABSENT);

  /**
   * Whether the key has a value. An empty value is a value. The key of a fronted table has one only
   * if it has rows.
   */
  public boolean found() {
    return !version.isAbsent();
  }

  /**
   * Returns the value.
   *
   * @throws NoSuchElementException if the key has none
   */
  @Override
  public Bytes value() {
    if (!found()) {
      throw new NoSuchElementException("the key has no value");
    }
    return value;
  }

  /** The value's length in bytes, or 0 if there is none. */
  public int length() {
    return value.length();
  }
}
