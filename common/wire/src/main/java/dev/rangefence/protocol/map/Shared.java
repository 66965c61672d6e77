package dev.rangefence.protocol.map;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Keeps one of all the equal, immutable objects in a process, for as long as anybody uses it. Any
 * thread.
 */
final class Shared<T> {
  private final Map<T, WeakReference<T>> inUse = new WeakHashMap<>();

  /** Returns an object that equals {@code made}: the one that is in use, if there is one. */
  synchronized T of(T made) {
    WeakReference<T> reference = inUse.get(made);
    T known = reference == null ? null : reference.get();
    if (known != null) {
      return known;
    }
    inUse.put(made, new WeakReference<>(made));
    return made;
  }
}
