package dev.rangefence.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.launcher.Output.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.apache.commons.io.IOUtils;

/**
 * A catalog's hot check, in one SQL query and on fronted tables: find a table by its three names,
 * and give its row if the user or one of its groups may read it. 200 users ask for 500 tables.
 */
final class CatalogCheck {
  private static final String QUERY =
      """
      with recursive me(id) as (select ?::bigint
        union select g.securable from me join grants g on g.grantee = me.id and g.privilege = 0)
      select t.properties from entities c
        join entities n on (n.catalog_id, n.parent_id, n.kind) = (c.id, c.id, 6)
        join entities t on (t.catalog_id, t.parent_id, t.kind) = (c.id, n.id, 7)
      where (c.catalog_id, c.parent_id, c.kind) = (0, 0, 4) and c.name = ? and n.name = ? and t.name = ?
        and exists (select from grants g where g.securable in (c.id, n.id, t.id) and g.privilege > 0
          and g.grantee + 0 in (select id from me)
          and (g.expires = 0 or g.expires > extract(epoch from now()) * 1000))
      """;

  private static final int QUESTIONS = 10_000;
  private static final String DENIED = "";

  private record Question(long user, String catalog, String namespace, String table) {}

  private interface Way {
    String answer(Question question) throws SQLException;
  }

  private CatalogCheck() {}

  static void load(ApplicationDatabase database, FrontAdmin admin) throws IOException {
    database.psql(
        IOUtils.resourceToString("/dev/rangefence/bench/catalog.sql", UTF_8), "vacuum analyze");
    admin.add(
        "name", "entities", List.of("catalog_id", "parent_id", "kind", "name"), List.of("id"));
    admin.add("entity", "entities", List.of("id"), List.of("properties"));
    admin.add("member", "grants", List.of("grantee", "privilege"), List.of("securable"));
    admin.add("acl", "grants", List.of("securable"), List.of("grantee", "privilege", "expires"));
  }

  /** Every answer is compared with the one that SQL gave beforehand. */
  static Table measure(String url, RangefenceClient client, int runs, int seconds)
      throws SQLException {
    try (Connection sql =
            DriverManager.getConnection(
                url + "&options=-c%20jit=off%20-c%20plan_cache_mode=force_generic_plan");
        PreparedStatement query = sql.prepareStatement(QUERY)) {
      RandomGenerator random = new SplittableRandom(1);
      List<Question> questions = new ArrayList<>();
      List<String> texts = new ArrayList<>();
      for (int i = 0; i < QUESTIONS; i++) {
        int t = 80 * random.nextInt(500);
        long user = 10_000L + random.nextInt(200);
        questions.add(new Question(user, "c" + (1 + t / 5000), "n" + t / 250, "t" + t));
        texts.add(inSql(query, questions.getLast()));
      }
      List<String> rows = texts.stream().map(CatalogCheck::asRows).toList();
      Way fronted = asked -> client.snapshot(view -> inSteps(view, asked));
      Table figures = new Table("RUN", "CATALOG CHECK IN SQL", "ON FRONTED TABLES");
      for (int run = 0; run <= runs; run++) {
        figures.row(
            run == 0 ? "warm-up" : run,
            time(asked -> inSql(query, asked), questions, texts, seconds),
            time(fronted, questions, rows, run == 0 ? 3 * seconds : seconds));
      }
      return figures;
    }
  }

  private static String asRows(String text) {
    return text.equals(DENIED)
        ? DENIED
        : "[{\"properties\":\"" + text.replace("\"", "\\\"") + "\"}]";
  }

  private static String time(Way way, List<Question> questions, List<String> right, int seconds)
      throws SQLException {
    LongStream.Builder times = LongStream.builder();
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    for (int i = 0; System.nanoTime() - endNanos < 0; i = (i + 1) % QUESTIONS) {
      long startNanos = System.nanoTime();
      String answer = way.answer(questions.get(i));
      times.add(System.nanoTime() - startNanos);
      if (!answer.equals(right.get(i))) {
        throw new ClusterException("a wrong answer for " + questions.get(i));
      }
    }
    long[] nanos = times.build().sorted().toArray();
    return "%.0f us, p99 %.0f us"
        .formatted(nanos[nanos.length / 2] / 1e3, nanos[(int) (nanos.length * 0.99)] / 1e3);
  }

  private static String inSql(PreparedStatement query, Question asked) throws SQLException {
    query.setLong(1, asked.user());
    query.setString(2, asked.catalog());
    query.setString(3, asked.namespace());
    query.setString(4, asked.table());
    try (ResultSet row = query.executeQuery()) {
      return row.next() ? row.getString(1) : DENIED;
    }
  }

  private static String inSteps(Snapshot view, Question asked) {
    long catalog = idOf(view, "0/0/4/" + asked.catalog());
    long namespace = idOf(view, catalog + "/" + catalog + "/6/" + asked.namespace());
    long table = idOf(view, catalog + "/" + namespace + "/7/" + asked.table());
    Set<Long> principals = principalsOf(view, asked.user());
    List<Versioned> found =
        view.getAll(
            List.of(
                Key.of("sql/entity/" + table),
                Key.of("sql/acl/" + catalog),
                Key.of("sql/acl/" + namespace),
                Key.of("sql/acl/" + table)));
    for (Versioned acl : found.subList(1, found.size())) {
      long[] grants = numbersIn(acl);
      for (int at = 0; at < grants.length; at += 3) {
        long expires = grants[at + 2];
        if (grants[at + 1] > 0
            && principals.contains(grants[at])
            && (expires == 0 || expires > System.currentTimeMillis())) {
          return found.getFirst().value().toUtf8();
        }
      }
    }
    return DENIED;
  }

  private static Set<Long> principalsOf(Snapshot view, long user) {
    Set<Long> principals = new HashSet<>(List.of(user));
    List<Key> level = List.of(Key.of("sql/member/" + user + "/0"));
    while (!level.isEmpty()) {
      List<Key> next = new ArrayList<>();
      for (Versioned groups : view.getAll(level)) {
        for (long group : numbersIn(groups)) {
          if (principals.add(group)) {
            next.add(Key.of("sql/member/" + group + "/0"));
          }
        }
      }
      level = next;
    }
    return principals;
  }

  private static long idOf(Snapshot view, String name) {
    return numbersIn(view.get(Key.of("sql/name/" + name)))[0];
  }

  /** For rows whose columns are all natural numbers. */
  private static long[] numbersIn(Versioned rows) {
    LongStream.Builder numbers = LongStream.builder();
    long number = -1;
    for (ByteBuffer json = (rows.found() ? rows.value() : Bytes.EMPTY).asBuffer();
        json.hasRemaining(); ) {
      int digit = json.get() - '0';
      if (digit >= 0 && digit <= 9) {
        number = Math.max(number, 0) * 10 + digit;
      } else if (number >= 0) {
        numbers.add(number);
        number = -1;
      }
    }
    return numbers.build().toArray();
  }
}
