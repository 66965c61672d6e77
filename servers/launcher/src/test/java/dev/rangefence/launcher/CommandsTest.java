package dev.rangefence.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Command;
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

  @Test
  void anArgumentThatCouldNotBeDecodedNeverReachesItsCommand() {
    Commands commands = new Commands(List.of(Length.class));

    assertThat(commands.run(List.of("length", "schlüssel"))).isEqualTo(9);
    assertThat(commands.run(List.of("length", "schl" + (char) 0xFFFD + "ssel")))
        .isEqualTo(Exit.USAGE);
  }
}
