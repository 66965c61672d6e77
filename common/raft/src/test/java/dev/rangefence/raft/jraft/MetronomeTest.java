package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Timer;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetronomeTest {
  private final SimWorld world = new SimWorld(1);
  private final Metronome ticks = new Metronome(world.process("node", Role.STORAGE).loop());

  @Test
  void timersThatBeganApartFireTogetherEachAtItsOwnPace() {
    List<Long> often = new ArrayList<>();
    List<Long> seldom = new ArrayList<>();
    Timer first = ticks.every(Metronome.BEAT, () -> often.add(ticks.clock().nanos()));
    world.runFor(Duration.ofMillis(17));
    ticks.every(Metronome.BEAT.multipliedBy(5), () -> seldom.add(ticks.clock().nanos()));

    world.runFor(Duration.ofMillis(510));
    assertThat(often).hasSize(10);
    assertThat(seldom).containsExactly(often.get(4), often.get(9));

    first.cancel();
    world.runFor(Duration.ofMillis(250));
    assertThat(often).hasSize(10);
    assertThat(seldom).hasSize(3);
  }
}
