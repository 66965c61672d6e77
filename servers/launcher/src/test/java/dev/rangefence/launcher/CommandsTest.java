package dev.rangefence.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

class CommandsTest {
  @Command(name = "length")
  static final class Length implements Callable<Integer> {
    @Parameters String text;

    @Override
    public Integer call() {
      return text.length();
    }
  }

  @Command(name = "node")
  static final class Node implements Callable<Integer>, LayeredSettings.Configurable {
    @Option(names = "--store")
    String store;

    @Option(names = "--expected")
    String expected;

    @Override
    public Integer call() {
      return store.equals(expected) ? Exit.DONE : Exit.NO;
    }
  }

  @Command(name = "report")
  static final class Report implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
      Output.json(List.of("done"));
      return Exit.DONE;
    }
  }

  @Command(name = "break")
  static final class Break implements Callable<Integer> {
    @Override
    public Integer call() {
      throw new StackOverflowError();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"pa$$word", "$$$$", "${HOME}", "$${HOME}", "${sys:user.dir}$", "${", "${a:-b}"})
  void aSettingIsReadAsWritten(String value) {
    Commands commands = new Commands(List.of(Node.class), Map.of("RANGEFENCE_STORE", value));

    assertThat(commands.run(List.of("node", "--expected", value))).isEqualTo(Exit.DONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-h", "-hX9", "key -h", "key --help", "--help key"})
  void aKeyThatLooksLikeACallForHelpIsNotDone(String arguments) {
    Commands commands = new Commands(List.of(Length.class));

    assertThat(commands.run(List.of(("length " + arguments).split(" ")))).isEqualTo(Exit.USAGE);
    assertThat(commands.run(List.of("length", "--help"))).isEqualTo(Exit.DONE);
  }

  @Test
  void aJobWhoseFlagsStandBesideACallForHelpIsNotDone() {
    Commands commands = new Commands(List.of(Length.class, Node.class));

    assertThat(commands.run(List.of("node", "--store", "a", "--help"))).isEqualTo(Exit.USAGE);
    assertThat(commands.run(List.of("-h", "length", "key"))).isEqualTo(Exit.USAGE);
  }

  @Test
  void anErrorLeavesTheOutcomeUnknown() {
    assertThat(new Commands(List.of(Break.class)).run(List.of("break"))).isEqualTo(Exit.UNKNOWN);
  }

  @Test
  void anArgumentThatCouldNotBeDecodedNeverReachesItsCommand() {
    Commands commands = new Commands(List.of(Length.class));

    assertThat(commands.run(List.of("length", "schlüssel"))).isEqualTo(9);
    assertThat(commands.run(List.of("length", "schl" + (char) 0xFFFD + "ssel")))
        .isEqualTo(Exit.USAGE);
  }

  /** Not 3, since the command may have changed something before it printed. */
  @ParameterizedTest
  @ValueSource(strings = {"report", "--version"})
  void aJobWhoseOutputWasLostIsNotDone(String word) throws IOException {
    Commands commands = new Commands(List.of(Report.class));
    assertThat(commands.run(List.of(word))).isEqualTo(Exit.DONE);

    PrintStream usual = System.out;
    try (PrintStream full = new PrintStream("/dev/full", StandardCharsets.UTF_8)) {
      System.setOut(full);
      assertThat(commands.run(List.of(word))).isEqualTo(Exit.UNKNOWN);
    } finally {
      System.setOut(usual);
    }
  }
}
