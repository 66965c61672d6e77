package dev.rangefence.acceptance.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** A gateway with a small heap, whose clients ask for twenty times as much and read none of it. */
class GatewayMemoryIT {
  static final ClusterSpec SMALL_HEAP =
      ClusterSpec.defaults()
          .withPlainWrites("*")
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1)
          .withSetting(Role.GATEWAY, "threads", 2)
          .withJvmOptions(Role.GATEWAY, "-Xmx384m");

  private static final int PATIENCE_MILLIS = 30_000;

  @Test
  void anotherClientStillReadsTheLargestValue() throws Exception {
    byte[] large = new byte[16 << 20];
    new Random(1).nextBytes(large);
    List<Socket> stalled = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.temporary(SMALL_HEAP);
        RangefenceClient client = cluster.newClient()) {
      client.put(Key.of("large"), Bytes.wrap(large));
      Address gateway = cluster.node("gateway-1").address();
      for (int i = 0; i < 24; i++) {
        stalled.add(new Socket(gateway.host(), gateway.port()));
        stalled.getLast().getOutputStream().write("GET large\r\n".repeat(20).getBytes(US_ASCII));
      }

      try (Jedis jedis = new Jedis(gateway.host(), gateway.port(), PATIENCE_MILLIS)) {
        for (int i = 0; i < 5; i++) {
          assertThat(Waiting.until(Duration.ofMillis(PATIENCE_MILLIS), () -> reads(jedis, large)))
              .isTrue();
        }
      }
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  /** At first it competes with the others for memory, and can run out of time. */
  private static boolean reads(Jedis jedis, byte[] expected) {
    try {
      assertThat(jedis.get("large".getBytes(US_ASCII))).isEqualTo(expected);
      return true;
    } catch (JedisDataException late) {
      assertThat(late).hasMessageStartingWith("UNAVAILABLE");
      return false;
    }
  }
}
