package dev.rangefence.gateway;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.client.LentValue;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Causes;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's reads of keys. Each value is charged to the connection as it arrives, and
 * copied once on its way to the socket: out of a server's reply at once, but out of the client's
 * copies only when the reply leaves.
 *
 * <p>A read whose values do not fit drops them and only adds up their sizes. It then waits for that
 * much memory, within its time limit, and reads again. No later read may take memory meanwhile,
 * since its reply could not leave before this one's. A read that is likely to be large gets its
 * memory before it fetches anything.
 */
final class KeyReads {
  /** Smaller values cost less to copy twice than to give a buffer of their own. */
  private static final int OWN_BUFFER_BYTES = 1024;

  private static final long ROOM_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final String NO_ROOM = "the gateway has no memory left for replies";
  private static final Resp NULL = new Resp.Null();

  private final Channel channel;
  private final LoopContext context;
  private final MemoryPool.Account memory;
  private final Queue<Reading> waiting = new PriorityQueue<>(comparingLong(read -> read.number));
  private boolean willPoll;
  private long lastNumber;
  private int running;
  private long lastReplyBytes;

  KeyReads(Channel channel, LoopContext context, MemoryPool.Account memory) {
    this.channel = channel;
    this.context = context;
    this.memory = memory;
  }

  /** The future fails only for a bug. */
  CompletableFuture<Resp> start(DataCommand.Read read, Duration timeout) {
    Reading reading = new Reading(read, context.clock().nanos() + timeout.toNanos());
    long likelyBytes = context.largeReads().knownBytes(read.keys());
    if (running++ > 0 && read.showsValues()) {
      likelyBytes = Math.max(likelyBytes, lastReplyBytes); // It is part of a pipeline.
    }
    if (likelyBytes < LargeReads.LARGE_BYTES || !read.showsValues()) {
      reading.ask(timeout);
    } else if (memory.couldEverTake(likelyBytes)) {
      reading.awaitRoom(likelyBytes);
    } else {
      reading.finish(Failures.unavailable(NO_ROOM));
    }
    return reading.reply;
  }

  /** Starts the reads that wait for memory, as far as there is some now. */
  void startWaiting() {
    while (!waiting.isEmpty()) {
      Reading first = waiting.element();
      long leftNanos = first.deadlineNanos - context.clock().nanos();
      if (leftNanos <= 0 || !channel.isActive()) {
        waiting.remove().finish(Failures.unavailable(NO_ROOM));
      } else if (first.hold(first.awaitedBytes)) {
        waiting.remove().ask(Duration.ofNanos(leftNanos));
      } else {
        pollSoon();
        return;
      }
    }
  }

