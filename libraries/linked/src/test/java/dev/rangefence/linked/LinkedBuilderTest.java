package dev.rangefence.linked;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedBuilderTest {
  /** The check comes first, so nothing is dialled. */
  private static final String NO_NODES = "no nodes";

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0:7100", "[::]:7100"})
  void anAddressThatOthersCannotDialIsRefused(String everywhere) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LinkedCache.builder("app", everywhere).join(NO_NODES))
        .withMessageContaining("others cannot reach");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> LinkedCache.builder("app", "127.0.0.1:7100").advertise(everywhere).join(NO_NODES))
        .withMessageContaining("others cannot reach");
  }
}
