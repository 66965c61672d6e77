package dev.rangefence.cache.session;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The sessions that are waiting for a newer map. Any thread. */
public final class MapWatchers {
  private final Set<ClientSession> waiting = new LinkedHashSet<>();

  synchronized void add(ClientSession session) {
    waiting.add(session);
  }

  synchronized void remove(ClientSession session) {
    waiting.remove(session);
  }

  /** Call it after the new map can be seen. */
  public void mapChanged() {
    List<ClientSession> woken;
    synchronized (this) {
      woken = List.copyOf(waiting);
    }
    woken.forEach(session -> session.link().loop().execute(session::offerMap));
  }
}
