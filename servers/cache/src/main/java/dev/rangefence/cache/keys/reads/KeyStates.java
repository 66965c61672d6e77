package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys of one shard that have a fill or a write out. On the shard's loop. */
public final class KeyStates {
  private final KeyState.Parts parts;
  private final Map<Key, KeyState> states = new LinkedHashMap<>();

  public KeyStates(KeyState.Parts parts) {
    this.parts = parts;
  }

  /** A state of an earlier tenure is dropped from the table, and runs its course alone. */
  public KeyState of(Key key, Tenure tenure) {
    KeyState state = states.get(key);
    if (state == null || !state.isIn(tenure)) {
      state = new KeyState(parts, this, key, tenure);
      states.put(key, state);
    }
    return state;
  }

  public boolean isBusy(Key key) {
    return states.containsKey(key);
  }

  public List<Key> markedKeysIn(Interval interval) {
    return states.values().stream()
        .filter(state -> state.isMarked() && interval.contains(state.key().position()))
        .map(KeyState::key)
        .toList();
  }

  void forget(KeyState state) {
    states.remove(state.key(), state);
  }
}
