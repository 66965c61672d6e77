package dev.rangefence.acceptance.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;

/**
 * Fuzzes both wire parsers, in a cache server and a gateway with little memory. They must stay up,
 * log no error, and answer rightly. {@code -Dfuzz.seed=N} tries other inputs.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FuzzIT {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int THREADS = 8;
  private static final int ROUNDS = 100;
  private static final int MEMORY_CAP_BYTES = 192 << 20;
  private static final String[] CAPS = {
    "-Xmx" + MEMORY_CAP_BYTES, "-XX:MaxDirectMemorySize=" + MEMORY_CAP_BYTES
  };
  private static final Pattern TROUBLE = Pattern.compile("ERROR|SEVERE|OutOf\\w*MemoryError|\tat ");
  private static final String BYSTANDER = "a key that no mutation comes near";

  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.STORAGE, 1)
              .withCount(Role.CACHE, 1)
              .withSetting(Role.CACHE, "memory", "32m")
              .withSetting(Role.CACHE, "threads", 2)
              .withSetting(Role.GATEWAY, "copy-memory", "8m")
              .withPlainWrites("*")
              .withJvmOptions(Role.CACHE, CAPS)
              .withJvmOptions(Role.GATEWAY, CAPS));

  static List<Wire> wires() {
    return List.of(
        new CacheWire(CLUSTER.node("cache-1").address()),
        new RedisWire(CLUSTER.node("gateway-1").address()));
  }

  @BeforeAll
  static void writeABystander() {
    try (Jedis redis = redis()) {
      redis.set(BYSTANDER, "intact");
    }
  }

  @AfterEach
  void bothAreUpAndAnswerRightly() throws Exception {
    for (LocalNode node : CLUSTER.nodes()) {
      List<String> log = Files.readAllLines(node.log());
      assertThat(log.stream().filter(TROUBLE.asPredicate()).limit(20))
          .as("the first errors in the log of %s", node)
          .isEmpty();
      assertThat(node.isRunning()).as("%s runs", node).isTrue();
    }
    assertFreshAnswers(1 << 20);
  }

  @ParameterizedTest
  @MethodSource("wires")
  void randomAndMutatedInput(Wire wire) throws Exception {
    List<Callable<Void>> fuzzers =
        IntStream.range(0, THREADS)
            .<Callable<Void>>mapToObj(i -> () -> fuzz(wire, new Mutator(SEED * THREADS + i)))
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      for (Future<Void> fuzzer : threads.invokeAll(fuzzers)) {
        fuzzer.get();
      }
    }
  }

  /** Each input has a connection of its own, since the first bad one ends it. */
  private static Void fuzz(Wire wire, Mutator mutator) throws IOException {
    List<byte[]> requests = wire.requests();
    for (int round = 0; round < ROUNDS; round++) {
      sendAlone(wire.connect(), mutator.noise());
      sendAlone(wire.connect(), mutator.mutate(wire.handshake()));
      sendAlone(wire.connectAndGreet(), mutator.noise());
      sendAlone(wire.connectAndGreet(), mutator.mutate(wire.frame(mutator.pick(requests))));
      for (int i = 0; i < 4; i++) {
        sendAlone(wire.connectAndGreet(), wire.frame(mutator.mutate(mutator.pick(requests))));
      }
    }
    return null;
  }

  @ParameterizedTest
  @MethodSource("wires")
  void lengthsPastEveryLimit(Wire wire) throws IOException {
    for (int bit = 24; bit < Long.SIZE; bit++) {
      for (long length : new long[] {(1L << bit) - 1, 1L << bit, -(1L << bit)}) {
        sendAlone(wire.connect(), wire.claim(length));
        sendAlone(wire.connectAndGreet(), wire.claim(length));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("wires")
  void manyRequestsThatClaimMuchAndSendLittle(Wire wire) throws Exception {
    holdHalfSent(wire, 1000, 100);
  }

  @ParameterizedTest
  @MethodSource("wires")
  void halfSentRequestsOfTwiceTheMemory(Wire wire) throws Exception {
    int half = Limits.MAX_VALUE_BYTES / 2;
    holdHalfSent(wire, 2 * MEMORY_CAP_BYTES / half, half);
  }

  /** Starts the largest write on each connection, and finishes none. Others must not suffer. */
  private static void holdHalfSent(Wire wire, int connections, int sentBytes) throws Exception {
    List<Socket> held = new ArrayList<>();
    byte[] start = new byte[sentBytes];
    try {
      for (int i = 0; i < connections; i++) {
        held.add(wire.connectAndGreet());
        Wire.offer(held.getLast(), wire.claim(Limits.MAX_VALUE_BYTES));
        Wire.offer(held.getLast(), start);
      }
      assertFreshAnswers(100);
    } finally {
      for (Socket socket : held) {
        Wire.finish(socket);
      }
    }
  }

  private static void sendAlone(Socket socket, byte[] input) throws IOException {
    Wire.offer(socket, input);
    Wire.finish(socket);
  }

  /** Writes through each port, and reads through the other. */
  private static void assertFreshAnswers(int valueBytes) throws Exception {
    String name = UUID.randomUUID().toString();
    try (RangefenceClient client = CLUSTER.newClient();
        Jedis redis = redis()) {
      assertThat(redis.get(BYSTANDER)).isEqualTo("intact");
      client.put(Key.of(name), Bytes.utf8("a".repeat(valueBytes)));
      assertThat(redis.get(name.getBytes(UTF_8))).hasSize(valueBytes).containsOnly('a');
      redis.set(name, "b".repeat(valueBytes));
      assertThat(client.get(Key.of(name)).value()).isEqualTo(Bytes.utf8("b".repeat(valueBytes)));
    }
  }

  private static Jedis redis() {
    Address gateway = CLUSTER.node("gateway-1").address();
    var config = DefaultJedisClientConfig.builder().serverDefaultProtocol();
    return new Jedis(
        gateway.host(), gateway.port(), config.timeoutMillis(Wire.PATIENCE_MILLIS).build());
  }
}
