package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs a program as a user's script would: by default, the checkout's {@code bin/rangefence}. */
public record Cli(List<String> program, Map<String, String> environment, byte[] input) {
  public static final Path CHECKOUT = Path.of(System.getProperty("rangefence.checkout", ".."));

  /** Where scenarios leave their reports and logs. */
  static final Path SCENARIOS =
      Path.of(System.getProperty("scenarios.out", CHECKOUT + "/cli/target/scenarios"));

  private static final int LIMIT_MINUTES = 10;

  /** What a run left behind. */
  public record Result(int exit, byte[] bytes, String err) {
    public String out() {
      return new String(bytes, UTF_8);
    }

    public JsonNode json() {
      try {
        return new ObjectMapper().readTree(bytes);
      } catch (IOException e) {
        throw new AssertionError("not JSON: " + out(), e);
      }
    }

    public Result exits(int wanted) {
      assertThat(exit).as("the exit code, after:%n%s%s", out(), err).isEqualTo(wanted);
      return this;
    }

    /** Checks that the command failed with {@code wanted}, and said why without a stack trace. */
    public void fails(int wanted, String... words) {
      assertThat(exits(wanted).err).contains(words).doesNotContain("\tat ");
    }
  }

  public static Cli of(Object program) {
    return new Cli(List.of(program.toString()), Map.of(), new byte[0]);
  }

  public static Cli rangefence() {
    return of(CHECKOUT.resolve("bin/rangefence"));
  }

  public static Cli on(LocalCluster cluster) {
    return rangefence().with("RANGEFENCE_DIR", cluster.folder());
  }

  public Cli with(String variable, Object value) {
    Map<String, String> more = new HashMap<>(environment);
    more.put(variable, value.toString());
    return new Cli(program, more, input);
  }

  public Cli under(String... launcher) {
    List<String> both = new ArrayList<>(List.of(launcher));
    both.addAll(program);
    return new Cli(both, environment, input);
  }

  public Cli reading(byte[] standardInput) {
    return new Cli(program, environment, standardInput);
  }

  /** Runs a command that must succeed. */
  public Result ok(Object... arguments) {
    return run(arguments).exits(0);
  }

  public Result run(Object... arguments) {
    try {
      Path in = Files.write(Files.createTempFile("rangefence-in", ""), input);
      Path out = Files.createTempFile("rangefence-out", "");
      Path err = Files.createTempFile("rangefence-err", "");
      Process process =
          builder(arguments)
              .redirectInput(in.toFile())
              .redirectOutput(out.toFile())
              .redirectError(err.toFile())
              .start();
      try {
        assertThat(process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)).as("it ends").isTrue();
        return new Result(process.exitValue(), Files.readAllBytes(out), Files.readString(err));
      } finally {
        process.destroyForcibly();
        List.of(in, out, err).forEach(file -> file.toFile().delete());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Prepares a run that the caller starts and ends itself. */
  public ProcessBuilder builder(Object... arguments) {
    List<String> command = new ArrayList<>(program);
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder;
  }
}
