package dev.rangefence.storage.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.Page;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class BacklogTest {
  private static final Bytes PAGE = Bytes.wrap(new byte[Page.TARGET_BYTES]);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Backlog backlog = new Backlog(2);
  private int keys;

  @Test
  void nothingFitsUntilAWaveHasBeenTimedAndThenAsManyWavesAsThereIsTimeFor() {
    change(8);
    assertThat(backlog.fitsIn(Duration.ofHours(1))).isFalse();

    assertThat(backlog.takeWave()).hasSize(2);
    backlog.noteArrived(SECOND.toNanos());

    assertThat(backlog.fitsIn(Duration.ofSeconds(3))).isTrue();
    assertThat(backlog.fitsIn(Duration.ofMillis(2999))).isFalse();
  }

  @Test
  void wavesWidenUntilTheyOutrunTheWriters() {
    change(100);
    for (int wave = 0; wave < 20 && !backlog.fitsIn(SECOND); wave++) {
      copyWhileChanging(7);
      assertThat(backlog.isOutrun()).isFalse();
    }
    assertThat(backlog.fitsIn(SECOND)).isTrue();
  }

  @Test
  void writersThatOutrunTheWidestWavesEndTheCopyWithoutAFreeze() {
    change(100);
    for (int wave = 0; wave < 12; wave++) {
      copyWhileChanging(17);
      assertThat(backlog.fitsIn(SECOND)).isFalse();
    }
    assertThat(backlog.isOutrun()).isTrue();
  }

  private void copyWhileChanging(int pages) {
    assertThat(backlog.takeWave()).isNotEmpty();
    change(pages);
    backlog.noteArrived(SECOND.toNanos());
  }

  private void change(int pages) {
    for (int i = 0; i < pages; i++) {
      backlog.add(new Change(Key.of("%06d".formatted(keys++)), PAGE));
    }
  }
}
