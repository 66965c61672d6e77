package dev.rangefence.faults;

import dev.rangefence.faults.Rule.Effect;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a relayed connection. One thread reads into a queue and another delivers from
 * it, so that bytes outlive their sender. The end of the stream is queued like any other chunk, and
 * so crosses a faulty link no sooner than data would.
 *
 * <p>A pipe with no room stops reading, and its sender feels that as it would a slow network.
 */
final class Pipe {
  static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int READ_BYTES = 64 << 10;

  /** Empty bytes are the end of the stream. */
  private record Chunk(byte[] bytes, long readNanos, long crossedNanos, int charged) {}

  final Party sender;
  final Party receiver;
  private final Socket source;
  private final Socket sink;
  private final Semaphore sharedRoom;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<Chunk> queue = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable Rule fault;
  private @Nullable Bottleneck bottleneck;
  private boolean stranded;
  private boolean lostBytes;

  /**
   * @param sharedRoom one permit for each byte that the pipes of a proxy may keep back together
   */
  Pipe(Party sender, Socket source, Party receiver, Socket sink, Semaphore sharedRoom) {
    this.sender = sender;
    this.source = source;
    this.receiver = receiver;
    this.sink = sink;
    this.sharedRoom = sharedRoom;
  }

  void obey(List<Rule> rules, Bottleneck shared) {
    change(() -> {
      bottleneck = shared;
      fault =
          rules.stream()
              .filter(rule -> rule.appliesTo(sender, receiver))
              .max(Comparator.comparing(Rule::effect).thenComparingLong(Rule::delayNanos))
              .orElse(null);
    });
  }

  /**
   * Keeps what is queued until {@link #release}, whatever the rules, and hangs up on the sender.
   */
  void strand() {
    change(() -> stranded = true);
    Sockets.close(source);
  }

  void release() {
    change(() -> stranded = false);
  }

  /** Reads until the sender is gone. {@code head} is what was already read from it. */
  void read(byte[] head, BiConsumer<Pipe, byte[]> inspector) {
    byte[] buffer = new byte[READ_BYTES];
    if (head.length > 0) {
      enqueue(head);
    }
    byte[] bytes;
    do {
      bytes = Arrays.copyOf(buffer, Sockets.readOrEnd(source, buffer));
      inspector.accept(this, bytes);
      enqueue(bytes);
    } while (bytes.length > 0);
  }

  /** Delivers until the end of the stream has crossed. */
  void deliver() throws InterruptedException {
    for (byte[] bytes = dequeue(); bytes.length > 0; bytes = dequeue()) {
      try {
        sink.getOutputStream().write(bytes);
      } catch (IOException _) {
        // Go on draining: the other direction may still hold bytes for this pipe's sender.
      }
    }
    Sockets.finishWriting(sink);
  }

  private void enqueue(byte[] bytes) {
    lock.lock();
    try {
      // An empty queue always takes one chunk, so that no pipe waits for another to heal.
      boolean charged = false;
      while (!queue.isEmpty() && bytes.length > 0 && !charged) {
        long limit = fault != null ? MAX_QUEUED_BYTES : READ_BYTES;
        charged = queuedBytes < limit && sharedRoom.tryAcquire(bytes.length);
        if (!charged) {
          changed.awaitUninterruptibly();
        }
      }
      if (bytes.length > 0 && (lostBytes || is(Effect.CUT))) {
        lostBytes = true;
        sharedRoom.release(charged ? bytes.length : 0);
      } else {
        queue.add(
            new Chunk(
                bytes, System.nanoTime(), crossedNanos(bytes.length), charged ? bytes.length : 0));
        queuedBytes += bytes.length;
      }
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private byte[] dequeue() throws InterruptedException {
    lock.lock();
    try {
      while (true) {
        Chunk next = queue.peek();
        if (stranded || is(Effect.HOLD) || is(Effect.CUT) || (next == null && !lostBytes)) {
          changed.await();
        } else if (next == null) {
          // A stream with a gap in it would be garbage, so the connection ends at the gap.
          Sockets.close(source);
          return new byte[0];
        } else {
          long delayNanos = fault == null ? 0 : fault.delayNanos();
          long dueNanos = is(Effect.THROTTLE) ? next.crossedNanos : next.readNanos + delayNanos;
          long waitNanos = dueNanos - System.nanoTime();
          if (waitNanos <= 0) {
            queue.remove();
            queuedBytes -= next.bytes.length;
            sharedRoom.release(next.charged);
            changed.signalAll();
            return next.bytes;
          }
          changed.awaitNanos(waitNanos);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private long crossedNanos(int bytes) {
    return fault != null && bottleneck != null && is(Effect.THROTTLE)
        ? bottleneck.cross(bytes, fault)
        : System.nanoTime();
  }

  private boolean is(Effect effect) {
    return fault != null && fault.effect() == effect;
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
