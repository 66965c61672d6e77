package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real Patroni calls the hook of the manual. Patroni's user may be unable to read the checkout, so
 * {@code rangefence} is a script here, which notes its calls and fails while a file exists.
 */
@Timeout(600)
final class PatroniIT {
  private static final Path PATRONI = Path.of("/usr/bin/patroni");
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int MEMBERS = 3;
  private static final int LEADER = 0;
  private static final int DRILL = 1;

  @TempDir Path folder;

  @AutoClose private final ReservedPorts ports = ReservedPorts.any(3 * MEMBERS);
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  private final Process[] patronis = new Process[MEMBERS];

  @Test
  void theHookAdoptsOnlyTheHolderOfTheLeaderLockAndOutlastsTheControllers() throws Exception {
    Installed.require(LocalPostgres.available() && Files.isExecutable(PATRONI), "Patroni");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    Path down = Files.createFile(folder.resolve("controllers-are-down"));
    script(
        "rangefence",
        "#!/bin/sh\necho \"$2\" >>tried; [ ! -e %s ] && echo \"$2\" >>adopted\n".formatted(down));
    for (int member = 0; member < MEMBERS; member++) {
      start(member);
    }
    await("the hook has tried twice", () -> lines("tried").size() > 1);
    Files.delete(down);
    await("the leader is adopted", () -> lines("adopted").contains(database(LEADER)));
    await("the standby runs", () -> answers(DRILL, "/replica", "GET", "", ""));

    assertThat(answers(LEADER, "/config", "PATCH", "{\"pause\": true}", "")).isTrue();
    await("it is paused", () -> answers(DRILL, "/patroni", "GET", "", "\"pause\": true"));
    await("it is promoted", () -> promote(DRILL));
    patronis[DRILL].destroy();
    patronis[DRILL].waitFor();
    start(DRILL);

    await(
        "the drill's hook has asked three times, or has gone on",
        () -> lines("asked" + DRILL).size() > 2 || lines("tried").contains(database(DRILL)));
    assertThat(lines("tried")).containsOnly(database(LEADER));
  }

  @AfterEach
  void stop() {
    // A paused Patroni leaves its database running, and that is no child of it.
    List<ProcessHandle> all = new ArrayList<>();
    for (int member = 0; member < MEMBERS; member++) {
      if (patronis[member] != null) {
        all.add(patronis[member].toHandle());
      }
      lines("db" + member + "/postmaster.pid").stream()
          .limit(1)
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
          .forEach(all::add);
    }
    List.copyOf(all).forEach(process -> process.descendants().forEach(all::add));
    all.forEach(ProcessHandle::destroyForcibly);
    all.forEach(process -> Waiting.until(Duration.ofSeconds(1), () -> !process.isAlive()));
  }

  private void start(int member) throws IOException {
    script("hook" + member, manualsHook(member));
    String partners =
        IntStream.range(0, MEMBERS)
            .filter(other -> other != member)
            .mapToObj(other -> '"' + address(2 * MEMBERS + other) + '"')
            .collect(Collectors.joining(", "));
    Path settings =
        Files.writeString(
            folder.resolve("patroni" + member + ".yml"),
            """
            scope: test
            name: db%1$d
            watchdog: {mode: "off"}
            restapi: {listen: "%2$s", connect_address: "%2$s"}
            raft: {data_dir: raft%1$d, self_addr: "%3$s", partner_addrs: [%4$s]}
            %5$s:
              pg_hba: [host all all 127.0.0.1/32 trust, host replication all 127.0.0.1/32 trust]
              initdb: [no-sync]
              dcs: {ttl: 60, loop_wait: 1, retry_timeout: 20}
            postgresql:
              listen: "%6$s"
              connect_address: "%6$s"
              data_dir: %7$s/db%1$d
              pgpass: %7$s/pgpass%1$d
              bin_dir: %8$s
              basebackup: {checkpoint: fast}
              parameters: {unix_socket_directories: "", shared_buffers: 16MB}
              authentication: {superuser: {username: postgres}, replication: {username: copier, password: x}}
              callbacks: {on_start: "%7$s/hook%1$d %6$s", on_role_change: "%7$s/hook%1$d %6$s"}
            """
                .formatted(
                    member,
                    address(MEMBERS + member),
                    address(2 * MEMBERS + member),
                    partners,
                    member == LEADER ? "bootstrap" : "unused",
                    database(member),
                    folder,
                    LocalPostgres.programs().orElseThrow()));
    List<String> command = new ArrayList<>();
    if ("root".equals(System.getProperty("user.name"))) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.addAll(List.of(PATRONI.toString(), settings.toString()));
    ProcessBuilder patroni = new ProcessBuilder(command).directory(folder.toFile());
    patroni.environment().clear();
    patroni.environment().put("PATH", folder + ":/usr/bin:/bin");
    patroni.redirectErrorStream(true).redirectOutput(folder.resolve("log" + member).toFile());
    patronis[member] = patroni.start();
  }

  /** With this member's port, and a note of each pause in its loop. */
  private String manualsHook(int member) throws IOException {
    Matcher hook =
        Pattern.compile("(?s)```sh\n(#!/bin/sh\n.*?)```")
            .matcher(Files.readString(Cli.CHECKOUT.resolve("docs/postgres.md")));
    assertThat(hook.find()).as("the manual has a hook").isTrue();
    return hook.group(1)
        .replace(":8008", ":" + ports.port(MEMBERS + member))
        .replace("sleep 1", "sleep 1; echo >>asked" + member);
  }

  private void script(String name, String text) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(folder.resolve(name), text),
        PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /** Says whether it is a primary now. A restart that Patroni had begun may end a try. */
  private boolean promote(int member) {
    String url = "jdbc:postgresql://" + database(member) + "/postgres?user=postgres";
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery(
              "select case when pg_is_in_recovery() then pg_promote() else true end");
      return row.next() && row.getBoolean(1);
    } catch (SQLException restarting) {
      return false;
    }
  }

  private boolean answers(int member, String path, String method, String body, String wanted) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address(MEMBERS + member) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(reply -> reply.statusCode() == 200 && reply.body().contains(wanted))
        .exceptionally(_ -> false)
        .join();
  }

  private void await(String what, BooleanSupplier condition) {
    assertThat(Waiting.until(PATIENCE, condition))
        .as(() -> what + "\n" + lines("log" + LEADER) + "\n" + lines("log" + DRILL))
        .isTrue();
  }

  private List<String> lines(String name) {
    try {
      Path file = folder.resolve(name);
      return Files.exists(file) ? Files.readAllLines(file) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String database(int member) {
    return address(member);
  }

  private String address(int port) {
    return "127.0.0.1:" + ports.port(port);
  }
}
