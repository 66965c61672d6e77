package dev.rangefence.cache.keys;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteTurnsTest {
  private static final long HOT = 7;
  private static final long QUIET = 8;

  private final SimWorld world = new SimWorld(1);
  private final SimProcess server = world.process("server", Role.CACHE);
  private final Contention contention = new Contention(server.clock(), 1);
  private final WriteTurns turns = new WriteTurns(server.loop(), contention);
  private final List<String> sent = new ArrayList<>();

  private void pause(int times) {
    for (int i = 0; i < times; i++) {
      contention.notePause(new long[] {HOT});
    }
  }

  private void write(long position, String name) {
    server.run(() -> turns.pass(position, () -> sent.add(name)));
  }

  @Test
  void aFewPausesHoldNoWrite() {
    for (int i = 0; i < 10; i++) {
      pause(Contention.COSTLY_PAUSES / 4);
      world.runFor(ofMillis(100));
      write(HOT, "write");
      assertThat(sent).hasSize(i + 1);
    }
  }

  @Test
  void costlyPausesHoldTheirPositionsWritesUntilTheWallClockStrikes() {
    world.runFor(ofMillis(37));
    pause(Contention.COSTLY_PAUSES);
    write(HOT, "first");
    write(QUIET, "elsewhere");
    write(HOT, "second");
    assertThat(sent).containsExactly("elsewhere");

    world.runUntil(() -> sent.size() > 1, ofMillis(WriteTurns.PERIOD_MILLIS + 1));

    assertThat(sent).containsExactly("elsewhere", "first", "second");
    assertThat(Math.floorMod(server.clock().wallMillis(), WriteTurns.PERIOD_MILLIS))
        .isLessThanOrEqualTo(1);
  }

  @Test
  void aWriterThatWaitsForEachWriteIsSeldomHeld() {
    int writes = 0;
    for (int millis = 0; millis < 5000; millis++) {
      pause(10);
      if (sent.size() == writes) {
        write(HOT, "write " + writes++);
      }
      world.runFor(ofMillis(1));
    }

    assertThat(sent.size()).isBetween(4400, 4990);
  }

  @Test
  void writesKeepTheirOrderWhileTheBurstsEnd() {
    pause(Contention.COSTLY_PAUSES);
    List<String> written = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      written.add("write " + i);
      write(HOT, written.getLast());
      world.runFor(ofMillis(1));
    }
    world.runFor(ofSeconds(1));
    written.add("last");
    write(HOT, "last");

    assertThat(sent).isEqualTo(written);
  }
}
