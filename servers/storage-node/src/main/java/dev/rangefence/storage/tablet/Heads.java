package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Key;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.tablet.Rows.Head;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The engine's heads, as the next edits will find them. A leader is idle while an entry goes to its
 * followers, so it looks up that entry's heads then, and not after the commit.
 *
 * <p>What was looked up stays true because {@link Edits} takes a key's head before it changes that
 * key, and clears all of them when it deletes a range.
 */
final class Heads {
  /** A write that is refused leaves its heads behind. */
  private static final int MAX_EARLY = 16_384;

  private final Engine engine;
  private final Map<Key, Optional<Head>> early = new HashMap<>();

  Heads(Engine engine) {
    this.engine = engine;
  }

  /** Call it only while no edits are open. */
  void lookUpEarly(Key key) {
    if (early.size() >= MAX_EARLY) {
      clear();
    }
    early.computeIfAbsent(key, this::read);
  }

  Optional<Head> take(Key key) {
    return early.containsKey(key) ? requireNonNull(early.remove(key)) : read(key);
  }

  void clear() {
    early.clear();
  }

  private Optional<Head> read(Key key) {
    return Optional.ofNullable(Head.decodeOrNull(engine.get(Rows.row(Rows.HEAD, key))));
  }
}
