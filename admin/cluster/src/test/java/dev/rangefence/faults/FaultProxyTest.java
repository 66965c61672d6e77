package dev.rangefence.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.internal.Preamble;
import dev.rangefence.node.ReservedPorts;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** cache-1 talks to storage-1 through the proxy. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FaultProxyTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final byte[] PREAMBLE =
      ByteBufUtil.getBytes(
          new Preamble("cache-1", Role.CACHE, Preamble.Encryption.NONE).writeTo(Unpooled.buffer()));

  private record Ends(Socket cache, Socket storage) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      cache.close();
      storage.close();
    }
  }

  private FaultProxy proxy;
  private Faults faults;
  private ServerSocket node;
  private final ReservedPorts ports = ReservedPorts.any(1);
  private final int port = ports.port(0);

  @BeforeEach
  void start() throws IOException {
    proxy = FaultProxy.start(0);
    faults = new Faults(proxy.controlAddress());
    node = new ServerSocket(0, 8, LOOPBACK);
    faults.route(
        Route.to(
            "storage-1",
            Role.STORAGE,
            Address.loopback(port),
            Address.loopback(node.getLocalPort())));
  }

  @AfterEach
  void stop() throws IOException {
    proxy.close();
    node.close();
    ports.close();
  }

  @Test
  void aHeldWriteArrivesAtTheHealThoughItsSenderIsLongDead() throws IOException {
    try (Ends ends = connect()) {
      faults.add(Rule.hold("cache-1", "storage"));
      send(ends.cache, "late write");
      ends.cache.close();
      send(ends.storage, "anyone there?");
      assertSilent(ends.storage);
      send(ends.storage, "hello?");

      faults.heal();

      assertThat(ends.storage.getInputStream().readAllBytes()).asString().isEqualTo("late write");
    }
  }

  @Test
  void aStrandedWriteStaysBehindWhileItsSenderCarriesOn() throws IOException {
    Rule hold = Rule.hold("cache-1", "storage-1");
    try (Ends old = connect()) {
      faults.addAt(Bytes.utf8("key-7"), hold);
      assertCarries(old.cache, old.storage);
      send(old.cache, "write key-7");
      assertSilent(old.storage);
      faults.strand(hold);
      assertThat(old.cache.getInputStream().read()).isEqualTo(-1);
      try (Ends fresh = connect()) {
        assertCarries(fresh.cache, fresh.storage);
      }
      assertSilent(old.storage);

      faults.heal();

      assertThat(old.storage.getInputStream().readAllBytes()).asString().isEqualTo("write key-7");
    }
  }

  /** A read buffer that shrinks on a quiet link would split the marker. */
  @Test
  void aMarkerIsSeenInAMessageThatFollowsManySmallOnes() throws IOException {
    Rule hold = Rule.hold("cache-1", "storage-1");
    String value = "v".repeat(200);
    try (Ends ends = connect()) {
      for (int ping = 0; ping < 200; ping++) {
        assertCarries(ends.cache, ends.storage);
      }
      faults.addAt(Bytes.utf8(value), hold);

      send(ends.cache, "write " + value);

      assertSilent(ends.storage);
    }
  }

  @Test
  void aCutIsSilentAndOneWayAndAppliesToRepliesToo() throws IOException {
    try (Ends ends = connect()) {
      faults.add(Rule.cut("storage-1", "all"));
      assertCarries(ends.cache, ends.storage);
      send(ends.storage, "lost");
      ends.storage.close();
      assertSilent(ends.cache);

      faults.heal();

      assertThat(ends.cache.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void aConnectionThatLostNothingSurvivesACut() throws IOException {
    try (Ends ends = connect()) {
      Rule cut = Rule.cut("cache", "storage");
      faults.add(cut);
      faults.add(Rule.cut("cache-2", "storage"));
      faults.lift(cut);
      assertCarries(ends.cache, ends.storage);
      assertThat(faults.rules()).containsExactly(Rule.cut("cache-2", "storage"));
    }
  }

  @Test
  void aDelayKeepsOrder() throws IOException {
    try (Ends ends = connect()) {
      faults.add(Rule.delay("all", "all", Duration.ofMillis(200)));
      long start = System.nanoTime();
      send(ends.cache, "a");
      send(ends.cache, "b");
      assertThat(ends.storage.getInputStream().readNBytes(2)).asString().isEqualTo("ab");
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(199));
    }
  }

  @Test
  void aHoldPushesBackOnceItIsFullAndLosesNothing() throws Exception {
    byte[] flood = new byte[3 * Pipe.MAX_QUEUED_BYTES];
    new Random(1).nextBytes(flood);
    try (Ends ends = connect()) {
      faults.add(Rule.hold("cache", "storage"));
      CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> send(ends.cache, flood));
      assertThat(sent.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).get()).isNull();
      assertThat(sent).isNotDone();

      faults.heal();

      assertThat(ends.storage.getInputStream().readNBytes(flood.length)).isEqualTo(flood);
    }
  }

  /** When CPU is short, busy connections do the same to the proxy's virtual threads. */
  @Test
  @ExpectedToFail(
      value = "a new virtual thread waits until a carrier has nothing else to do",
      withExceptions = AssertionError.class)
  void aNewConnectionAndANewRuleWaitForNoBusyVirtualThread() throws Exception {
    int carriers = Runtime.getRuntime().availableProcessors();
    CountDownLatch busy = new CountDownLatch(carriers);
    CompletableFuture<Void> done =
        new CompletableFuture<Void>().orTimeout(300, TimeUnit.MILLISECONDS);
    for (int i = 0; i < carriers; i++) {
      Thread.startVirtualThread(() -> {
        busy.countDown();
        while (!done.isDone()) {
          Thread.onSpinWait();
        }
      });
    }
    busy.await();
    try (Ends ends = connect()) {
      faults.add(Rule.cut("cache-2", "storage"));
      assertCarries(ends.cache, ends.storage);
      assertThat(done.complete(null)).as("the carriers are still busy").isTrue();
    }
  }

  @Test
  void aNodeThatIsDownClosesItsCallers() throws IOException {
    node.close();
    try (Socket cache = new Socket(LOOPBACK, port)) {
      send(cache, PREAMBLE);
      assertThat(cache.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aBusyPortIsAClearError() {
    Route clash = Route.to("storage-2", Role.STORAGE, Address.loopback(port), Address.loopback(1));
    assertThatThrownBy(() -> faults.route(clash))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(":" + port);
  }

  private Ends connect() throws IOException {
    Socket cache = new Socket(LOOPBACK, port);
    send(cache, PREAMBLE);
    Socket storage = node.accept();
    assertThat(storage.getInputStream().readNBytes(PREAMBLE.length)).isEqualTo(PREAMBLE);
    return new Ends(cache, storage);
  }

  private static void assertCarries(Socket from, Socket to) throws IOException {
    send(from, "ping");
    assertThat(to.getInputStream().readNBytes(4)).asString().isEqualTo("ping");
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(300);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }

  private static void send(Socket socket, String text) {
    send(socket, text.getBytes(UTF_8));
  }

  private static void send(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
