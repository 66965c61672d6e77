package dev.rangefence.verify.front;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Reads pairs of keys in every way that applications can, each time between two SQL queries for the
 * same pair. A pair's number is a time, so it only rises, even across a crash that loses commits.
 * The answer must have one number for both keys, and that must lie between SQL's two.
 */
final class CheckedReaders implements AutoCloseable {
  /** What has been seen so far. */
  record Tally(
      long checked,
      long failed,
      long local,
      List<String> stale,
      List<String> torn,
      List<String> unreal) {
    Tally plus(Tally more) {
      return new Tally(
          checked + more.checked,
          failed + more.failed,
          local + more.local,
          Stream.concat(stale.stream(), more.stale.stream()).toList(),
          Stream.concat(torn.stream(), more.torn.stream()).toList(),
          Stream.concat(unreal.stream(), more.unreal.stream()).toList());
    }
  }

  private static final long NO_ROW = -1;
  private static final int MAX_KEPT = 100;

  /** The second column is the promise's one exception, counted from when a server came up. */
  private static final String QUERY =
      """
      select coalesce((select n from pairs where id = ? and side = 0), -1),
        coalesce((select clock_timestamp() < max(since) + '2 s' from lives), true)
      """;

  private final String url;
  private final LocalCluster cluster;
  private volatile RangefenceClient leasing;
  private volatile RangefenceClient plain;
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder checked = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final List<String> stale = new CopyOnWriteArrayList<>();
  private final List<String> torn = new CopyOnWriteArrayList<>();
  private final List<String> unreal = new CopyOnWriteArrayList<>();
  private final Address gateway;
  private Jedis redis;
  private volatile String lastFailure = "";
  private volatile boolean closed;

  CheckedReaders(LocalCluster cluster, String url, long seed) {
    this.url = url;
    this.cluster = cluster;
    connectClients();
    this.gateway = cluster.addresses(Role.GATEWAY).getFirst();
    this.redis = new Jedis(gateway.host(), gateway.port());
    Map<String, Function<List<Key>, List<String>>> ways = new LinkedHashMap<>();
    ways.put("getAll", keys -> texts(leasing.getAll(keys)));
    ways.put("getAll without copies", this::getAllWithoutCopies);
    ways.put(
        "snapshot", keys -> texts(leasing.snapshot(view -> keys.stream().map(view::get).toList())));
    ways.put("get", keys -> texts(List.of(leasing.get(keys.getLast()))));
    ways.put("MGET", this::mget);
    SplittableRandom seeds = new SplittableRandom(seed);
    ways.forEach((name, way) -> {
      RandomGenerator random = seeds.split();
      threads.add(Thread.ofPlatform().name(name).daemon().start(() -> readOn(way, random)));
    });
  }

  private void connectClients() {
    leasing = cluster.newClient();
    plain = cluster.clientBuilder().copies(Copies.NONE).build();
  }

  /** For a cluster that was created anew, which no running client follows. */
  void restartClients() {
    List<RangefenceClient> former = List.of(leasing, plain);
    connectClients();
    former.forEach(RangefenceClient::close);
  }

  /** As a process of its own, which can be paused. It answers each line with its tally. */
  static void main(String[] arguments) throws IOException {
    try (LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
        CheckedReaders readers =
            new CheckedReaders(cluster, arguments[1], Long.parseLong(arguments[2]))) {
      while (IO.readln() != null) {
        IO.println(new ObjectMapper().writeValueAsString(readers.tally()));
      }
    }
  }

  private static List<String> texts(List<Versioned> answers) {
    return answers.stream().map(answer -> answer.found() ? answer.value().toUtf8() : null).toList();
  }

  private @Nullable List<String> attempt(Function<List<Key>, List<String>> way, List<Key> keys) {
    try {
      return way.apply(keys);
    } catch (ReadException | JedisException e) {
      failed.increment();
      lastFailure = e.toString();
      return null;
    }
  }

  private List<String> getAllWithoutCopies(List<Key> keys) {
    return texts(plain.getAll(keys));
  }

  private List<String> mget(List<Key> keys) {
    if (redis.isBroken()) {
      redis.close();
      redis = new Jedis(gateway.host(), gateway.port());
    }
    return redis.mget(keys.stream().map(Key::toUtf8).toArray(String[]::new));
  }

