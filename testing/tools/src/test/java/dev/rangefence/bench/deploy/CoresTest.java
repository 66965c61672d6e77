package dev.rangefence.bench.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CoresTest {
  private static final List<Integer> SIX = List.of(0, 1, 2, 3, 4, 5);

  @Test
  void theCoreThatTakesTheDisksInterruptsGoesToStorage() {
    Map<Integer, Long> interrupts =
        Interrupts.parse(
            """
                   CPU0  CPU1  CPU2  CPU3  CPU4     CPU5
              35:     0    12     0     0     0        0  PCI-MSIX 0-edge virtio1-config
              36:     0     0     0     0     0  3605899  PCI-MSIX 1-edge virtio1-req.0
             LOC:     1     1     1 99999     1        1  Local timer interrupts
             ERR:     0
            """
                .lines()
                .toList());

    assertThat(Cores.divide(SIX, interrupts, 2, 2))
        .isEqualTo(new Cores(2, List.of(3, 4), List.of(0, 2), List.of(1, 5)));
  }

  @Test
  void withoutCountsStorageGetsTheFirstCores() {
    assertThat(Cores.divide(SIX, Map.of(), 2, 2))
        .isEqualTo(new Cores(2, List.of(4, 5), List.of(2, 3), List.of(0, 1)));
  }
}
