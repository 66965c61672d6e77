package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LaneTest {
  @Test
  void aRequestNeverGoesUnderARulingFromBeforeItCame(@TempDir Path folder) throws IOException {
    Gate gate = new Gate(new Ruling.Open(1, CommitMark.NONE));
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
        gate.follow(new Ruling.Open(2, CommitMark.NONE));
        Lane.Job<String, Long> late = lane.offer("late");
        mayConnect.complete(null);

        assertThat(early.answer.join()).isEqualTo(1);
        assertThat(late.answer.join()).isEqualTo(2);
      }
    }
  }
}
