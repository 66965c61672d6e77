package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.controller.state.ControllerState.Image;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ControllerStateTest {
  private static final Codec<Image> IMAGES = Codec.of(Image.class);
  private static final List<Long> POSITIONS =
      Interval.ALL.divide(6).stream().map(Interval::first).toList();

  /** Commands come in any order, with deeds from any time in the past. */
  @Property(tries = 100)
  void staysConsistentAndIsRestoredExactly(@ForAll long seed) {
    Random random = new Random(seed);
    ControllerState ledger = new ControllerState(Image.EMPTY);
    ledger.apply(new Command.Begin(3, true));
    List<Deed> deeds = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      deeds.add(ledger.ranges().at(anyOf(POSITIONS, random)).deed());
      Command command = anyCommand(random, deeds, ledger.image().lastLease());
      Image before = ledger.image();
      ControllerState restored =
          new ControllerState(
              IMAGES.decode(IMAGES.encode(before)),
              ledger.database(),
              ledger.witnessState(),
              ledger.doubts().image(),
              ledger.drainedProcesses());
      List<Range> old = POSITIONS.stream().map(ledger.ranges()::at).toList();

      ledger.apply(command);
      restored.apply(command);

      assertThat(restored.image()).isEqualTo(ledger.image());
      assertThat(restored.maps().map().whole()).isEqualTo(ledger.maps().map().whole());
      for (int p = 0; p < POSITIONS.size(); p++) {
        checkStep(ledger, old.get(p), POSITIONS.get(p), before.lastToken());
      }
    }
  }

  private static void checkStep(
      ControllerState ledger, Range old, long position, Token lastBefore) {
    Range range = ledger.ranges().at(position);
    assertThat(range.interval().contains(position)).isTrue();
    if (range.owner() != old.owner() || !range.token().equals(old.token())) {
      assertThat(range.token()).as("G1").isGreaterThan(lastBefore);
    }
    if (range.shownOwner() != old.shownOwner()) {
      assertThat(range.isFenced() && range.token().equals(old.token())).as("L7").isTrue();
    }
    assertThat(range.owner() == CacheServer.NOBODY || ledger.holder(range.owner()) != null)
        .isTrue();
    assertThat(ledger.maps().map().ownerAt(position)).isEqualTo(ledger.server(range.shownOwner()));
  }

  private static Command anyCommand(Random random, List<Deed> deeds, long lastLease) {
    long lease = lastLease - random.nextInt(4);
    Deed deed = random.nextBoolean() ? deeds.getLast() : anyOf(deeds, random);
    return switch (random.nextInt(12)) {
      case 0 ->
          new Command.Join("cache", Address.loopback(1), "", random.nextInt(3), Duration.ZERO);
      case 1 -> new Command.Expire(lease);
      case 2 -> new Command.Retire(lease);
      case 3 -> new Command.Drain(lease, random.nextBoolean());
      case 4 -> new Command.Refresh(List.of(deed, deeds.getLast()), Token.NONE);
      case 5 -> new Command.Split(anyOf(POSITIONS, random));
      case 6 -> new Command.Merge(anyOf(POSITIONS, random));
      case 7, 8 -> new Command.Transfer(List.of(new Command.Handover(deed, lease)));
      default -> new Command.Fenced(List.of(deed, deeds.getLast()));
    };
  }

  private static <T> T anyOf(List<T> options, Random random) {
    return options.get(random.nextInt(options.size()));
  }
}
