package dev.rangefence.core.link;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** A choice of keys that can name its prefixes, so that a server can tell when they change. */
public interface KeyScope extends Predicate<Key> {
  /** The empty prefix covers every key. */
  List<Bytes> EVERY_KEY = List.of(Bytes.EMPTY);

  /** One that never changes. */
  record Fixed(List<Bytes> prefixes) implements KeyScope {}

  /** As they are now. They can change while a link is open, but a returned list does not. */
  List<Bytes> prefixes();

  @Override
  default boolean test(Key key) {
    for (Bytes prefix : prefixes()) {
      int length = prefix.length();
      if (length <= key.length()
          && Arrays.equals(Raw.array(key), 0, length, Raw.array(prefix), 0, length)) {
        return true;
      }
    }
    return false;
  }
}
