package dev.rangefence.front;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Filled;
import dev.rangefence.store.FrontedStore.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A cluster of one server, with the real relay. It keeps all that the database lets it, and evicts
 * nothing. No read may run beside a write.
 */
final class PlainCache implements FrontedStore.Owners, AutoCloseable {
  private final Map<Key, Filled> entries = new ConcurrentHashMap<>();
  private final FrontedDatabase database;
  private volatile boolean alive = true;
  private int hits;

  PlainCache(String url) {
    database = Stage.serverOf(url);
    database.relayTo(this);
  }

  /** A dead one relays nothing. It still reads, as a server would that is only cut off. */
  void setAlive(boolean alive) {
    this.alive = alive;
  }

  Standing standing() {
    return database.lease(Stage.CLUSTER).join();
  }

  String read(Key key) {
    Standing lease = standing();
    boolean mayKeep = lease.kept().contains(Fronted.nameOf(key));
    Filled entry = entries.get(key);
    if (entry != null && entry.generation() == lease.generation()) {
      hits++;
    } else {
      entry = database.fill(key).join();
      if (mayKeep && entry.generation() == lease.generation()) {
        entries.put(key, entry);
      }
    }
    return entry.value().toUtf8();
  }

  int hits() {
    return hits;
  }

  @Override
  public CompletableFuture<Void> drop(List<Key> keys) {
    keys.forEach(entries::remove);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public String name() {
    return "cache-1";
  }

  @Override
  public ClusterId cluster() {
    return alive ? Stage.CLUSTER : null;
  }

  @Override
  public CompletableFuture<Optional<String>> trouble() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public void close() {
    database.close();
  }
}
