package dev.rangefence.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReservedPortsTest {
  @Test
  void reservationsMadeAtOnceNeverOverlapThoughNoPortIsBound() {
    List<ReservedPorts> reservations =
        IntStream.range(0, 20).parallel().mapToObj(_ -> ReservedPorts.any(150)).toList();
    try {
      assertThat(
              reservations.stream()
                  .flatMapToInt(reserved -> IntStream.range(0, 150).map(reserved::port)))
          .doesNotHaveDuplicates()
          .allMatch(port -> port < 32_768);
    } finally {
      reservations.forEach(ReservedPorts::close);
    }
  }
}
