package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ModelIT {
  @Test
  void spinFindsNoFlawInTheModelsAndEachPlantedOne() throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "command -v spin && command -v cc").start().waitFor() != 0) {
      System.out.println("SKIPPED: the Spin models, as spin or a C compiler is not installed");
      abort();
    }
    Process check =
        new ProcessBuilder(Cli.CHECKOUT.resolve("model/check").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(check.getInputStream().readAllBytes(), UTF_8);
    assertThat(check.waitFor()).as(output).isZero();
  }
}
