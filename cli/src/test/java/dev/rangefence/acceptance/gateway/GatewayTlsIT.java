package dev.rangefence.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Login;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.api.sync.RedisCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTlsIT {
  @Test
  void onlyKnownUsersGetInAndOnlyAsFarAsTheirRights(@TempDir Path folder) throws Exception {
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withTls()
            .withPlainWrites("admin,shop")
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.CACHE, 1);
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        RedisClient lettuce = RedisClient.create()) {
      Keyring keyring = cluster.keyring();
      Login admin = keyring.ofUser(Keyring.ADMIN).login();
      Login shop =
          keyring.setUser("shop", Set.of(Right.READ, Right.WRITE), List.of("{s}a")).login();
      Login exact =
          keyring.setUser("exact", Set.of(Right.READ, Right.WRITE), List.of("{s}e")).login();
      Login reader = keyring.setUser("reader", Set.of(Right.READ), List.of()).login();
      Address gateway = cluster.node("gateway-1").address();
      SslOptions trust =
          SslOptions.builder().trustManager(keyring.ofUser("reader").authority().toFile()).build();
      lettuce.setOptions(ClientOptions.builder().sslOptions(trust).build());

      assertThat(connect(lettuce, gateway, admin).set("key", "hush-hush")).isEqualTo("OK");
      assertThat(Waiting.until(Duration.ofSeconds(30), () -> getsIn(lettuce, gateway, reader)))
          .isTrue();
      RedisCommands<String, String> reading = connect(lettuce, gateway, reader);
      assertThat(reading.get("key")).isEqualTo("hush-hush");
      assertThatThrownBy(() -> reading.del("key")).hasMessageStartingWith("NOPERM");
      assertThat(getsIn(lettuce, gateway, new Login(admin.user(), reader.secret()))).isFalse();
      assertThatThrownBy(() -> lettuce.connect(RedisURI.create(gateway.host(), gateway.port())))
          .isInstanceOf(RedisConnectionException.class);

      RedisCommands<String, String> limited = connect(lettuce, gateway, shop);
      assertThat(limited.mset(Map.of("{s}a1", "key", "{s}a2", "key"))).isEqualTo("OK");
      Stream.<ThrowingCallable>of(
              () -> limited.get("key"),
              () -> limited.mget("{s}a1", "key"),
              () -> limited.exists("{s}a1", "key"),
              () -> limited.del("{s}a1", "{s}b"),
              () -> limited.mset(new TreeMap<>(Map.of("{s}a1", "v", "{s}b", "v"))))
          .forEach(call -> assertThatThrownBy(call).hasMessageStartingWith("NOPERM"));

      writesOnlyWithVersions(connect(lettuce, gateway, exact));

      // Nothing has been sublet, so only the end of all subleases can change the board (U1).
      String name = (String) call(reading, "RF.READ.SUBLET 0 GET unleased").get(1);
      Path board = Path.of(name.split(":", 3)[2]);
      Path before = Files.copy(board, folder.resolve("board"));
      keyring.removeUser("reader");
      assertThat(Waiting.until(Duration.ofSeconds(30), () -> !mayRead(reading))).isTrue();
      assertThat(Waiting.until(Duration.ofSeconds(30), () -> differ(before, board))).isTrue();
      assertThat(Files.readString(cluster.node("gateway-1").log()))
          .doesNotContain(admin.secret(), reader.secret(), "hush-hush");
    }
  }

  private static void writesOnlyWithVersions(RedisCommands<String, String> redis) {
    assertThatThrownBy(() -> redis.set("{s}e1", "v")).hasMessageContaining("plain-writes");
    String grant = "RF.BATCH CAS {s}e1 " + call(redis, "RF.GET {s}e1 EXACT").getLast() + " v";
    for (String outside : List.of(" CAD {s}a1 5", " IF {s}a1 5", " IFEMPTY {s}")) {
      assertThatThrownBy(() -> call(redis, grant + outside)).hasMessageStartingWith("NOPERM");
    }
    call(redis, grant);
    assertThat(redis.get("{s}e1")).isEqualTo("v");
  }

  private static boolean differ(Path one, Path other) {
    try {
      return Files.mismatch(one, other) >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Object> call(RedisCommands<String, String> redis, String command) {
    return StockClient.dispatch(redis, List.of(command.split(" ", -1)));
  }

  private static RedisCommands<String, String> connect(RedisClient client, Address to, Login as) {
    RedisURI uri =
        RedisURI.Builder.redis(to.host(), to.port())
            .withSsl(true)
            .withAuthentication(as.user(), as.secret())
            .build();
    return client.connect(uri).sync();
  }

  private static boolean getsIn(RedisClient client, Address to, Login as) {
    try {
      return connect(client, to, as).ping().equals("PONG");
    } catch (RedisConnectionException turnedAway) {
      return false;
    }
  }

  private static boolean mayRead(RedisCommands<String, String> commands) {
    try {
      return commands.get("key") != null;
    } catch (RedisCommandExecutionException turnedAway) {
      return false;
    }
  }
}
