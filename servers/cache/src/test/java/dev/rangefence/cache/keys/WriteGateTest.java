package dev.rangefence.cache.keys;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.keys.WriteGate.Sender;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteGateTest {
  private static final int BYTES = 64 << 10;
  private static final int LARGEST = Limits.MAX_BATCH_BYTES;

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.process("cache", Role.CACHE).loop();
  private final WriteGate gate = new WriteGate();
  private final Sender heavy = new Sender();
  private final Sender other = new Sender();
  private final List<Sender> granted = new ArrayList<>();
  private final List<Sender> refused = new ArrayList<>();

  private int flood(Sender link, int bytes) {
    int entered = 0;
    while (gate.tryEnter(link, bytes)) {
      entered++;
    }
    return entered;
  }

  private void ask(Sender link, int bytes) {
    gate.reserve(link, bytes, loop, () -> granted.add(link), () -> refused.add(link));
    world.runFor(ofMillis(1));
  }

  private void leave(Sender link, int bytes) {
    gate.leave(link, bytes);
    world.runFor(ofMillis(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 600, 10_000})
  void aLightLinkHasRoomHoweverManyFlood(int links) {
    List<Sender> crowd = Stream.generate(Sender::new).limit(links).toList();
    while (crowd.stream().filter(link -> gate.tryEnter(link, 21_000)).count() > 0) {
      assertThat(gate.tryEnter(other, 2048)).isTrue();
      gate.leave(other, 2048);
    }

    assertThat(flood(other, 2048)).isGreaterThanOrEqualTo(links > 600 ? 7 : 16);
  }

  @Test
  void theLimitHoldsHoweverManyLinksAreLight() {
    long entered =
        Stream.generate(Sender::new).limit(50_000).filter(it -> gate.tryEnter(it, 1024)).count();

    assertThat(entered * 1024).isEqualTo(32 << 20);
  }

  @Test
  void roomIsKeptForItsWriteAndGivenUpIfThatDoesNotCome() {
    ask(heavy, LARGEST);
    ask(other, LARGEST);
    world.runFor(ofSeconds(1));
    assertThat(granted).containsExactly(heavy);
    assertThat(refused).containsExactly(other);

    world.runFor(ofSeconds(2));
    ask(other, LARGEST);
    flood(heavy, 2 << 20);
    assertThat(gate.mayArrive(heavy, LARGEST)).isFalse();
    assertThat(gate.mayArrive(other, LARGEST)).isTrue();
    assertThat(gate.tryEnter(other, LARGEST)).isTrue();
    world.runFor(ofSeconds(4));
    assertThat(flood(heavy, 2 << 20)).isZero();
  }

  @Test
  void aLinkThatAsksAgainDoesNotWaitForItsOwnRoom() {
    ask(other, LARGEST);
    world.runFor(ofSeconds(2));
    ask(other, LARGEST);
    world.runFor(ofSeconds(2));

    assertThat(granted).containsExactly(other, other);
    assertThat(gate.tryEnter(heavy, LARGEST)).isFalse();
    assertThat(gate.tryEnter(other, LARGEST)).isTrue();
    assertThat(gate.tryEnter(other, LARGEST)).isFalse();
  }

  @Test
  void aLightWriterAndTheLargestWritePassAFlood() {
    flood(heavy, BYTES);

    assertThat(gate.tryEnter(new Sender(), BYTES)).isTrue();
    assertThat(gate.tryEnter(new Sender(), LARGEST)).isTrue();
    assertThat(gate.tryEnter(new Sender(), LARGEST)).isFalse();
    assertThat(gate.tryEnter(new Sender(), BYTES)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2 << 20, 8 << 20, 12 << 20})
  void whatAFloodOfLargeWritesFreesGoesToTheLinkThatWaits(int floodBytes) {
    int open = flood(heavy, floodBytes);
    ask(other, LARGEST);
    ask(heavy, floodBytes);

    for (; granted.isEmpty(); open--) {
      assertThat(gate.tryEnter(heavy, floodBytes)).isFalse();
      leave(heavy, floodBytes);
    }

    assertThat(open * floodBytes).isBetween((15 << 20) - floodBytes, 15 << 20);
    assertThat(granted).containsExactly(other);
    assertThat(gate.tryEnter(other, LARGEST)).isTrue();
    leave(other, LARGEST);
    assertThat(granted).containsExactly(other, heavy);
  }

  @Test
  void theLargestWritesOfACrowdEnterOneAtATimeAndInTurn() {
    List<Sender> crowd = Stream.generate(Sender::new).limit(5).toList();
    crowd.forEach(link -> ask(link, LARGEST));
    ask(crowd.get(1), LARGEST);
    ask(other, Integer.MAX_VALUE);
    assertThat(refused).containsExactly(crowd.get(1), other);

    for (int turn = 0; turn < crowd.size(); turn++) {
      assertThat(granted).isEqualTo(crowd.subList(0, turn + 1));
      assertThat(gate.tryEnter(crowd.get(turn), LARGEST)).isTrue();
      leave(crowd.get(turn), LARGEST);
    }
  }
}
