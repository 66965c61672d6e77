package dev.rangefence.cache;

import dev.rangefence.cache.keys.Shared;
import java.time.Duration;

/** Opens the cache's own stage to the tests of linked mode: one server that owns every key. */
public abstract class OwningServer extends Story {
  protected final Shared shared() {
    return a.cache().shared();
  }

  protected final void write(String key, String value) {
    committed(client.put(key, value));
    settle();
  }

  protected final void letTheLeaseLapse() {
    a.owner().setLeaseLeft(Duration.ZERO);
  }

  protected final void moveEverythingAway() {
    move(a, b);
  }
}
