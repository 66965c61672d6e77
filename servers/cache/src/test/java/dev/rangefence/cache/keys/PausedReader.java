package dev.rangefence.cache.keys;

import dev.rangefence.cache.keys.reads.KeySet;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import java.util.Arrays;

/** A reader that has fetched a slice's key sets, and is preempted before it asks them. */
public final class PausedReader {
  private final KeySet[] sets;
  private final Tenure tenure;

  public PausedReader(Shared shared, long position) {
    sets = shared.finder().keySets().at(position);
    tenure = shared.ownership().tenureAt(position);
  }

  public int sets() {
    return sets.length;
  }

  public boolean rulesOut(Key key) {
    return Arrays.stream(sets)
        .anyMatch(set -> set.rulesOut(key.position(), key.hashCode(), tenure.id()));
  }
}
