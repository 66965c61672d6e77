package dev.rangefence.linked;

import dev.rangefence.cache.Cache;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The reads of a {@link LinkedCache}, without its threads and sockets. */
public final class SimLinked {
  private final LocalReads reads;
  private final RangefenceClient remote;

  /** Takes a client of the server's own process, and that client's loop. */
  public SimLinked(Cache server, RangefenceClient remote, Loop loop) {
    this.reads =
        new LocalReads(
            server, new OwnReads(loop), new OpenCalls(), remote, Long.MAX_VALUE, loop::random);
    this.remote = remote;
  }

  public CompletableFuture<List<Versioned>> getAll(List<Key> keys) {
    return reads.copyAsync(keys, remote.readTimeout());
  }
}
