package dev.rangefence.postgres;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.postgres.Lookups.Unconfirmed;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

@Timeout(120)
class LaneTest {
  @Test
  void aRequestNeverGoesUnderARulingFromBeforeItCame(@TempDir Path folder) throws IOException {
    Gate gate = new Gate(new Ruling.Open(1, CommitLevel.NONE));
    CompletableFuture<Void> connecting = new CompletableFuture<>();
    CompletableFuture<Void> mayConnect = new CompletableFuture<>();
    try (LocalPostgres server = Servers.start(folder.resolve("data"))) {
      Supplier<HikariDataSource> slowPools =
          () -> {
            connecting.complete(null);
            mayConnect.join();
            HikariDataSource pool = new HikariDataSource();
            pool.setJdbcUrl(server.url());
            return pool;
          };
      Lane.Query<String, Long> whichInstance =
          (session, batch) -> Collections.nCopies(batch.size(), session.instance());
      try (SqlSessions sessions = new SqlSessions(gate, slowPools, () -> null);
          Lane<String, Long> lane = new Lane<>("test", 1, sessions, whichInstance, _ -> 1)) {
        Lane.Job<String, Long> early = lane.offer("early");
        connecting.join();
        gate.follow(new Ruling.Open(2, CommitLevel.NONE));
        Lane.Job<String, Long> late = lane.offer("late");
        mayConnect.complete(null);

        assertThat(early.answer.join()).isEqualTo(1);
        assertThat(late.answer.join()).isEqualTo(2);
      }
    }
  }

  @Test
  void largeValuesAreFetchedOnlyAsFastAsTheyAreTaken(@TempDir Path folder) throws IOException {
    try (LocalPostgres server = Servers.start(folder.resolve("data"));
        Node node = new Node(server.url())) {
      node.install(Node.TOKEN);
      node.write("large", 1, "x".repeat(Limits.MAX_VALUE_BYTES));
      List<Lane.Job<Key, Unconfirmed<Stored>>> jobs =
          Stream.generate(() -> node.storage.lanes().reads.offer(Key.of("large")))
              .limit(40)
              .toList();

      while (!jobs.isEmpty()) {
        Servers.await(() -> readersAreIdle(server));
        Map<Boolean, List<Lane.Job<Key, Unconfirmed<Stored>>>> fetched =
            jobs.stream().collect(partitioningBy(job -> job.answer.isDone()));
        assertThat(fetched.get(true)).hasSizeLessThanOrEqualTo(12);
        fetched.get(true).forEach(job -> job.consumed.complete(null));
        jobs = fetched.get(false);
      }
    }
  }

  @Test
  void anErrorFailsItsCallAndTheLaneGoesOnWithAnotherConnection(@TempDir Path folder)
      throws IOException {
    Lane.Query<Boolean, Integer> whichSession =
        (session, batch) -> {
          if (batch.getFirst()) {
            throw new OutOfMemoryError("planted");
          }
          return List.of(session.connection().unwrap(PGConnection.class).getBackendPID());
        };
    try (LocalPostgres server = Servers.start(folder.resolve("data"));
        SqlSessions sessions =
            new SqlSessions(
                new Gate(new Ruling.Open(1, CommitLevel.NONE)),
                () -> Connections.pool(Connections.to(server.url(), null), 1),
                () -> null);
        Lane<Boolean, Integer> lane = new Lane<>("test", 1, sessions, whichSession, _ -> 1)) {
      int before = lane.offer(false).answer.join();

      assertThatThrownBy(lane.offer(true).answer::join).hasMessageContaining("planted");
      assertThat(lane.offer(false).answer.join()).isNotEqualTo(before);
    }
  }

  @Test
  void requestsInAHurryGetHalfOfEachBatchBesideAFlood(@TempDir Path folder) throws IOException {
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
    Lane.Query<String, List<String>> whichBatch =
        (_, batch) -> {
          busy.complete(null);
          mayGoOn.join();
          return Collections.nCopies(batch.size(), batch);
        };
    try (LocalPostgres server = Servers.start(folder.resolve("data"));
        SqlSessions sessions =
            new SqlSessions(
                new Gate(new Ruling.Open(1, CommitLevel.NONE)),
                () -> Connections.pool(Connections.to(server.url(), null), 1),
                () -> null);
        Lane<String, List<String>> lane = new Lane<>("test", 1, sessions, whichBatch, _ -> 1)) {
      lane.offer("first");
      busy.join();
      Lane.Job<String, List<String>> oldest = lane.offer("flood");
      for (int i = 0; i < 1000; i++) {
        lane.offer("flood");
      }
      for (int i = 0; i < 1000; i++) {
        lane.offerAhead("hurried");
      }
      mayGoOn.complete(null);

      assertThat(oldest.answer.join()).hasSize(128).filteredOn("hurried"::equals).hasSize(64);
    }
  }

  @Test
  void aWriteInAHurryThatCannotLeaveInTimeIsRefused(@TempDir Path folder) throws IOException {
    try (LocalPostgres server = Servers.start(folder.resolve("data"));
        Node node = new Node(server.url())) {
      node.install(Node.TOKEN);
      node.storage.lanes().writes.close(); // As if its threads were busy for good.
      Write write = Write.of(Key.of("k"), Version.of(Node.TOKEN, 1), Bytes.EMPTY);

      WriteResult result = node.await(store -> store.writeSoon(write, 100_000_000));

      assertThat(result).isEqualTo(new WriteResult.Refused(WriteResult.Reason.OVERLOADED, ""));
    }
  }

  private static boolean readersAreIdle(LocalPostgres server) {
    return server
        .sql(
            "select bool_and(state = 'idle' and state_change < now() - '300 ms'::interval)"
                + " from pg_stat_activity where application_name = 'rangefence'")
        .equals("t");
  }
}