  private void pollSoon() {
    if (!willPoll) {
      willPoll = true;
      Future<?> _ = channel.eventLoop().schedule(this::poll, ROOM_POLL_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void poll() {
    willPoll = false;
    startWaiting();
  }

  private final class Reading implements ProvisionalReader, Answers {
    private final CompletableFuture<Resp> reply = new CompletableFuture<>();
    private final long number = ++lastNumber;
    private final DataCommand.Read read;
    private final long deadlineNanos;
    private final long[] versions;
    private final int[] sizes;
    private final @Nullable Resp[] values;

    /** By index. Most reads have none. */
    private @Nullable Map<Integer, MemoryPool.SharedValue> shared;

    /** The sum of {@link #sizes}, whether or not the values were kept. */
    private long neededBytes;

    private long heldBytes;
    private long awaitedBytes;
    private boolean lacksRoom;

    Reading(DataCommand.Read read, long deadlineNanos) {
      this.read = read;
      this.deadlineNanos = deadlineNanos;
      versions = new long[read.keys().size()];
      sizes = new int[versions.length];
      values = new Resp[versions.length];
    }

    void ask(Duration timeout) {
      Future<?> _ =
          context
              .client()
              .readInPlace(read.keys(), this, timeout)
              .handle((_, failure) -> onEnd(failure))
              .exceptionally(reply::completeExceptionally);
    }

    @Override
    public void found(int index, Version version, ByteBuffer value) {
      foundToKeep(index, version, toHeap(value));
    }

    @Override
    public void foundInPlace(int index, Version version, LentValue value) {
      if (!admit(index, version, value.length())) {
        return;
      }
      if (value.length() >= LargeReads.LARGE_BYTES) {
        share(index, version, value::copy);
      } else if (value.length() >= OWN_BUFFER_BYTES) {
        values[index] = Resp.Encoded.bulk(value, channel.alloc());
      } else {
        values[index] = new Resp.Bulk(value.copy());
      }
    }

    @Override
    public void foundToKeep(int index, Version version, Bytes value) {
      if (!admit(index, version, value.length())) {
        return;
      }
      if (value.length() >= LargeReads.LARGE_BYTES) {
        share(index, version, () -> value);
      } else {
        values[index] = new Resp.Bulk(value);
      }
    }

    private void share(int index, Version version, Supplier<Bytes> bytes) {
      MemoryPool.SharedValue value = memory.share(read.keys().get(index), version, bytes);
      if (shared == null) {
        shared = new HashMap<>();
      }
      shared.put(index, value);
      values[index] = new Resp.Bulk(value.bytes());
    }

    /** Notes an answer, and says whether its value is wanted and has been given room. */
    private boolean admit(int index, Version version, int length) {
      versions[index] = version.value();
      context.largeReads().note(read.keys().get(index), length);
      if (!read.showsValues()) {
        return false;
      }
      need(index, length);
      if (!lacksRoom && hold(neededBytes)) {
        return true;
      } else if (!memory.couldEverTake(neededBytes)) {
        throw new BadCommand(NO_ROOM); // Ends the read, which could go on for gigabytes.
      } else if (!lacksRoom) {
        lacksRoom = true;
        dropValues();
      }
      return false;
    }

    private void need(int index, int length) {
      neededBytes += length + Resp.FRAMING_BYTES - sizes[index];
      sizes[index] = length + Resp.FRAMING_BYTES;
    }

    @Override
    public void coming(int index, int length) {
      context.largeReads().note(read.keys().get(index), length);
      if (read.showsValues()) {
        need(index, length);
        if (lacksRoom || !hold(neededBytes)) {
          lacksRoom = true;
          throw new BadCommand(NO_ROOM); // Ends the read before it fetches what it would drop.
        }
      }
    }

    private static Bytes toHeap(ByteBuffer value) {
      byte[] bytes = new byte[value.remaining()];
      value.get(bytes);
      return Bytes.wrap(bytes);
    }

    boolean hold(long bytes) {
      if (bytes <= heldBytes || !read.showsValues()) {
        return true;
      }
      boolean inTurn = waiting.isEmpty() || waiting.element().number >= number;
      boolean taken = inTurn && memory.tryTake(bytes - heldBytes);
      heldBytes = taken ? bytes : heldBytes;
      return taken;
    }

    @Override
    public void missing(int index) {
      versions[index] = 0;
      context.largeReads().note(read.keys().get(index), 0);
    }

    @Override
    public void withdrawn(int index) {
      drop(index);
      neededBytes -= sizes[index];
      sizes[index] = 0;
    }

    private void drop(int index) {
      if (values[index] instanceof Resp.Encoded encoded) {
        encoded.bytes().release();
      }
      MemoryPool.SharedValue value = shared == null ? null : shared.remove(index);
      if (value != null) {
        value.leave();
      }
      values[index] = null;
    }

    private void dropValues() {
      for (int index = 0; index < values.length; index++) {
        drop(index);
      }
      memory.release(heldBytes);
      heldBytes = 0;
    }

    private boolean onEnd(@Nullable Throwable failure) {
      if (failure != null) {
        dropValues();
        boolean mayWait =
            lacksRoom
                && Causes.unwrap(failure) instanceof BadCommand
                && memory.couldEverTake(neededBytes);
        if (!mayWait) {
          return finish(Failures.ofRead(failure));
        }
      }
      lastReplyBytes = neededBytes;
      if (!lacksRoom) {
        Resp found = read.reply().apply(this);
        Collection<MemoryPool.SharedValue> large = shared == null ? List.of() : shared.values();
        return finish(heldBytes == 0 ? found : new Resp.Charged(found, heldBytes, large));
      }
      long bytes = neededBytes;
      for (int index = 0; index < values.length; index++) {
        withdrawn(index);
      }
      lacksRoom = false;
      awaitRoom(bytes);
      return false;
    }

    void awaitRoom(long bytes) {
      awaitedBytes = bytes;
      waiting.add(this);
      startWaiting();
    }

    boolean finish(Resp answer) {
      running--;
      return reply.complete(answer);
    }

    @Override
    public int size() {
      return versions.length;
    }

    @Override
    public Version version(int index) {
      return new Version(versions[index]);
    }

    @Override
    public Resp value(int index) {
      return requireNonNullElse(values[index], NULL);
    }
  }
}
