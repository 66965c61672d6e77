package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.client.Batch;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** An import into an open cluster, beside applications that write. */
class OvertakenImportIT {
  private static final String GRANT = "{\"key\": \"%s\", \"value\": \"editor\"}\n";

  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.STORAGE, 1)
              .withCount(Role.CACHE, 1)
              .withCount(Role.GATEWAY, 0));

  private final Cli cli = Cli.on(CLUSTER);

  @Test
  void withNoFlagItWritesNothingIntoAnOpenCluster(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("grants"), GRANT.formatted("fay"));
    cli.ok("delete", "fay");

    cli.run("import", file).fails(3, "is open", "--overwrite", "Nothing was written");
    cli.run("get", "fay").exits(1);
  }

  @Test
  void aPipeWithABadLineWritesNothing() {
    byte[] lines = (GRANT.formatted("gus") + "nonsense").getBytes(UTF_8);

    cli.reading(lines).run("import", "--overwrite").fails(2, "line 2", "Nothing was written");

    cli.run("get", "gus").exits(1);
  }

  @Test
  void aSecondRunIsRefusedInAnyOrderAndByAnyWayUnlessItIsMeant(@TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("grants"), GRANT.formatted("ada") + GRANT.formatted("bob"));
    byte[] turned = (GRANT.formatted("bob") + GRANT.formatted("ada")).getBytes(UTF_8);
    cli.ok("import", file, "--overwrite");
    cli.ok("delete", "ada");
    cli.ok("put", "bob", "revoked");

    cli.run("import", file, "--overwrite").fails(3, "before", "Nothing was written", "--again");
    cli.reading(turned).run("import", "--overwrite").fails(3, "before");
    byte[] longer = (Files.readString(file) + GRANT.formatted("new")).getBytes(UTF_8);
    cli.reading(longer).run("import", "--overwrite").fails(3, "before");
    cli.reading(GRANT.formatted("new").getBytes(UTF_8)).ok("import", "--overwrite");

    cli.run("get", "ada").exits(1);
    assertThat(cli.ok("get", "bob").out()).isEqualTo("revoked");
    cli.ok("import", file, "--overwrite", "--again");
    assertThat(cli.ok("get", "ada").out()).isEqualTo("editor");
  }

  @Test
  void ofTwoRunsAtOnceOnlyOneWrites(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("grants"), GRANT.formatted("cy"));
    Runnable otherRun =
        () -> {
          cli.ok("import", file, "--overwrite");
          cli.ok("delete", "cy");
        };

    try (RangefenceClient client = CLUSTER.newClient()) {
      assertThatThrownBy(
              () -> run(beforeFirstWrite(client, otherRun), "--overwrite", file.toString()))
          .hasMessageContaining("before");
    }

    cli.run("get", "cy").exits(1);
  }

  @Test
  void anOldExportUndoesNoRevocationAndNoDelete(@TempDir Path folder) throws IOException {
    List.of("old-put", "old-delete", "old-edit").forEach(key -> cli.ok("put", key, "editor"));
    Path file = folder.resolve("export");
    cli.ok("export", file);
    cli.ok("put", "old-put", "none");
    cli.ok("delete", "old-delete");
    String edit = "\"old-edit\",\"value\":\"%s\"";
    Files.writeString(
        file, Files.readString(file).replace(edit.formatted("editor"), edit.formatted("viewer")));

    cli.run("import", file, "--if-absent").fails(3, "deleted keys", "Nothing was written");
    cli.run("import", file, "--overwrite").fails(1, "left out 2 of the lines");
    cli.reading(Files.readAllBytes(file)).run("import", "--overwrite").fails(1, "left out");

    assertThat(cli.ok("get", "old-put").out()).isEqualTo("none");
    cli.run("get", "old-delete").exits(1);
    assertThat(cli.ok("get", "old-edit").out()).isEqualTo("viewer");
  }

  /** Each cluster counts its versions from the start, so they often match. */
  @Test
  void aVersionOfAnotherClusterIsNoCondition() {
    cli.ok("put", "twin", "none");
    String line =
        "{\"key\": \"twin\", \"value\": \"editor\", \"version\": %s, \"cluster\": \"other\"}"
            .formatted(cli.ok("get", "twin", "--json").json().get("version"));

    cli.reading(line.getBytes(UTF_8))
        .run("import", "--overwrite", "--partial")
        .fails(2, "of the cluster other");

    assertThat(cli.ok("get", "twin").out()).isEqualTo("none");
  }

  @Test
  void ifAbsentUndoesNoDelete(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("grants"), GRANT.formatted("jo"));
    cli.ok("put", "jo", "editor");
    cli.ok("delete", "jo");

    cli.run("import", file, "--if-absent").fails(3, "deleted keys", "Nothing was written");

    cli.run("get", "jo").exits(1);
  }

  /** A write that is acknowledged and not sent stands in for one whose loss was accepted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImportDoesNotEndWellIfAWriteHasBeenLost(boolean hadAValue, @TempDir Path folder)
      throws Exception {
    Key key = Key.of("lost-" + hadAValue);
    Path file =
        Files.writeString(folder.resolve("grants"), GRANT.formatted("kim") + GRANT.formatted(key));
    try (RangefenceClient client = CLUSTER.newClient()) {
      Version last = client.put(hadAValue ? key : Key.of("kim"), Bytes.utf8("older"));
      var acknowledged = new WriteOutcome.Committed(new Version(last.value() + 1));
      RangefenceClient losing =
          proxy((_, method, arguments) ->
              method.getName().equals("write") && key.equals(arguments[0])
                  ? CompletableFuture.completedFuture(acknowledged)
                  : method.invoke(client, arguments));

      assertThatThrownBy(() -> run(losing, "--overwrite", "--again", file.toString()))
          .hasMessageContainingAll("no longer has 1 of the lines", "line 2");
    }
  }

  @Test
  void anImportEndsWellIfItsKeysAreChangedOrDeletedBehindIt(@TempDir Path folder) throws Exception {
    Path file =
        Files.writeString(
            folder.resolve("grants"), GRANT.formatted("lee") + GRANT.formatted("max"));
    AtomicBoolean revoked = new AtomicBoolean();
    try (RangefenceClient client = CLUSTER.newClient()) {
      InvocationHandler calls =
          (_, method, arguments) -> {
            if (arguments != null && arguments[0] instanceof Batch && !revoked.getAndSet(true)) {
              client.put(Key.of("lee"), Bytes.utf8("revoked"));
              client.delete(Key.of("max"));
            }
            return method.invoke(client, arguments);
          };

      run(proxy(calls), "--overwrite", file.toString());

      assertThat(client.get(Key.of("lee")).value().toUtf8()).isEqualTo("revoked");
    }
  }

  private static void run(RangefenceClient client, String... arguments) throws Exception {
    ImportCommand command = new ImportCommand(client);
    new CommandLine(command)
        .registerConverter(Duration.class, _ -> Duration.ZERO)
        .parseArgs(arguments);
    command.call();
  }

  private static RangefenceClient beforeFirstWrite(RangefenceClient client, Runnable step) {
    AtomicBoolean taken = new AtomicBoolean();
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (method.getName().equals("write") && !taken.getAndSet(true)) {
            step.run();
          }
          return method.invoke(client, arguments);
        };
    return proxy(calls);
  }

  private static RangefenceClient proxy(InvocationHandler calls) {
    return (RangefenceClient)
        Proxy.newProxyInstance(
            Thread.currentThread().getContextClassLoader(),
            new Class<?>[] {RangefenceClient.class},
            calls);
  }
}
