package dev.rangefence.raft.snapshot;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.snapshot.Manifest.Part;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Reads through the latest snapshot, slowly and again and again. Otherwise a replica with rot in a
 * file that nobody reads would count as a good copy until the day that it is the only one left.
 */
public final class Scrubber {
  private static final long NANOS_PER_BYTE = 250;

  private final Shelf shelf;
  private final Duration pause;
  private final Loop loop;
  private final Executor workers;
  private final Consumer<Throwable> faults;
  private Timer timer = Timer.NONE;
  private boolean stopped;

  /** Use it on {@code loop}. It rests for {@code pause} before each pass. */
  public Scrubber(
      Shelf shelf, Duration pause, Loop loop, Executor workers, Consumer<Throwable> faults) {
    this.shelf = shelf;
    this.pause = pause;
    this.loop = loop;
    this.workers = workers;
    this.faults = faults;
  }

  public void start() {
    timer =
        loop.schedule(
            pause, () -> carryOn(shelf.latest().map(Manifest::parts).orElse(List.of()).iterator()));
  }

  public void stop() {
    stopped = true;
    timer.cancel();
  }

  private void carryOn(Iterator<Part> parts) {
    if (stopped) {
      return;
    }
    if (!parts.hasNext()) {
      start();
      return;
    }
    Part part = parts.next();
    workers.execute(() -> {
      try {
        long restNanos = shelf.checkIfLatest(part) ? part.bytes() * NANOS_PER_BYTE : 0;
        loop.execute(() -> timer = loop.schedule(restNanos, () -> carryOn(parts)));
      } catch (IOException e) {
        faults.accept(e);
      }
    });
  }
}
