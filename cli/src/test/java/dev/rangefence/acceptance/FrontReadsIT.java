package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Role;
import dev.rangefence.decoder.Decoder;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Each way to read a fronted key, from memory and then from SQL. The cluster has TLS, and keeps its
 * own keys in the database that it fronts.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class FrontReadsIT {
  private static final Key ROW = Key.of("sql/t/1");
  private static final Key OTHER_ROW = Key.of("sql/t/2");

  private static ApplicationDatabase database;
  private static LocalCluster cluster;
  private static RangefenceClient client;

  @Parameter private boolean inMemory;

  @BeforeAll
  static void start() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    database = new ApplicationDatabase();
    String url = database.url().replaceAll(",[^/]*", "") + "&sslmode=disable"; // No standby.
    cluster =
        LocalCluster.temporary(
            ClusterSpec.defaults()
                .withTls()
                .withStore(url)
                .withSetting(Role.CACHE, "front", url)
                .withSetting(Role.GATEWAY, "plain-writes", "*"));
    client = cluster.newClient();
    database.psql("create table t as select generate_series(1, 2) id, 0 n");
    Cli cli = Cli.on(cluster).with("RANGEFENCE_FRONT", url);
    cli.ok("user", "add", "narrow", "--rights", "read", "--prefix", ROW);
    cli.run("get", ROW).fails(3, "the cluster fronts nothing");
    cli.ok("front", "add", "t", "--table", "t", "--by", "id", "--columns", "n");
    database.psql("create table grants(securable int, grantee text, privilege text)");
    cli.run("front", "add", "acl", "--table", "grants", "--by", "securable").fails(2, "--columns");
    String columns = "--columns=securable,grantee,privilege";
    cli.ok("front", "add", "acl", "--table", "grants", "--by", "securable", columns);
  }

  @BeforeParameterizedClassInvocation
  static void choose(boolean inMemory) {
    database.awaitMemoryOf(cluster);
    if (!inMemory) {
      try (FrontAdmin admin = new FrontAdmin(database.url())) {
        admin.pause("t");
      }
    }
  }

  @AfterAll
  static void stop() throws IOException {
    try (ApplicationDatabase _ = database;
        LocalCluster _ = cluster;
        RangefenceClient _ = client) {
      // They close in the reverse order.
    }
  }

  @Test
  void aDecoderGivesTheLatestRowsAndKeepsThoseFromMemory() {
    Decoder<List<Integer>> decoder = Decoder.of(client, rows -> List.of(numberIn(rows)), 1 << 20);
    for (int n = 0; n < 5; n++) {
      database.psql("update t set n = " + n);
      assertThat(decoder.get(ROW)).contains(List.of(n));
    }
    if (inMemory) {
      Eventually.passes(() -> assertThat(decoder.get(ROW)).isSameAs(decoder.get(ROW)));
    }
  }

  @Test
  void aReadOfFrontedAndStoredKeysIsOfOneInstant() throws Exception {
    Key stored = Key.of("follower");
    database.psql("update t set n = 0");
    client.put(stored, Bytes.utf8("0"));
    FutureTask<Void> writer =
        new FutureTask<>(() -> {
          try (Connection sql = DriverManager.getConnection(database.url());
              Statement statement = sql.createStatement()) {
            for (int n = 1; n <= 500; n++) {
              statement.execute("update t set n = n + 1");
              client.put(stored, Bytes.utf8(String.valueOf(n)));
            }
          }
          return null;
        });
    Thread.ofPlatform().start(writer);

    try (RangefenceClient reader = cluster.newClient()) {
      while (!writer.isDone()) {
        assertFollows(reader.getAll(List.of(stored, ROW, OTHER_ROW)));
        assertFollows(
            reader.snapshot(view -> Stream.of(stored, ROW, OTHER_ROW).map(view::get).toList()));
      }
    } finally {
      writer.get();
    }
  }

  private static void assertFollows(List<Versioned> answers) {
    List<Integer> numbers = answers.stream().map(it -> numberIn(it.value())).toList();
    assertThat(numbers.get(1)).isEqualTo(numbers.get(2)).isIn(numbers.get(0), numbers.get(0) + 1);
  }

  @Test
  void aUserReadsOnlyUnderItsPrefixes() {
    try (ClusterAccess access = cluster.accessWith(cluster.keyring().ofUser("narrow").forClient());
        RangefenceClient narrow = access.clientBuilder().build()) {
      assertThat(narrow.get(ROW).found()).isTrue();
      assertThatThrownBy(() -> narrow.getAll(List.of(ROW, OTHER_ROW)))
          .hasMessageContaining("credentials");

      Caller<CacheMessage> caller =
          new Caller<>(access.network(), CacheMessage.PROTOCOL, access.loop());
      Request together = new Request.ReadTogether(List.of(ROW, OTHER_ROW));
      assertThat(
              caller
                  .call(cluster.node("cache-1").address(), together, Duration.ofSeconds(30))
                  .join())
          .isInstanceOfSatisfying(
              Reply.Refused.class, no -> assertThat(no.why()).isEqualTo(Refusal.FORBIDDEN));
    }
  }

  @Test
  void aStepAtTheGatewayRepeatsEarlierAnswersOnlyIfTheirRowsChanged() throws Exception {
    database.psql("update t set n = 7");
    try (Jedis redis = gateway()) {
      assertThat(text(send(redis, "RF.READ", bytes("GET"), ROW, "GET", OTHER_ROW)))
          .containsSubsequence("[{\"n\":7}]", "[{\"n\":7}]");
      List<?> first = send(redis, "RF.STEP", bytes("0"), "GET", ROW);

      List<?> second = send(redis, "RF.STEP", (byte[]) first.getFirst(), "GET", OTHER_ROW);
      assertThat(second.get(1)).isNull();

      database.psql("update t set n = 8");
      List<?> third = send(redis, "RF.STEP", (byte[]) second.getFirst(), "GET", "none");
      assertThat(text(third.get(1))).containsSubsequence("[{\"n\":8}]", "[{\"n\":8}]");
    }
  }

  @Test
  void aKeyWithNoRowsIsAbsentInEveryInterface() throws Exception {
    Key none = Key.of("sql/t/404");
    assertThat(client.getAll(List.of(ROW, none)))
        .extracting(Versioned::found)
        .containsExactly(true, false);
    assertThat(Decoder.of(client, Bytes::toUtf8, 1 << 20).get(none)).isEmpty();
    Cli.on(cluster).run("get", none).exits(1);
    try (Jedis redis = gateway()) {
      assertThat(redis.get(none.toUtf8())).isNull();
      assertThat(text(send(redis, "RF.STEP", bytes("0"), "GET", none))).contains("[[null, -");
    }
  }

  @Test
  void aKeyThatNoRetryCanReadIsNotCalledUnavailable() throws Exception {
    try (Jedis redis = gateway()) {
      for (String key : List.of("sql/t/01", "sql/nameless/1")) {
        assertThatThrownBy(() -> client.get(Key.of(key)))
            .isInstanceOfSatisfying(
                ReadException.class, e -> assertThat(e.reason()).isEqualTo(Reason.DENIED));
        assertThatThrownBy(() -> redis.get(key)).hasMessageStartingWith("ERR ");
      }
    }
  }

  @Test
  void rowsPastTheLimitAreTooLarge() {
    database.psql(
        "insert into grants select -n, repeat('x', n * 1000000) from unnest('{9, 10, 17}'::int[])"
            + " n");
    try (RangefenceClient patient =
        cluster.access().clientBuilder().readTimeout(Duration.ofMinutes(1)).build()) {
      assertTooLarge(patient, "sql/acl/-17");
      if (!inMemory) {
        assertTooLarge(patient, "sql/acl/-9", "sql/acl/-10", "sql/t/1");
      }
    } finally {
      database.psql("delete from grants where securable < 0");
    }
  }

  private static void assertTooLarge(RangefenceClient reader, String... keys) {
    assertThatThrownBy(() -> reader.getAll(Stream.of(keys).map(Key::of).toList()))
        .isInstanceOfSatisfying(
            ReadException.class, e -> assertThat(e.reason()).isEqualTo(Reason.TOO_LARGE));
  }

  @Test
  void existsCountsTheKeysThatHaveRows() throws Exception {
    try (Jedis redis = gateway()) {
      assertThat(redis.exists("none", "sql/t/404", ROW.toUtf8())).isOne();
      try (Transaction queued = redis.multi()) {
        queued.exists("sql/t/404");
        queued.exists(ROW.toUtf8());
        assertThat(queued.exec()).containsExactly(false, true);
      }
    }
  }

  @Test
  void aSnapshotMayHaveManyThousandKeys() {
    database.psql("update t set n = 3");
    try (RangefenceClient patient =
        cluster.access().clientBuilder().readTimeout(Duration.ofMinutes(1)).build()) {
      List<Versioned> answers =
          patient.snapshot(view ->
              IntStream.range(0, 9 * 1024)
                  .mapToObj(id -> Key.of("sql/t/" + id))
                  .gather(Gatherers.windowFixed(1024))
                  .flatMap(step -> view.getAll(step).stream())
                  .toList());
      assertThat(answers.stream().map(it -> it.found() ? it.value().toUtf8() : null))
          .hasSize(9 * 1024)
          .startsWith(null, "[{\"n\":3}]", "[{\"n\":3}]", null);
    }
  }

  @Test
  void theManualsCheckAllowsOnlyWhomARowAllows() throws IOException {
    String check =
        Files.readAllLines(Cli.CHECKOUT.resolve("docs/front.md")).stream()
            .filter(line -> line.contains("| jq "))
            .findFirst()
            .orElseThrow();
    Object[] command = {"-c", "cd \"$0\"; bin/" + check, Cli.CHECKOUT};
    Cli shell = Cli.of("bash").with("RANGEFENCE_DIR", cluster.folder());
    database.psql("delete from grants");
    shell.run(command).exits(1);
    database.psql("insert into grants values (42, 'bob', 'read')");
    shell.run(command).exits(1);
    database.psql("insert into grants values (42, 'alice', 'read')");
    shell.ok(command);
  }

  @SuppressWarnings("deprecation") // The successor takes no SSLContext.
  private static Jedis gateway() throws Exception {
    var user = cluster.keyring().ofUser("admin");
    Address gateway = cluster.node("gateway-1").address();
    return new Jedis(
        gateway.host(),
        gateway.port(),
        DefaultJedisClientConfig.builder()
            .ssl(true)
            .sslSocketFactory(Web.trusting(user).getSocketFactory())
            .user(user.login().user())
            .password(user.login().secret())
            .timeoutMillis(30_000)
            .build());
  }

  private static List<?> send(Jedis redis, String command, byte[] first, Object... rest) {
    byte[][] words =
        Stream.concat(Stream.of(first), Stream.of(rest).map(FrontReadsIT::bytes))
            .toArray(byte[][]::new);
    return (List<?>) redis.sendCommand(() -> bytes(command), words);
  }

  private static byte[] bytes(Object word) {
    return word.toString().getBytes(UTF_8);
  }

  private static String text(Object reply) {
    return String.valueOf(SafeEncoder.encodeObject(reply));
  }

  private static int numberIn(Bytes value) {
    return Integer.parseInt(value.toUtf8().replaceAll("\\D", ""));
  }
}
