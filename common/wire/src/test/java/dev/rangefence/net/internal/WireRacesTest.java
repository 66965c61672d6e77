package dev.rangefence.net.internal;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.testkit.Races;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Netty's thread and a spare one use the same wire. */
final class WireRacesTest {
  private static final Codec<String> EMPTY = Codec.of((text, out) -> {}, in -> "");
  private static final IdleLoop IDLE = new IdleLoop();

  /** The test's threads do all the work. */
  private static final class IdleLoop extends DefaultEventLoop implements Crew.Driver {
    @Override
    public void drive(Crew crew) {}
  }

  /** A wire's socket and owner. Each byte that arrives is answered with a numbered frame. */
  private static final class Ends implements Socket, Buffers, Wire.Owner {
    final Crew crew = new Crew(IDLE, 1, Thread::new);
    final Wire wire = new Wire(crew, this, this);
    final Queue<Integer> unread = new ConcurrentLinkedQueue<>();
    final List<Integer> delivered = new ArrayList<>();
    final List<Long> written = new ArrayList<>();
    long lastCall;
    boolean failsOnce;
    boolean closed;
    boolean usedWhenClosed;
    Throwable failure;

    Ends() {
      wire.attach(this, null);
      wire.pause(false);
    }

    @Override
    public ByteBuf takeBatch() {
      return plain();
    }

    @Override
    public void giveBack(ByteBuf batch) {
      batch.clear();
    }

    @Override
    public ByteBuf plain() {
      return Unpooled.wrappedBuffer(new byte[64]).clear();
    }

    @Override
    public ByteBuf sealed() {
      return plain();
    }

    @Override
    public void start(Listener listener) {}

    @Override
    public boolean read(ByteBuf into) {
      for (Integer next = unread.poll(); next != null; next = unread.poll()) {
        into.writeByte(next);
      }
      usedWhenClosed |= closed;
      return true;
    }

    @Override
    public void write(ByteBuf from) {
      if (failsOnce) {
        failsOnce = false;
        from.skipBytes(FrameReader.HEADER_BYTES);
        throw new OutOfMemoryError("planted");
      }
      while (from.isReadable()) {
        written.add(from.skipBytes(Integer.BYTES).readLong());
      }
      usedWhenClosed |= closed;
    }

    @Override
    public void await(int bytes) {}

    @Override
    public void onBytes(ByteBuf bytes) {
      while (bytes.isReadable()) {
        delivered.add((int) bytes.readByte());
        send();
      }
    }

    @Override
    public void onBacklog() {}

    @Override
    public void onOver(Throwable thrown) {
      failure = thrown == null ? failure : thrown;
    }

    private void send() {
      wire.outbox().append(++lastCall, EMPTY, "", 0);
      wire.flushSoon();
    }

    void sendFromATask() {
      crew.runInside(this::send);
      work();
    }

    void arrive(int value) {
      unread.add(value);
      wire.onReadable(false);
      work();
    }

    void close() {
      wire.onClosing();
      closed = true;
    }

    private void work() {
      while (crew.hasJobs()) {
        crew.work();
      }
    }
  }

  @Test
  void aVisitorIsAloneInTheLoop() {
    Races.explore(() -> {
      Crew crew = Races.shared(new Crew(IDLE, 1, Thread::new));
      AtomicInteger inside = new AtomicInteger();
      Runnable task =
          () -> {
            require(inside.incrementAndGet() == 1, "one thread is inside");
            inside.decrementAndGet();
          };

      Races.run(
          () ->
              crew.tryInside(() -> {
                task.run();
                return true;
              }),
          () -> crew.runInside(task));
    });
  }

  @Test
  void readsAndSendsKeepTheirOrder() {
    Races.explore(() -> {
      Ends ends = Races.shared(new Ends());

      Races.run(
          () -> {
            ends.arrive(1);
            ends.arrive(2);
          },
          ends::sendFromATask);

      require(ends.delivered.equals(List.of(1, 2)), "both bytes arrived in order");
      require(ends.written.equals(List.of(1L, 2L, 3L)), "all frames left once and in order");
      require(ends.failure == null, "nothing failed");
    });
  }

  /** Its number may by then be another connection's. */
  @Test
  void nothingUsesASocketThatHasBeenClosed() {
    Races.explore(() -> {
      Ends ends = Races.shared(new Ends());

      Races.run(() -> ends.arrive(1), ends::close);

      require(!ends.usedWhenClosed && ends.failure == null, "the socket was left alone");
    });
  }

  @Test
  void noFrameFollowsOneThatWasLost() {
    Races.explore(() -> {
      Ends ends = Races.shared(new Ends());
      ends.failsOnce = true;

      Races.run(() -> ends.arrive(1), ends::sendFromATask);

      require(ends.written.isEmpty() && ends.failure != null, "the stream ended at the gap");
    });
  }
}
