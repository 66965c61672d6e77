package dev.rangefence.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** MULTI, WATCH and listings, as Jedis sends them to a real cluster. */
class GatewayTransactionsIT {
  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(ClusterSpec.defaults().withPlainWrites("*"));

  private static final Address GATEWAY = CLUSTER.node("gateway-1").address();

  @AutoClose private final Jedis redis = connect();
  @AutoClose private final Jedis other = connect();

  @Test
  void eachCommandOfATransactionSeesThoseBeforeIt() {
    redis.mset("{t}a", "old", "{t}b", "old");

    assertThat(
            exec(
                redis,
                "GET {t}a",
                "SET {t}a new",
                "GET {t}a",
                "SET {t}a no NX",
                "DEL {t}b {t}c",
                "EXISTS {t}a {t}b",
                "MSETNX {t}b x {t}c x",
                "PING"))
        .isEqualTo("[old, OK, new, null, 1, 1, 1, PONG]");
    assertThat(redis.mget("{t}a", "{t}b", "{t}c")).containsExactly("new", "x", "x");
    String grant =
        "RF.CAS {t}d " + call(redis, "RF.GET {t}d EXACT").replaceAll("[^-\\d]", "") + " v";
    assertThat(exec(redis, grant, "RF.GET {t}d")).matches("\\[(\\d+), \\[v, \\1]]");
    assertThat(exec(redis, "SET {t}a lost", grant)).startsWith("CONFLICT");
    assertThat(redis.get("{t}a")).isEqualTo("new");
  }

  @Test
  void aChangeToAWatchedKeyStopsATransactionThatReadsOrWrites() {
    for (String command : List.of("SET {w}b 1", "GET elsewhere")) {
      call(redis, "WATCH {w}a");
      other.set("{w}a", "changed");
      assertThat(exec(redis, command)).isEqualTo("null");
    }
    assertThat(redis.exists("{w}b")).isFalse();
    call(redis, "WATCH {w}a");
    assertThat(exec(redis, "SET {w}b 1")).isEqualTo("[OK]");
  }

  @Test
  void soDoesAKeyThatIsCreatedAndDeletedAgain() {
    for (String command : List.of("SET {c}b 1", "GET elsewhere")) {
      call(redis, "WATCH {c}a");
      other.set("{c}a", "granted");
      other.del("{c}a");
      assertThat(exec(redis, command)).isEqualTo("null");
    }
    call(redis, "WATCH {c}a");
    other.set("{c}beside", "v");
    other.del("{c}beside");
    assertThat(exec(redis, "SET {c}a 1")).isEqualTo("[OK]");
  }

  @Test
  void aLateFirstGrantUndoesNoRevocationByDelete() {
    String late = exactAbsence("{g}acl");
    other.set("{g}acl", "editor");
    other.del("{g}acl");

    assertThat(call(redis, "RF.CAS {g}acl " + late + " editor")).startsWith("CONFLICT -");
    assertThat(exec(redis, "RF.CAS {g}acl " + late + " editor")).startsWith("CONFLICT -");
    assertThat(redis.exists("{g}acl")).isFalse();
    assertThat(exec(redis, "RF.CAS {g}acl " + exactAbsence("{g}acl") + " v")).matches("\\[\\d+]");
    assertThat(call(redis, "RF.CAS {g}new " + exactAbsence("{g}new") + " v")).matches("\\d+");
  }

  private String exactAbsence(String key) {
    String reply = call(redis, "RF.GET " + key + " EXACT");
    assertThat(reply).matches("\\[null, -\\d+]");
    return reply.substring("[null, ".length(), reply.length() - 1);
  }

  @Test
  void aListingComesInPagesAndCanBeWatched() {
    redis.mset("{s}/t/b", "", "{s}/t/a", "", "{s}/t/c", "", "{s}/u", "");

    assertThat(call(redis, "RF.LIST {s}/t/ COUNT 2")).isEqualTo("[{s}/t/b, [{s}/t/a, {s}/t/b]]");
    assertThat(call(redis, "RF.LIST {s}/t/ AFTER {s}/t/b")).isEqualTo("[null, [{s}/t/c]]");
    assertThat(exec(redis, "RF.LIST {s}/u", "EXISTS elsewhere")).isEqualTo("[[null, [{s}/u]], 0]");
    assertThat(call(redis, "RF.LIST untagged")).startsWith("ERR");
    assertThat(call(redis, "RF.LIST {s} COUNT 0")).startsWith("ERR");

    assertThat(call(redis, "RF.WATCH {s}/v/")).isEqualTo("[]");
    other.set("{s}/v/new", "");
    assertThat(exec(redis, "DEL {s}/u")).isEqualTo("null");
    assertThat(call(redis, "RF.WATCH {s}/v/")).isEqualTo("[{s}/v/new]");
    assertThat(exec(redis, "DEL {s}/u")).isEqualTo("[1]");
  }

  @Test
  void aReadOnlyTransactionTakesThousandsOfKeysOfAnyTags() {
    redis.set("many-2999", "last");
    String[] gets = IntStream.range(0, 3000).mapToObj(i -> "GET many-" + i).toArray(String[]::new);

    assertThat(exec(redis, gets)).isEqualTo("[" + "null, ".repeat(2999) + "last]");
  }

  @Test
  void racingTransfersKeepTheTotalInEveryRead() throws Exception {
    redis.mset("{bank}a", "1000", "{bank}b", "0");
    Consumer<Jedis> transfer =
        link -> {
          String result = "null";
          while (result.equals("null") || result.startsWith("REFUSED")) {
            call(link, "WATCH {bank}a {bank}b");
            List<Integer> now =
                link.mget("{bank}a", "{bank}b").stream().map(Integer::valueOf).toList();
            assertThat(now.get(0) + now.get(1)).isEqualTo(1000);
            result =
                exec(link, "SET {bank}a " + (now.get(0) - 1), "SET {bank}b " + (now.get(1) + 1));
          }
          assertThat(result).isEqualTo("[OK, OK]");
        };
    Callable<Void> teller =
        () -> {
          try (Jedis link = connect()) {
            IntStream.range(0, 40).forEach(_ -> transfer.accept(link));
          }
          return null;
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Void>> tellers =
          IntStream.range(0, 4).mapToObj(_ -> threads.submit(teller)).toList();
      for (int i = 1; i <= 3; i++) {
        Cli.on(CLUSTER).ok("move", "{bank}", "--to", "cache-" + i);
      }
      for (Future<Void> done : tellers) {
        done.get();
      }
    }
    assertThat(redis.mget("{bank}a", "{bank}b")).containsExactly("840", "160");
  }

  private static Jedis connect() {
    return new Jedis(GATEWAY.host(), GATEWAY.port(), 30_000);
  }

  private static String exec(Jedis link, String... commands) {
    assertThat(call(link, "MULTI")).isEqualTo("OK");
    for (String command : commands) {
      assertThat(call(link, command)).isEqualTo("QUEUED");
    }
    return call(link, "EXEC");
  }

  /** The reply, or the error, as text. */
  private static String call(Jedis link, String command) {
    String[] words = command.split(" ", -1);
    try {
      return text(
          link.sendCommand(
              () -> words[0].getBytes(UTF_8), Arrays.copyOfRange(words, 1, words.length)));
    } catch (JedisDataException error) {
      return error.getMessage();
    }
  }

  private static String text(Object reply) {
    return switch (reply) {
      case null -> "null";
      case byte[] bytes -> new String(bytes, UTF_8);
      case List<?> items -> items.stream().map(GatewayTransactionsIT::text).toList().toString();
      default -> reply.toString();
    };
  }
}
