package dev.rangefence.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  @Test
  void aDiskThatTurnsReadOnlyOffersNoRoom() {
    AtomicBoolean writable = new AtomicBoolean(true);
    DiskSpace disk = new DiskSpace(() -> 100, writable::get, 10);
    assertThat(disk.spareBytes()).isEqualTo(90);

    writable.set(false);
    disk.measure();

    assertThat(disk.spareBytes()).isNegative();
  }

  @Test
  void twoCopiesThatWouldFillTheDiskTakeTurns() {
    DiskSpace disk = new DiskSpace(() -> 100, 10);
    assertThat(disk.book(60)).isTrue();
    assertThat(disk.book(60)).isFalse();
    assertThat(disk.wouldFitAlone(60, 60)).isFalse();

    disk.release(60);
    assertThat(disk.wouldFitAlone(150, 60)).isTrue();
    assertThat(disk.wouldFitAlone(151, 60)).isFalse();
    assertThat(disk.book(60)).isTrue();
  }
}
