package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  /** Entries below 1,000 are cold, and a window holds 100. */
  private final class ColdLog implements ReadAhead.Source {
    @Override
    public boolean mayBeCold(long index) {
      return index < 1000;
    }

    @Override
    public long preload(long index, long bytes) {
      loadedEnd = index + 100;
      return loadedEnd;
    }
  }

  private final SimWorld world = new SimWorld(1);
  private final Queue<Runnable> disk = new ArrayDeque<>();
  private final ReadAhead readAhead =
      new ReadAhead(new ColdLog(), world.process("leader", Role.STORAGE).loop(), disk::add);
  private final List<Long> delivered = new ArrayList<>();
  private long loadedEnd;

  @Test
  void onlyTheLaggardsAnswersWaitForTheDiskAndEachFindsAWindowLoaded() {
    answer("laggard", 10);
    answer("laggard", 110);
    answer("laggard", 111);
    answer("level", 5000);
    assertThat(delivered).containsExactly(5000L);

    letTheDiskRead();
    assertThat(delivered).containsExactly(5000L, 10L, 110L);
    assertThat(loadedEnd).isEqualTo(210);

    letTheDiskRead();
    assertThat(delivered).containsExactly(5000L, 10L, 110L, 111L);
    assertThat(disk).isEmpty();
  }

  private void answer(String follower, long next) {
    readAhead.whenWarm(follower, next, () -> delivered.add(next));
  }

  private void letTheDiskRead() {
    disk.remove().run();
    world.runFor(Duration.ofMillis(10));
  }
}
