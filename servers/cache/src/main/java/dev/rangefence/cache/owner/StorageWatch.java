package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this server is cut off from storage (L8). After a failure it probes that
 * position until storage answers, whether or not the server still has ranges or requests.
 */
final class StorageWatch {
  /** Longer than an election in storage. */
  private static final long TROUBLE_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration PROBE_PAUSE = Duration.ofMillis(250);

  private final Loop loop;
  private final Store store;
  private final AtomicBoolean probing = new AtomicBoolean();
  private @Nullable Long troubleAt;
  private boolean closed;

  StorageWatch(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** For any thread. */
  void failed(long position) {
    if (probing.compareAndSet(false, true)) {
      long sinceNanos = loop.clock().nanos();
      loop.execute(() -> probe(position, sinceNanos));
    }
  }

  /** A position for which storage has long been silent, if there is one. */
  @Nullable Long troubleAt() {
    return troubleAt;
  }

  /** Starts no further probe. */
  void close() {
    closed = true;
  }

  private void probe(long position, long sinceNanos) {
    if (closed) {
      return;
    }
    GuardInstaller.probe(store, position)
        .thenAccept(answered -> {
          boolean lasting = loop.clock().nanos() - sinceNanos >= TROUBLE_AFTER_NANOS;
          troubleAt = !answered && lasting ? position : null;
          if (answered) {
            probing.set(false);
          } else {
            loop.schedule(PROBE_PAUSE, () -> probe(position, sinceNanos));
          }
        });
  }
}
