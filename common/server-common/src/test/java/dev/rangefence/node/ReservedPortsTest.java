package dev.rangefence.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReservedPortsTest {
  @Test
  void claimsMadeAtOnceNeverOverlapThoughNoPortIsBound() {
    List<ReservedPorts> claims =
        IntStream.range(0, 20).parallel().mapToObj(_ -> ReservedPorts.any(150)).toList();
    try {
      assertThat(
              claims.stream().flatMapToInt(reserved -> IntStream.range(0, 150).map(reserved::port)))
          .doesNotHaveDuplicates()
          .allMatch(port -> port < 32_768);
    } finally {
      claims.forEach(ReservedPorts::close);
    }
  }
}