  private void readOn(Function<List<Key>, List<String>> way, RandomGenerator random) {
    while (!closed) {
      // A crash ends the connection, so the two queries of a check are of one life.
      try (Connection connection = connect();
          PreparedStatement query = connection.prepareStatement(QUERY)) {
        while (!closed) {
          check(way, Pairs.toRead(random), query);
          Waiting.sleep(Duration.ofMillis(1));
        }
      } catch (SQLException down) {
        Waiting.sleep(Duration.ofMillis(10));
      }
    }
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url + "&targetServerType=primary&hostRecheckSeconds=0");
  }

  /** Checks each quiet pair now, so that an episode need not hope for a reader to come by. */
  void checkQuietPairs() throws SQLException {
    try (Connection connection = connect();
        PreparedStatement query = connection.prepareStatement(QUERY)) {
      for (int pair = Pairs.FIRST_QUIET; pair < Pairs.READ_IN_MAIN; pair++) {
        check(this::getAllWithoutCopies, pair, query);
      }
    }
  }

  /**
   * Reads many pairs at once, with each one's keys far apart, until it has seen so many states of
   * the table. The writers go on, so a read that is not of one instant is nearly always torn.
   */
  void checkWideReads(int states) {
    int pairs = Pairs.READ_IN_MAIN;
    List<Key> keys =
        IntStream.range(0, 2 * pairs)
            .mapToObj(i -> Pairs.keysOf(i % pairs).get(i / pairs))
            .toList();
    Set<List<String>> seen = new HashSet<>();
    BooleanSupplier read =
        () -> {
          List<String> values = attempt(this::getAllWithoutCopies, keys);
          if (values == null) {
            return false;
          }
          checked.increment();
          if (!values.subList(0, pairs).equals(values.subList(pairs, 2 * pairs))) {
            torn.add("%tT.%<tL: a getAll of %d pairs".formatted(System.currentTimeMillis(), pairs));
          }
          return seen.add(values) && seen.size() == states;
        };
    if (!Waiting.until(Duration.ofMinutes(1), read)) {
      throw new ClusterException("the table does not change");
    }
  }

  private record Seen(long number, boolean justAfterLoss) {
    static Seen by(PreparedStatement query) throws SQLException {
      try (ResultSet row = query.executeQuery()) {
        Invariant.check(row.next(), "the query has a row");
        return new Seen(row.getLong(1), row.getBoolean(2));
      }
    }
  }

  private void check(Function<List<Key>, List<String>> way, int pair, PreparedStatement query)
      throws SQLException {
    query.setInt(1, pair);
    Seen before = Seen.by(query);
    List<String> values = attempt(way, Pairs.keysOf(pair));
    if (values == null) {
      return;
    }
    long after = Seen.by(query).number();
    checked.increment();
    LongSummaryStatistics read =
        values.stream().mapToLong(CheckedReaders::numberIn).summaryStatistics();
    if (Pairs.isDetachable(pair) && before.number() != after) {
      return; // Its rows may have gone and come back.
    }
    List<String> kind = null;
    if (read.getMin() < before.number()) {
      kind = stale;
    } else if (!before.justAfterLoss() && read.getMin() != read.getMax()) {
      kind = torn;
    } else if (!before.justAfterLoss() && read.getMax() > after) {
      kind = unreal;
    }
    if (kind != null && kind.size() < MAX_KEPT) {
      kind.add(
          "%tT.%<tL: %s of pair %d gave %s, between %d and %d in SQL"
              .formatted(
                  System.currentTimeMillis(),
                  Thread.currentThread().getName(),
                  pair,
                  values,
                  before.number(),
                  after));
    }
  }

  /** Anything but no row or one row is below every number, and so counts as stale. */
  private static long numberIn(@Nullable String json) {
    if (json != null && json.matches("\\[\\{\"n\":\"\\d+\"}]")) {
      return Long.parseLong(json.replaceAll("\\D", ""));
    }
    return json == null ? NO_ROW : Long.MIN_VALUE;
  }

  String lastFailure() {
    return lastFailure;
  }

  Tally tally() {
    Invariant.check(closed || threads.stream().allMatch(Thread::isAlive), "every reader runs");
    return new Tally(
        checked.sum(),
        failed.sum(),
        leasing.stats().local(),
        List.copyOf(stale),
        List.copyOf(torn),
        List.copyOf(unreal));
  }

  @Override
  public void close() {
    closed = true;
    Waiting.until(Duration.ofSeconds(20), () -> threads.stream().noneMatch(Thread::isAlive));
    leasing.close();
    plain.close();
  }
}
