package dev.rangefence.acceptance.gateway;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.faults.Rule;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.async.RedisAsyncCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.SetParams;

/** Stock Redis clients against a real cluster. The test with faults goes last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GatewayIT {
  private static LocalCluster cluster;
  private static Address gateway;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.temporary(ClusterSpec.defaults().withFaults().withPlainWrites("*"));
    gateway = cluster.node("gateway-1").address();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void eachClientConnectsAndRunsTheCommands(StockClient client) throws Exception {
    client.assumeInstalled();
    String key = "user:" + client;
    try (StockClient.Connection redis = client.connect(gateway)) {
      assertThat(redis.call("SET " + key + " one XX")).isEqualTo("+");
      assertThat(redis.call("SET " + key + " two NX")).isEqualTo("+OK");
      assertThat(redis.call("SET " + key + " three NX")).isEqualTo("+");
      assertThat(redis.call("MGET " + key + " none " + key)).isEqualTo("+two  two");
      assertThat(redis.call("EXISTS " + key + " none")).isEqualTo("+1");
      assertThat(redis.call("SET " + key + " four EX 9")).startsWith("-ERR").contains("expiry");
      assertThat(redis.call("CLIENT TRACKING ON")).startsWith("-ERR").contains("stale");
      assertThat(redis.call("RF.CAS " + key + " 5 five")).startsWith("-CONFLICT");
      assertThat(redis.call("RF.CAS " + key + " 0 five")).startsWith("-REFUSED");
      assertThat(redis.call("DEL " + key + " none")).startsWith("-CROSSSLOT");
      assertThat(redis.call("MSET " + key + " six {" + key + "}:twin six")).isEqualTo("+OK");
      assertThat(redis.call("DEL " + key + " {" + key + "}:twin {" + key + "}:none"))
          .isEqualTo("+2");
      assertThat(redis.call("RF.GET " + key)).isEqualTo("+ 0");
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachClientRunsABatchOnceOnWhatItHasRead(StockClient client) throws Exception {
    client.assumeInstalled();
    String tag = "{batch:" + client + "}";
    try (StockClient.Connection redis = client.connect(gateway)) {
      String listed = redis.lastWordOf("RF.LIST " + tag + "in/ EXACT");
      String create = "CAS " + tag + "in/a " + redis.lastWordOf("RF.GET " + tag + "in/a EXACT");
      String batch = "RF.BATCH " + create + " v IFLIST " + tag + "in/ " + listed;

      assertThat(redis.call(batch)).matches("\\+\\d+");
      assertThat(redis.call("RF.BATCH IFLIST " + tag + "in/ " + listed))
          .startsWith("-CONFLICT prefix of clause 1");
      listed = redis.lastWordOf("RF.LIST " + tag + "in/ EXACT");
      String remove = "CAD " + tag + "in/a " + redis.lastWordOf("RF.GET " + tag + "in/a");
      assertThat(redis.call("RF.BATCH IFLIST " + tag + "in/ " + listed + " " + remove))
          .matches("\\+\\d+");
      assertThat(redis.call(batch)).matches("-CONFLICT -\\d+ is the key's version in clause 1.*");
      assertThat(redis.call("RF.BATCH IFEMPTY " + tag)).isEqualTo("+OK");
    }
  }

  @Test
  void jedisStoresBinaryDataAndItsTransactionsThatWriteChangeNothing() {
    byte[] key = {0, '\r', '\n', -1};
    byte[] value = new byte[200_000];
    new Random(1).nextBytes(value);
    try (var jedis = redis.clients.jedis.RedisClient.create(gateway.host(), gateway.port())) {
      jedis.set(key, value, SetParams.setParams().nx());
      assertThat(jedis.get(key)).isEqualTo(value);

      assertThatThrownBy(
              () -> {
                try (AbstractTransaction transaction = jedis.multi()) {
                  transaction.set("in-transaction", "x");
                  transaction.set("of-another-tag", "x");
                  transaction.exec();
                }
              })
          .isInstanceOf(JedisDataException.class);
      assertThat(jedis.exists("in-transaction")).isFalse();
      assertThat(jedis.set("after-transaction", "x")).isEqualTo("OK");
    }
  }

  /** On a busy machine so large a value can miss the 2 s, and must then get the error for that. */
  @Test
  void jedisStoresAValueOfFourMebibytes() {
    byte[] key = {'b', 'i', 'g'};
    byte[] value = new byte[4 << 20];
    new Random(1).nextBytes(value);
    try (var jedis = redis.clients.jedis.RedisClient.create(gateway.host(), gateway.port())) {
      assertThat(jedis.set(key, value)).isEqualTo("OK");
      assertThat(jedis.get(key)).isEqualTo(value);
    }
  }

  @Test
  void aLettucePipelineSeesItsOwnWritesInOrder() throws Exception {
    try (RedisClient client = RedisClient.create(RedisURI.create(gateway.host(), gateway.port()))) {
      RedisAsyncCommands<String, String> commands = client.connect().async();
      List<RedisFuture<String>> reads = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        commands.set("pipelined", "value " + i);
        reads.add(commands.get("pipelined"));
      }
      for (int i = 0; i < reads.size(); i++) {
        assertThat(reads.get(i).get()).isEqualTo("value " + i);
      }
    }
  }

  /** Jedis gives up after 2 s and ioredis's relay on a reconnect, so either fails this test. */
  @Test
  @Order(Integer.MAX_VALUE)
  void allClientsTogetherStayFreshAndConnectedThroughMovesAndFaults() throws Exception {
    Counters counters = new Counters();
    AtomicBoolean stop = new AtomicBoolean();
    List<Future<?>> workers = new ArrayList<>();
    try (StockClient.Connection spare = StockClient.LETTUCE.connect(gateway);
        ExecutorService threads = Executors.newCachedThreadPool();
        Churner churner = Churner.start(cluster.access(), 500, 1, _ -> {})) {
      Callable<String> spareWrite = counters.prepareSpare(spare);
      for (StockClient client : StockClient.values()) {
        if (client.whyMissing().isEmpty()) {
          workers.add(threads.submit(() -> work(client, counters, stop)));
        }
      }
      try {
        injectFaults(counters, () -> threads.submit(spareWrite));
      } finally {
        stop.set(true);
        for (Future<?> worker : workers) {
          worker.get();
        }
      }
      assertThat(churner.completed()).isPositive();
    }
    try (StockClient.Connection redis = StockClient.JEDIS.connect(gateway)) {
      counters.checkTotals(redis);
    }
  }

  private static Void work(StockClient client, Counters counters, AtomicBoolean stop)
      throws Exception {
    try (StockClient.Connection redis = client.connect(gateway)) {
      for (int round = 0; !stop.get(); round++) {
        counters.work(redis, round);
      }
    }
    return null;
  }

  /** The workers may spend a whole fault in reads, so one more write is started inside it. */
  private static void injectFaults(Counters counters, Supplier<Future<String>> startWrite)
      throws Exception {
    awaitWrites(counters);
    cluster.node("cache-1").pause();
    Waiting.sleep(ofSeconds(3));
    cluster.node("cache-1").resume();
    awaitWrites(counters);
    cluster.faults().add(Rule.hold("cache", "gateway"));
    Future<String> unheard = startWrite.get();
    Waiting.sleep(ofSeconds(3));
    assertThat(unheard.get()).matches("-(REFUSED|UNKNOWN) .*");
    cluster.faults().heal();
    awaitWrites(counters);
    cluster.node("cache-2").kill();
    awaitWrites(counters);
  }

  private static void awaitWrites(Counters counters) {
    long goal = counters.acknowledgedWrites() + 300;
    assertThat(Waiting.until(ofSeconds(60), () -> counters.acknowledgedWrites() >= goal)).isTrue();
  }
}
