package dev.rangefence.storage.engine;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Notices a read that hangs. It goes by progress, since a scan may rightly take long. */
final class ReadWatch {
  static final Duration PATIENCE = Duration.ofSeconds(8);

  private final Set<Read> running = ConcurrentHashMap.newKeySet();
  private volatile boolean hanging;

  /** One call into the database. */
  final class Read implements AutoCloseable {
    private final AtomicLong rows = new AtomicLong();
    private long rowsAtLastLook = -1;
    private long stillNanos;

    void advance() {
      rows.setOpaque(rows.getPlain() + 1);
    }

    @Override
    public void close() {
      running.remove(this);
    }
  }

  Read begin() {
    Read read = new Read();
    running.add(read);
    return read;
  }

  /** Call it {@code pause} apart, from one thread. A pause of the process then counts as one. */
  void look(Duration pause) {
    boolean found = false;
    for (Read read : running) {
      long rows = read.rows.getOpaque();
      read.stillNanos = rows == read.rowsAtLastLook ? read.stillNanos + pause.toNanos() : 0;
      read.rowsAtLastLook = rows;
      found |= read.stillNanos >= PATIENCE.toNanos();
    }
    hanging = found;
  }

  boolean isHanging() {
    return hanging;
  }
}
