package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.client.Batch;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.Writer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** A revocation that is made while an import runs stays. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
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
  @Order(1)
  void whileAPipeFillsAnEmptyCluster() throws IOException {
    Process job = cli.builder("import").start();
    try (Writer lines = job.outputWriter(UTF_8)) {
      // More than the buffers hold, so that the command has begun to read.
      lines.append(GRANT.formatted("eve")).append("\n".repeat(1 << 18)).flush();
      cli.ok("put", "dan", "revoked");
      lines.append(GRANT.formatted("dan"));
    }

    assertThat(job.onExit().join().exitValue()).isEqualTo(3);
    assertThat(cli.ok("get", "dan").out()).isEqualTo("revoked");
  }

  @Test
  void betweenTheCheckOfAFileAndItsFirstWrite(@TempDir Path folder) throws IOException {
    String lines = GRANT.formatted("ada") + GRANT.formatted("bob") + GRANT.formatted("cy");
    Path file = Files.writeString(folder.resolve("grants"), lines);

    assertThatThrownBy(() -> importOvertaken(file, () -> cli.ok("put", "bob", "revoked")))
        .hasMessageContaining("line 2 got a value");
    assertThat(cli.ok("get", "bob").out()).isEqualTo("revoked");
    assertThat(cli.ok("get", "cy").out()).isEqualTo("editor");
  }

  @Test
  void byADeleteOfAKeyThatItHasYetToWrite(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("grants"), GRANT.formatted("fay"));

    assertThatThrownBy(() -> importOvertaken(file, () -> cli.ok("delete", "fay")))
        .hasMessageContaining("line 1 was deleted");
    cli.run("get", "fay").exits(1);
  }

  @Test
  void byADeleteWhileItReadsAPipe() throws IOException {
    String lines = GRANT.formatted("gus") + GRANT.formatted("hal") + GRANT.formatted("ida");
    Process job = cli.builder("import").start();
    try (Writer pipe = job.outputWriter(UTF_8)) {
      pipe.append(lines).append("\n".repeat(1 << 18)).flush();
      cli.ok("delete", "hal");
    }

    assertThat(job.onExit().join().exitValue()).isEqualTo(4);
    assertThat(new String(job.getErrorStream().readAllBytes(), UTF_8))
        .contains("line 2 was deleted", "--if-absent");
    try (RangefenceClient client = CLUSTER.newClient()) {
      assertThat(client.getAll(List.of(Key.of("gus"), Key.of("hal"), Key.of("ida"))))
          .extracting(Versioned::found)
          .containsExactly(true, false, true);
    }
  }

  @Test
  @ExpectedToFail("storage forgets a delete once its range has a new token")
  void byADeleteThatANewTokenFollows(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("grants"), GRANT.formatted("jo"));
    long position = Key.of("jo").position();
    Runnable revocation =
        () -> {
          cli.ok("delete", "jo");
          try (RangefenceClient client = CLUSTER.newClient()) {
            Supplier<Token> token =
                () -> client.putAsync(Key.of("{jo}probe"), Bytes.EMPTY).join().token();
            Token before = token.get();
            CLUSTER.admin().split(position).join();
            CLUSTER.admin().merge(position).join();
            assertThat(Waiting.until(Duration.ofMinutes(1), () -> !token.get().equals(before)))
                .isTrue();
          }
        };

    var _ = catchThrowable(() -> importOvertaken(file, revocation));

    cli.run("get", "jo").exits(1);
  }

  /** A write that is acknowledged and not sent stands in for one whose loss was accepted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotEndWellIfAWriteHasBeenLost(boolean hadAValue, @TempDir Path folder)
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

      assertThatThrownBy(() -> run(losing, "--overwrite", file.toString()))
          .hasMessageContainingAll("no longer has 1 of the lines", "line 2");
    }
  }

  @Test
  void butItDoesIfItsKeysAreChangedOrDeletedBehindIt(@TempDir Path folder) throws Exception {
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

      run(proxy(calls), file.toString());

      assertThat(client.get(Key.of("lee")).value().toUtf8()).isEqualTo("revoked");
    }
  }

  private static void importOvertaken(Path file, Runnable revocation) throws Exception {
    try (RangefenceClient client =
        CLUSTER.clientBuilder().writeTimeout(Duration.ofMinutes(1)).build()) {
      run(beforeFirstWrite(client, revocation), file.toString());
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
