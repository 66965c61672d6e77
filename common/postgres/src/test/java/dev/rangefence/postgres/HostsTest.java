package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HostsTest {
  @Test
  void aLoginThatIsUnderWayWhenABetterHostIsFoundLeadsThere(@TempDir Path folder) throws Exception {
    try (LocalPostgres server = Servers.start(folder.resolve("data"));
        Relay former = new Relay(server.port())) {
      Hosts hosts =
          Connections.to(server.url().replace("//", "//127.0.0.1:" + former.port() + ","), null);
      hosts.stopLearning();
      Relay.Hold hold = former.silenceAllConnections();
      FutureTask<Connection> login = new FutureTask<>(hosts::getConnection);
      Thread.startVirtualThread(login);
      hold.awaitFirstBytes();

      hosts.startWith(1);
      hold.release();

      try (Connection connection = login.get()) {
        assertThat(connection.getMetaData().getURL()).contains(":" + server.port() + "/");
      }
    }
  }
}
