package dev.rangefence.launcher.roles;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.BufferedOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes a node's log on from a thread of its own. Loops log too, and must go on when whatever
 * reads the log has stopped. What finds no room is dropped, and counted. For any thread.
 */
final class LogQueue extends OutputStream {
  static final int MAX_BYTES = 4 << 20;
  private static final int DRAIN_SECONDS = 2;

  private final PrintStream sink;
  private final Semaphore room = new Semaphore(MAX_BYTES);
  private final AtomicLong dropped = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());

  LogQueue(PrintStream sink) {
    this.sink = sink;
  }

  /** A stream that queues whole lines. */
  PrintStream lines() {
    return new PrintStream(new BufferedOutputStream(this), true, sink.charset());
  }

  @Override
  public void write(int single) {
    write(new byte[] {(byte) single}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (!room.tryAcquire(length)) {
      dropped.addAndGet(length);
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    long gap = dropped.getAndSet(0);
    writer.execute(() -> {
      if (gap > 0) {
        sink.println("\n" + describe(gap));
      }
      sink.write(copy, 0, length);
      sink.flush();
      room.release(length);
    });
  }

  Optional<String> problem() {
    return Optional.of(dropped.get()).filter(bytes -> bytes > 0).map(LogQueue::describe);
  }

  private static String describe(long bytes) {
    return bytes + " bytes of the log were dropped, since nothing read them in time";
  }

  /** Gives the last words a moment to get out. */
  void drain() {
    CompletableFuture.runAsync(() -> {}, writer)
        .completeOnTimeout(null, DRAIN_SECONDS, SECONDS)
        .join();
  }
}
