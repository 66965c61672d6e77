package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.testkit.Installed;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Not an IT, so that Maven runs it before the real clusters, which Spin would starve. */
class ModelTest {
  @Test
  void spinFindsNoFlawInTheModelsAndEachPlantedOne() throws IOException, InterruptedException {
    Installed.program("spin");
    Installed.program("cc");
    Process check =
        new ProcessBuilder(Cli.CHECKOUT.resolve("model/check").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(check.getInputStream().readAllBytes(), UTF_8);
    assertThat(check.waitFor()).as(output).isZero();
  }
}
