package dev.rangefence.launcher.roles;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.core.link.Audit;
import java.io.BufferedOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes a node's log on from a thread of its own. Loops log too, and must go on when whatever
 * reads the log has stopped. What finds no room is dropped, and counted. For any thread.
 *
 * <p>The audit log's acts and its denials each have room of their own, since any stranger can cause
 * denials. An act's line is never dropped: acts are refused while their room is full.
 */
final class LogQueue extends OutputStream {
  static final int MAX_BYTES = 4 << 20;
  private static final int DRAIN_SECONDS = 2;

  /** The logger puts it between a line's time, level and source, and its message. */
  private static final String END_OF_HEAD = " - ";

  private final PrintStream sink;
  private final AtomicLong acts = new AtomicLong();
  private final AtomicLong denials = new AtomicLong();
  private final AtomicLong others = new AtomicLong();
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
    AtomicLong waiting = bytesWaitingLike(new String(bytes, offset, length, ISO_8859_1));
    if (waiting.addAndGet(length) > MAX_BYTES && !waiting.equals(acts)) {
      waiting.addAndGet(-length);
      dropped.addAndGet(length);
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    // That an audit line finds room does not show that the reader is back.
    long gap = waiting.equals(others) ? dropped.getAndSet(0) : 0;
    writer.execute(() -> {
      if (gap > 0) {
        sink.println("\n" + describe(gap));
      }
      sink.write(copy, 0, length);
      sink.flush();
      waiting.addAndGet(-length);
    });
  }

  private AtomicLong bytesWaitingLike(String line) {
    int headEnd = line.indexOf(END_OF_HEAD);
    int message = headEnd < 0 ? 0 : headEnd + END_OF_HEAD.length();
    if (line.startsWith(Audit.ACT, message)) {
      return acts;
    }
    return line.startsWith(Audit.DENIAL, message) ? denials : others;
  }

  boolean hasRoomForActs() {
    return acts.get() < MAX_BYTES;
  }

  Optional<String> problem() {
    if (!hasRoomForActs()) {
      return Optional.of(Audit.NO_ROOM);
    }
    return Optional.of(dropped.get()).filter(bytes -> bytes > 0).map(LogQueue::describe);
  }

  private static String describe(long bytes) {
    return bytes + " bytes of the log were dropped, since nothing read them in time";
  }

  /** Gives the last words a moment to get out. */
  void drain() {
    written().completeOnTimeout(null, DRAIN_SECONDS, SECONDS).join();
  }

  /** Ends once all that waits now has been passed on. */
  CompletableFuture<Void> written() {
    return CompletableFuture.runAsync(() -> {}, writer);
  }
}
