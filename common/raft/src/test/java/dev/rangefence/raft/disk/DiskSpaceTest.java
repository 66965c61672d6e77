package dev.rangefence.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  @Test
  void twoCopiesThatWouldFillTheDiskTakeTurns() {
    DiskSpace disk = new DiskSpace(() -> 100, 10);
    assertThat(disk.claim(60)).isTrue();
    assertThat(disk.claim(60)).isFalse();
    assertThat(disk.wouldFitAlone(60, 60)).isFalse();

    disk.release(60);
    assertThat(disk.wouldFitAlone(150, 60)).isTrue();
    assertThat(disk.wouldFitAlone(151, 60)).isFalse();
    assertThat(disk.claim(60)).isTrue();
  }
}
