package dev.rangefence.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ModelsTest {
  private static final int TOOL_MISSING = 2;

  /** It runs at the lowest priority, since other modules are tested beside it. */
  @Test
  void spinFindsNoFlawInTheModelsAndEachPlantedOne() throws IOException, InterruptedException {
    Process check =
        new ProcessBuilder("nice", "-n", "19", "./check").redirectErrorStream(true).start();
    String output = new String(check.getInputStream().readAllBytes(), UTF_8);
    if (check.waitFor() == TOOL_MISSING && !Boolean.parseBoolean(System.getenv("CI"))) {
      System.out.println("SKIPPED: " + output.strip());
      abort();
    }
    assertThat(check.exitValue()).as(output).isZero();
  }
}
