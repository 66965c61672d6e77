package dev.rangefence.raft.jraft;

import java.time.Duration;

/** Lets other threads see how long one thread has been in a step that may hang on the disk. */
final class Stopwatch {
  private volatile long startNanos;
  private volatile boolean running;

  void start() {
    startNanos = System.nanoTime();
    running = true;
  }

  void stop() {
    running = false;
  }

  boolean isRunning() {
    return running;
  }

  boolean exceeds(Duration limit) {
    return running && System.nanoTime() - startNanos > limit.toNanos();
  }
}
