package dev.rangefence.net.internal;

import static dev.rangefence.net.internal.Echoes.CLIENT;
import static dev.rangefence.net.internal.Echoes.ECHO;
import static dev.rangefence.net.internal.Echoes.NODE;
import static dev.rangefence.net.internal.Echoes.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Echoes.Echo;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Real sockets on one loop, which open, exchange seeded messages and close side by side. */
@EnabledOnOs(OS.LINUX)
class LoopKindsTest {
  private static final Echo GREETING = new Echo("right behind the welcome", Bytes.EMPTY);

  @AutoClose private final Echoes echoes = new Echoes();
  private final ThreadFactory threads = new DefaultThreadFactory("kind", true);
  private final NettyNetwork network = new NettyNetwork(CLIENT, Security.none());
  private final Set<Thread> readers = ConcurrentHashMap.newKeySet();
  private final AtomicInteger inside = new AtomicInteger();
  private final AtomicInteger prepared = new AtomicInteger();
  private EventLoopGroup group = Sockets.newLoops(1, threads);
  private NettyLoop loop = new NettyLoop(group.next(), 3, threads);

  @AfterEach
  void everyThreadEndsWithTheLoop() throws InterruptedException {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    loop.release();
    for (Thread reader : readers) {
      reader.join(PATIENCE.toMillis());
      assertThat(reader.isAlive()).isFalse();
    }
  }

  @Test
  void spareThreadsHelpWithManyLinksAndTakeTurnsInTheLoop() {
    talk(64);

    assertThat(readers).hasSizeGreaterThan(1);
    assertThat(prepared).hasPositiveValue();
  }

  @Test
  void spareThreadsStayAwayFromALoopThatKeepsUp() {
    talk(1);

    assertThat(readers).hasSize(1);
  }

  /** The test's thread plays a spare one. */
  @Test
  void aTimerThatAlreadyWaitsForTheLockCanStillBeCancelled() {
    Thread own = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    CompletableFuture<Void> rang = new CompletableFuture<>();

    loop.crew()
        .runInside(() -> {
          Timer timer = loop.schedule(0, () -> rang.complete(null));
          while (own.getState() != Thread.State.BLOCKED) {
            Thread.onSpinWait();
          }
          timer.cancel();
        });

    CompletableFuture.runAsync(() -> {}, loop).join();
    assertThat(rang).isNotDone();
  }

  /** As on Netty 4.1, or without epoll. */
  @Test
  void aLoopWithNoNativeSocketsWorksAlone() throws InterruptedException {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    group = new MultiThreadIoEventLoopGroup(1, threads, EpollIoHandler.newFactory());
    loop = new NettyLoop(group.next(), 3, threads);

    talk(16);

    assertThat(readers).hasSize(1);
  }

  private void talk(int links) {
    NettyServer server = echoes.bind(NODE, Security.none());
    server.serve(
        ECHO,
        List.<Loop>of(echoes.loops.next(), echoes.loops.next()),
        link -> {
          link.send(GREETING);
          return link::send;
        });
    List<Talker> talkers =
        IntStream.range(0, links).mapToObj(seed -> new Talker(server.address(), seed)).toList();
    talkers.forEach(talker -> loop.execute(talker::dial));
    talkers.forEach(talker -> assertThat(talker.done).succeedsWithin(PATIENCE));
  }

  /** Closes each link while replies are on their way, so that sockets' numbers are soon reused. */
  private final class Talker implements Receiver.Preparing<Echo> {
    final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Address server;
    private final Random random;
    private final Queue<Echo> expected = new ArrayDeque<>();
    private Link<Echo> link;
    private int heard;
    private volatile Echo lastPrepared;

    Talker(Address server, int seed) {
      this.server = server;
      this.random = new Random(seed);
    }

    void dial() {
      expected.clear();
      expected.add(GREETING);
      link = network.connect(server, ECHO, loop, this);
      send();
    }

    private void send() {
      byte[] body = new byte[heard == 150 ? 6 << 20 : random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(body);
      Echo echo = new Echo("", Bytes.wrap(body));
      expected.add(echo);
      link.send(1, echo);
    }

    @Override
    public boolean wantsToPrepare() {
      return true;
    }

    @Override
    public void prepare(Echo echo) {
      assertThat(loop.inLoop()).isFalse();
      lastPrepared = echo;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onMessage(long call, Echo echo) {
      prepared.addAndGet(echo == lastPrepared ? 1 : 0);
      assertThat(inside.incrementAndGet()).isOne();
      readers.add(Thread.currentThread());
      assertThat(echo).isEqualTo(expected.remove());
      send();
      if (++heard % 100 == 0) {
        link.close();
      }
      inside.decrementAndGet();
    }

    @Override
    public void onClosed(Closure why) {
      if (!why.reason().equals("closed by this end")) {
        done.completeExceptionally(new AssertionError(why));
      } else if (heard < 400) {
        dial();
      } else {
        done.complete(null);
      }
    }
  }
}
