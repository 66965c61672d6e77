package dev.rangefence.raft.jraft;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Keeps the peer loop from waiting for the disk while a follower catches up. JRaft reads the next
 * entries on the thread that brings it an answer, and all of a node's groups share that loop. So
 * the answer is held until a worker has brought those entries into the page cache. It lives on the
 * peer loop.
 */
final class ReadAhead {
  /** All that JRaft may have under way, as an append can be an entry over its size. */
  static final long WINDOW_BYTES = 2L * Library.APPENDS_IN_FLIGHT * RaftMessage.APPEND_BYTES;

  /** The log, as far as this needs it. */
  interface Source {
    /** Whether the entry is old enough to have left the page cache. */
    boolean mayBeCold(long index);

    /** Reads about so many bytes from the entry at {@code index} on, and returns the next index. */
    long preload(long index, long bytes);
  }

  /** From any index in here, a whole window has been read. */
  private record Warm(long first, long end) {}

  private final Source log;
  private final Loop loop;
  private final Executor workers;
  private final Map<String, Warm> warm = new HashMap<>();
  private final Map<String, List<Runnable>> held = new HashMap<>();

  ReadAhead(Source log, Loop loop, Executor workers) {
    this.log = log;
    this.loop = loop;
    this.workers = workers;
  }

  /** Runs {@code deliver} once the entries from {@code next} on can be read without a wait. */
  void whenWarm(String follower, long next, Runnable deliver) {
    List<Runnable> waiting = held.get(follower);
    Warm known = warm.get(follower);
    if (waiting != null) {
      waiting.add(() -> whenWarm(follower, next, deliver));
    } else if (!log.mayBeCold(next)) {
      warm.remove(follower);
      deliver.run();
    } else if (known != null && known.first() <= next && next <= known.end()) {
      deliver.run();
    } else {
      held.put(follower, new ArrayList<>(List.of(deliver)));
      workers.execute(() -> preload(follower, next));
    }
  }

  private void preload(String follower, long first) {
    long end = log.preload(first, WINDOW_BYTES);
    log.preload(end, WINDOW_BYTES);
    loop.execute(() -> {
      warm.put(follower, new Warm(first, end));
      requireNonNull(held.remove(follower)).forEach(Runnable::run);
    });
  }
}
