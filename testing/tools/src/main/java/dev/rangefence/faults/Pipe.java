package dev.rangefence.faults;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.rangefence.faults.Rule.Effect;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a relayed connection. Bytes pass through a queue, so that they outlive their
 * sender. The end of the stream is queued like any other chunk, and so crosses a faulty link no
 * sooner than data would.
 *
 * <p>A pipe with no room stops reading, and its sender feels that as it would a slow network. Any
 * thread may change its rules. All else happens on the event loop of its two sockets.
 */
final class Pipe {
  static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_QUEUED_IN_ALL_BYTES = 256 << 20;
  private static final int HEALTHY_QUEUED_BYTES = 64 << 10;

  /** Empty bytes are the end of the stream. */
  private record Chunk(byte[] bytes, long readNanos, long crossedNanos) {}

  final Party sender;
  final Party receiver;

  /** Completes once the end of the stream has crossed. */
  final CompletableFuture<Void> finished = new CompletableFuture<>();

  private final SocketChannel source;
  private final SocketChannel sink;
  private final AtomicLong queuedInAllBytes;
  private final ArrayDeque<Chunk> queue = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable Rule fault;
  private @Nullable Bottleneck bottleneck;
  private @Nullable Future<?> timer;
  private boolean sinkIsReady;
  private boolean sourceHasEnded;
  private boolean stranded;
  private boolean lostBytes;

  /**
   * @param queuedInAllBytes what the pipes of a proxy keep back together
   */
  Pipe(
      Party sender,
      SocketChannel source,
      Party receiver,
      SocketChannel sink,
      AtomicLong queuedInAllBytes) {
    this.sender = sender;
    this.source = source;
    this.receiver = receiver;
    this.sink = sink;
    this.queuedInAllBytes = queuedInAllBytes;
  }

  synchronized void obey(List<Rule> rules, Bottleneck shared) {
    bottleneck = shared;
    fault =
        rules.stream()
            .filter(rule -> rule.appliesTo(sender, receiver))
            .max(Comparator.comparing(Rule::effect).thenComparingLong(Rule::delayNanos))
            .orElse(null);
    sink.eventLoop().execute(this::deliver);
  }

  /**
   * Keeps what is queued until {@link #release}, whatever the rules, and hangs up on the sender.
   */
  synchronized void strand() {
    stranded = true;
    source.close();
  }

  synchronized void release() {
    stranded = false;
    sink.eventLoop().execute(this::deliver);
  }

  /** Takes what the sender sent, or no bytes once it has gone. */
  synchronized void accept(byte[] bytes) {
    if (sourceHasEnded) {
      return;
    }
    sourceHasEnded = bytes.length == 0;
    if (bytes.length > 0 && (lostBytes || is(Effect.CUT))) {
      lostBytes = true;
    } else {
      queue.add(new Chunk(bytes, System.nanoTime(), crossedNanos(bytes.length)));
      count(bytes.length);
    }
    deliver();
  }

  /** The sink has connected or taken the last chunk, or has failed to. */
  synchronized void onSinkReady() {
    sinkIsReady = true;
    deliver();
  }

  private synchronized void deliver() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    while (timer == null && mayDeliver()) {
      Chunk next = queue.peek();
      long waitNanos = next == null ? 0 : dueNanos(next) - System.nanoTime();
      if (next == null) {
        // A stream with a gap in it would be garbage, so the connection ends at the gap.
        write(new byte[0]);
        source.close();
      } else if (waitNanos > 0) {
        timer = sink.eventLoop().schedule(this::deliver, waitNanos, NANOSECONDS);
      } else {
        queue.remove();
        count(-next.bytes.length);
        write(next.bytes);
      }
    }
    source.config().setAutoRead(!sourceHasEnded && hasRoom());
  }

  private boolean mayDeliver() {
    boolean blocked = stranded || is(Effect.HOLD) || is(Effect.CUT);
    return sinkIsReady && !blocked && (lostBytes || !queue.isEmpty());
  }

  /** A failed write changes nothing: the other direction may still hold bytes for the sender. */
  private void write(byte[] bytes) {
    sinkIsReady = false;
    ChannelFuture written = sink.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    if (bytes.length == 0) {
      // Unlike a close, this cannot reset the connection and destroy what the peer has yet to read.
      written.addListener(_ -> sink.shutdownOutput().addListener(_ -> finished.complete(null)));
    } else if (written.isDone()) {
      sinkIsReady = true;
    } else {
      written.addListener(_ -> onSinkReady());
    }
  }

  /** An empty queue always takes one chunk, so that no pipe waits for another to heal. */
  private boolean hasRoom() {
    long limit = fault == null ? HEALTHY_QUEUED_BYTES : MAX_QUEUED_BYTES;
    return queue.isEmpty()
        || (queuedBytes < limit && queuedInAllBytes.get() < MAX_QUEUED_IN_ALL_BYTES);
  }

  private void count(int bytes) {
    queuedBytes += bytes;
    queuedInAllBytes.addAndGet(bytes);
  }

  private long dueNanos(Chunk chunk) {
    long delayNanos = fault == null ? 0 : fault.delayNanos();
    return is(Effect.THROTTLE) ? chunk.crossedNanos : chunk.readNanos + delayNanos;
  }

  private long crossedNanos(int bytes) {
    return fault != null && bottleneck != null && is(Effect.THROTTLE)
        ? bottleneck.cross(bytes, fault)
        : System.nanoTime();
  }

  private boolean is(Effect effect) {
    return fault != null && fault.effect() == effect;
  }
}
