package dev.rangefence.net.internal;

import static dev.rangefence.net.internal.Echoes.CLIENT;
import static dev.rangefence.net.internal.Echoes.ECHO;
import static dev.rangefence.net.internal.Echoes.NODE;
import static dev.rangefence.net.internal.Echoes.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Echoes.Echo;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The test's thread takes a turn of a real loop. */
@EnabledOnOs(OS.LINUX)
class VisitTest {
  private static final Echo NOTE = new Echo("note", Bytes.EMPTY);

  @AutoClose private final Echoes echoes = new Echoes();
  private final ThreadFactory threads = new DefaultThreadFactory("visited", true);
  private final EventLoopGroup group = Sockets.newLoops(1, threads);
  private final NettyLoop loop = new NettyLoop(group.next(), 1, threads);
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final Semaphore arrived = new Semaphore(0);
  private boolean held;

  /** With no timer at all, Netty wakes each second. */
  @BeforeEach
  void letTheLoopSleep() {
    loop.schedule(Duration.ofHours(1), () -> {});
  }

  @AfterEach
  void end() throws InterruptedException {
    released.complete(null);
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    loop.release();
  }

  @Test
  void aFewMessagesLeaveWithoutTheLoopsThread() throws InterruptedException {
    List<Link<Echo>> links = open(3);
    holdTheLoopsThread();

    visit(() -> loop.execute(() -> links.forEach(link -> link.send(NOTE))));

    assertThat(arrived.tryAcquire(3, PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void anyNumberOfMessagesOnAFewLinksLeaveWithoutTheLoopsThread() throws InterruptedException {
    List<Link<Echo>> links = open(3);
    holdTheLoopsThread();

    visit(() -> {
      links.forEach(link -> link.send(NOTE));
      loop.execute(() -> links.forEach(link -> link.send(NOTE)));
    });

    assertThat(arrived.tryAcquire(6, PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void theRestLeaveThoughNoReplyWakesTheLoop() throws InterruptedException {
    List<Link<Echo>> links = open(5);

    visit(() -> links.forEach(link -> link.send(NOTE)));

    assertThat(arrived.tryAcquire(5, PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void tasksKeepTheirOrderWhicheverThreadRunsThem() {
    List<Integer> numbers = IntStream.range(0, 30).boxed().toList();
    List<Integer> run = new ArrayList<>();

    visit(() -> numbers.forEach(number -> loop.execute(() -> run.add(number))));

    settle();
    assertThat(run).isEqualTo(numbers);
  }

  @Test
  void aVisitorPassesNoQueuedTask() {
    holdTheLoopsThread();
    loop.execute(() -> {});

    assertThat(loop.tryVisit(() -> true)).isFalse();
  }

  @Test
  void aVisitorDoesNotWaitForATimerThatBlocks() {
    CompletableFuture<Void> inside = new CompletableFuture<>();
    loop.schedule(0, () -> hold(inside));
    inside.join();

    assertThat(CompletableFuture.supplyAsync(() -> loop.tryVisit(() -> true)))
        .succeedsWithin(PATIENCE)
        .isEqualTo(false);
  }

  @Test
  void timersOfAVisitThatSendsNothingRingUnlessCancelled() {
    CompletableFuture<String> rang = new CompletableFuture<>();

    visit(() -> {
      loop.schedule(0, () -> rang.complete("cancelled")).cancel();
      loop.schedule(1_000_000, () -> rang.complete("wanted"));
    });

    assertThat(rang).succeedsWithin(PATIENCE).isEqualTo("wanted");
  }

  private void visit(Runnable task) {
    settle();
    CompletableFuture<Boolean> inLoop = new CompletableFuture<>();
    long end = System.nanoTime() + PATIENCE.toNanos();
    // A visit is rightly refused while the loop's thread is still inside.
    while (!inLoop.isDone() && System.nanoTime() - end < 0) {
      loop.tryVisit(() -> {
        task.run();
        return inLoop.complete(loop.inLoop());
      });
    }
    assertThat(inLoop).isCompletedWithValue(true);
  }

  /** Lets the loop's thread finish its tasks and fall asleep, unless it is held. */
  private void settle() {
    if (!held) {
      CompletableFuture.runAsync(() -> {}, group).join();
      LockSupport.parkNanos(100_000_000); // If that is too short, a test only proves less.
    }
  }

  /** Outside the loop's lock, where it also polls. */
  private void holdTheLoopsThread() {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    group.execute(() -> hold(begun));
    begun.join();
    held = true;
  }

  private void hold(CompletableFuture<Void> begun) {
    begun.complete(null);
    released.join();
  }

  /** To a server that greets, and then only counts. */
  private List<Link<Echo>> open(int count) {
    NettyServer server = echoes.bind(NODE, Security.none());
    server.serve(
        ECHO,
        List.<Loop>of(echoes.loops.next()),
        link -> {
          link.send(NOTE);
          return (call, note) -> arrived.release();
        });
    NettyNetwork network = new NettyNetwork(CLIENT, Security.none());
    Semaphore greeted = new Semaphore(0);
    List<Link<Echo>> links =
        CompletableFuture.supplyAsync(
                () ->
                    Stream.generate(() ->
                            network.connect(
                                server.address(), ECHO, loop, (call, note) -> greeted.release()))
                        .limit(count)
                        .toList(),
                loop)
            .join();
    greeted.acquireUninterruptibly(count);
    return links;
  }
}
