package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code verify front} must notice each rule that is taken out. */
@Tag("scenarios")
class FrontControlsIT {
  @ParameterizedTest
  @CsvSource({"probe, stale", "wait, stale", "together, torn"})
  void withoutARuleItFails(String rule, String wrong) {
    Cli.Result result = VerifyFrontIT.verifyFront("--without", rule);
    result.exits(1);
    assertThat(result.out()).contains("FAILED  no read is " + wrong);
  }
}
