package dev.rangefence.cache;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server that owns nothing has just answered one hedged read of 300 keys. */
final class HedgesTest extends Story {
  private final RawClient reader = clientOf(b);

  @BeforeEach
  void spendTheBudget() {
    reader.smallOnly = true;
    assertThat(askDeputy(300)).containsOnly("absent");
  }

  private List<String> askDeputy(int keys) {
    List<RawClient.Ask> asks =
        IntStream.range(0, keys)
            .mapToObj(i -> new RawClient.Ask(Key.of("k" + i), Version.ABSENT, false))
            .toList();
    return reader.read(true, asks).stream().map(answer -> await(answer).text()).toList();
  }

  @Test
  void itRefusesFurtherHedgesUntilThoseKeysArePaidFor() {
    assertThat(askDeputy(2)).containsOnly("OVERLOADED");

    world.runFor(ofMillis(300));
    assertThat(askDeputy(2)).containsOnly("absent");
  }

  @Test
  void itStillStandsInForASilentOwner() {
    reader.smallOnly = false;

    assertThat(askDeputy(2)).containsOnly("absent");
  }

  @Test
  void itStillAnswersAKeyThatTheClientInsistsOn() {
    reader.retry();

    assertThat(askDeputy(2)).containsExactly("OVERLOADED", "absent");
  }
}
