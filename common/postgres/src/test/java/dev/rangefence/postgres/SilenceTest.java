package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.store.Write;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Ruling;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that falls silent frees its thread, and leaves its write in doubt. */
@Timeout(
    value = 120,
    threadMode = ThreadMode.SEPARATE_THREAD) // No interrupt ends a socket's write.
class SilenceTest {
  @TempDir Path folder;

  private LocalPostgres server;
  private Relay relay;
  private Node node;

  @BeforeEach
  void grant() throws IOException {
    server = Servers.startWithTls(folder.resolve("pg"));
    relay = new Relay(server.port());
    node = new Node(server.url());
    node.install(TOKEN);
    assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
  }

  @AfterEach
  void stop() {
    Servers.close(node, relay, server);
  }

  @ParameterizedTest
  @ValueSource(strings = {"disable", "require"})
  void aWriteThatDoesNotFitTheSocketsBufferEnds(String sslMode) throws SQLException {
    Relay.Hold hold = writeIntoSilence(sslMode, Bytes.wrap(new byte[Limits.MAX_VALUE_BYTES]));
    hold.release();
  }

  @ParameterizedTest
  @ValueSource(strings = {"disable", "require"})
  void aWriteMayCommitAfterItsSocketWasClosed(String sslMode) throws SQLException {
    Relay.Hold hold = writeIntoSilence(sslMode, Bytes.utf8("late"));
    assertThat(node.read("door")).isEqualTo("granted");

    hold.release();
    Servers.await(() -> "late".equals(node.read("door")));
  }

  /**
   * An {@link SQLException} leaves the write in doubt, where {@link NotApplied} would refuse it.
   */
  private Relay.Hold writeIntoSilence(String sslMode, Bytes value) throws SQLException {
    String url = server.url().replace(":" + server.port(), ":" + relay.port());
    Ruling.Open ruling = new Ruling.Open(node.instance().id(), CommitLevel.NONE);
    List<Write> writes = List.of(Write.of(Key.of("door"), Version.of(TOKEN, 2), value));
    try (Connection connection =
        Connections.to(url + "&sslmode=" + sslMode, null).getConnection()) {
      connection.setNetworkTimeout(Runnable::run, 500);
      Relay.Hold hold = relay.silenceOpenConnections();

      assertThatThrownBy(() ->
              Changes.write(new SqlSession(connection, ruling), List.of(new Changes.Run(writes))))
          .isInstanceOf(SQLException.class);
      assertThat(connection.isClosed()).isTrue();
      return hold;
    }
  }
}
