package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.node.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the tutorial as it is written, but on free ports, and compares the output it shows. */
final class TutorialIT {
  private static final Pattern BLOCK = Pattern.compile("```(\\w+)\n(.*?)```", Pattern.DOTALL);
  private static final String END = "end-of-block\n";

  @Test
  void everyCommandWorksAndPrintsWhatThePageSays(@TempDir Path folder) throws IOException {
    for (String part : List.of("bin", "cli")) {
      Files.createSymbolicLink(folder.resolve(part), Cli.CHECKOUT.resolve(part).toRealPath());
    }
    String page = Files.readString(Cli.CHECKOUT.resolve("docs/tutorial.md"));
    StringBuilder script = new StringBuilder();
    Map<Integer, String> shown = new HashMap<>();
    int blocks = 0;
    for (MatchResult block : BLOCK.matcher(page).results().toList()) {
      switch (block.group(1)) {
        case "java" -> Files.writeString(folder.resolve("Check.java"), block.group(2));
        case "text" -> shown.put(blocks - 1, block.group(2));
        default -> {
          script.append(block.group(2)).append("echo ").append(END);
          blocks++;
        }
      }
    }

    try (ReservedPorts ports = ReservedPorts.any(50)) {
      String commands =
          script.toString().replace("cluster up", "cluster up --port " + ports.port(0));
      String[] printed =
          Cli.of("bash").ok("-ec", "cd \"$1\"\n" + commands, "bash", folder).out().split(END, -1);

      assertThat(shown)
          .isNotEmpty()
          .allSatisfy((block, output) -> assertThat(printed[block]).isEqualTo(output));
    } finally {
      Cli.rangefence().run("cluster", "down", "--dir", folder.resolve(".rangefence"));
    }
  }
}
