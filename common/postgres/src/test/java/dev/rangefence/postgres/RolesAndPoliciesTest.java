package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store under a login that is no superuser, and that acts as its group. */
@Timeout(120)
class RolesAndPoliciesTest {
  @AutoClose private LocalPostgres server;
  private String url;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = Servers.start(folder);
    server.sql(
        """
        create role owners;
        create role app login in role owners;
        alter role app set role owners;
        grant create on database postgres to owners
        """);
    url = server.url().replace("user=rangefence", "user=app");
  }

  @Test
  void aPolicyThatHidesKeysFailsTheirReads() {
    try (Node node = new Node(url)) {
      node.install(Node.TOKEN);
      assertThat(node.write("ban", 1, "ada")).isEqualTo(Node.APPLIED);
      hide("objects", "value is not null");

      assertThatThrownBy(() -> node.read("ban")).hasMessageContaining("row-level security");
      assertThatThrownBy(() -> node.await(s -> s.versions(List.of(Key.of("ban")))))
          .hasMessageContaining("row-level security");
      assertThatThrownBy(() -> node.await(s -> s.list(Key.of("ban"), null, 1)))
          .hasMessageContaining("row-level security");

      server.sql("alter table rangefence.objects disable row level security");
      assertThat(node.read("ban")).isEqualTo("ada");
    }
  }

  @Test
  void anotherProgramsTriggerMayUseATableThatHasAPolicy() {
    try (Node node = new Node(url)) {
      node.install(Node.TOKEN);
      server.sql(
          """
          create table public.audit (key bytea);
          grant insert on public.audit to owners;
          alter table public.audit enable row level security;
          create policy adding on public.audit for insert with check (true);
          create function public.note() returns trigger language plpgsql as
            $$ begin insert into public.audit values (new.key); return null; end $$;
          create trigger note after insert on rangefence.objects
            for each row execute function public.note()
          """);

      assertThat(node.write("ban", 1, "ada")).isEqualTo(Node.APPLIED);
      assertThat(server.sql("select count(*) from public.audit")).isEqualTo("1");
    }
  }

  private void hide(String table, String rows) {
    server.sql(
        """
        create policy hiding on rangefence.%1$s using (not (%2$s));
        alter table rangefence.%1$s enable row level security, force row level security
        """
            .formatted(table, rows));
  }

  @Test
  void aLoginThatSetsItsRoleSeesItsOwnCommitWaitForTheStandby() throws SQLException {
    new Node(url).close();
    server.sql("alter system set synchronous_standby_names = 'absent'");
    server.sql("select pg_reload_conf()");
    Servers.await(() -> "1".equals(server.sql("select rangefence.awaited_standbys()")));
    server.sql("checkpoint"); // Only the checkpointer makes commits wait.
    long instance = Long.parseLong(server.sql("select rangefence.instance()"));

    Hosts hosts = Connections.to(url, null);
    Standbys standbys = new Standbys(hosts);
    try (Connection watcher = hosts.getConnection()) {
      assertThatCode(() -> standbys.proveWait(watcher, instance)).doesNotThrowAnyException();
    }
  }
}
