package dev.rangefence.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortClaimTest {
  @Test
  void claimsMadeAtOnceNeverOverlapThoughNoPortIsBound() {
    List<PortClaim> claims =
        IntStream.range(0, 20).parallel().mapToObj(_ -> PortClaim.any(150)).toList();
    try {
      assertThat(claims.stream().flatMapToInt(claim -> IntStream.range(0, 150).map(claim::port)))
          .doesNotHaveDuplicates()
          .allMatch(port -> port < 32_768);
    } finally {
      claims.forEach(PortClaim::close);
    }
  }
}
