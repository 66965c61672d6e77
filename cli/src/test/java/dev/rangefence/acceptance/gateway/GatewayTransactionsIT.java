package dev.rangefence.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import redis.clients.jedis.Transaction;
import redis.clients.jedis.exceptions.JedisDataException;

/** MULTI, batches and listings, as Jedis sends them to a real cluster. */
class GatewayTransactionsIT {
  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(ClusterSpec.defaults().withPlainWrites("*"));

  private static final Address GATEWAY = CLUSTER.node("gateway-1").address();

  @AutoClose private final Jedis redis = connect();
  @AutoClose private final Jedis other = connect();

  @Test
  void aTransactionReadsAndOneThatWritesChangesNothing() {
    redis.mset("{t}a", "old", "{t}b", "old");

    assertThat(exec(redis, "GET {t}a", "EXISTS {t}a {t}c", "PING")).isEqualTo("[old, 1, PONG]");
    assertThat(call(redis, "WATCH {t}a")).contains("RF.BATCH");
    try (Transaction queued = redis.multi()) {
      queued.set("{t}a", "new");
      queued.del("{t}b");
      assertThatThrownBy(queued::exec).hasMessageStartingWith("EXECABORT");
    }
    assertThat(redis.mget("{t}a", "{t}b")).containsExactly("old", "old");
  }

  @Test
  void aCheckedKeyThatIsCreatedAndDeletedAgainStopsABatch() {
    String write = " CAS {c}b " + exactAbsence("{c}b") + " 1";
    String check = "RF.BATCH IF {c}a " + exactAbsence("{c}a");
    other.set("{c}a", "granted");
    other.del("{c}a");
    assertThat(call(redis, check + write)).startsWith("CONFLICT").contains("clause 1");

    check = "RF.BATCH IF {c}a " + exactAbsence("{c}a");
    other.set("{c}beside", "v");
    other.del("{c}beside");
    assertThat(call(redis, check + write)).matches("\\d+");
  }

  @Test
  void aLateFirstGrantUndoesNoRevocationByDelete() {
    String late = exactAbsence("{g}acl");
    other.set("{g}acl", "editor");
    other.del("{g}acl");

    assertThat(call(redis, "RF.CAS {g}acl " + late + " editor")).startsWith("CONFLICT -");
    assertThat(call(redis, "RF.BATCH CAS {g}acl " + late + " editor")).startsWith("CONFLICT -");
    assertThat(redis.exists("{g}acl")).isFalse();
    assertThat(call(redis, "RF.BATCH CAS {g}acl " + exactAbsence("{g}acl") + " v")).matches("\\d+");
    assertThat(call(redis, "RF.CAS {g}new " + exactAbsence("{g}new") + " v")).matches("\\d+");
  }

  private String exactAbsence(String key) {
    String reply = call(redis, "RF.GET " + key + " EXACT");
    assertThat(reply).matches("\\[null, -\\d+]");
    return reply.substring("[null, ".length(), reply.length() - 1);
  }

  @Test
  void aListingComesWholeOrInPagesAndCanBeChecked() {
    redis.mset("{s}/t/b", "", "{s}/t/a", "", "{s}/t/c", "", "{s}/u", "");

    assertThat(call(redis, "RF.PAGE {s}/t/ COUNT 2")).isEqualTo("[{s}/t/b, [{s}/t/a, {s}/t/b]]");
    assertThat(call(redis, "RF.LIST {s}/t/ AFTER {s}/t/b")).isEqualTo("[null, [{s}/t/c]]");
    assertThat(exec(redis, "RF.LIST {s}/u", "EXISTS elsewhere")).isEqualTo("[[null, [{s}/u]], 0]");
    assertThat(call(redis, "RF.LIST untagged")).startsWith("ERR");
    assertThat(call(redis, "RF.PAGE {s} COUNT 0")).startsWith("ERR");

    for (int i = 0; i < 1001; i++) {
      other.set("{s}/v/" + i, "");
    }
    assertThat(call(redis, "RF.LIST {s}/v/")).startsWith("[null, ").contains("{s}/v/999]");
    String unchanged = "RF.BATCH IFLIST {s}/v/ " + lastWordOf(redis, "RF.LIST {s}/v/ EXACT");
    assertThat(call(redis, unchanged)).isEqualTo("OK");
    other.set("{s}/v/new", "");
    assertThat(call(redis, unchanged)).startsWith("CONFLICT prefix");
  }

  private static String lastWordOf(Jedis link, String command) {
    String reply = call(link, command);
    return reply.substring(reply.lastIndexOf(' ') + 1, reply.length() - 1);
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
          String result = "CONFLICT";
          while (result.startsWith("CONFLICT") || result.startsWith("REFUSED")) {
            String[] now =
                exec(link, "RF.GET {bank}a", "RF.GET {bank}b")
                    .replaceAll("[^\\d,]", "")
                    .split(",", -1);
            int a = Integer.parseInt(now[0]);
            int b = Integer.parseInt(now[2]);
            assertThat(a + b).isEqualTo(1000);
            result =
                call(
                    link,
                    "RF.BATCH CAS {bank}a %s %d CAS {bank}b %s %d"
                        .formatted(now[1], a - 1, now[3], b + 1));
          }
          assertThat(result).matches("\\d+");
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
