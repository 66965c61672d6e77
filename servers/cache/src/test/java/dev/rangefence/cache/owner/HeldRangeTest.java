package dev.rangefence.cache.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.HeldRange.Stage;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Invariant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldRangeTest {
  private static final Grant GRANT = new Grant(new Deed(Interval.ALL, new Token(1)), 1, 1, true);

  private static final Map<String, Consumer<HeldRange>> STEPS =
      Map.ofEntries(
          Map.entry("installed", HeldRange::installed),
          Map.entry("serve", HeldRange::serve),
          Map.entry("wantToken", HeldRange::wantToken),
          Map.entry("disownGuard", HeldRange::disownGuard),
          Map.entry("prompt", HeldRange::prompt),
          Map.entry("recall", HeldRange::recall),
          Map.entry("drain", HeldRange::drain),
          Map.entry("release", HeldRange::release),
          Map.entry("takeBack", HeldRange::takeBack),
          Map.entry("resume", range -> range.resume(new Token(2))),
          Map.entry("endFallback", HeldRange::endFallback));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          HELD      | {disownGuard=HELD, installed=HELD, prompt=HELD, recall=RECALLING, serve=HELD, wantToken=HELD}
          RECALLING | {drain=DRAINING}
          DRAINING  | {release=RELEASED}
          RELEASED  | {resume=RESUMED, takeBack=RELEASED}
          RESUMED   | {endFallback=RELEASED}
          """)
  void eachStageTakesOnlyItsOwnStepsAndAnyOtherBreaksAnInvariant(Stage stage, String allowed) {
    Map<String, Stage> taken = new TreeMap<>();
    STEPS.forEach((name, step) -> {
      HeldRange range = rangeIn(stage);
      try {
        step.accept(range);
        taken.put(name, range.stage());
      } catch (Invariant.Broken _) {
        assertThat(range.stage()).isEqualTo(stage);
      }
    });

    assertThat(taken).hasToString(allowed);
  }

  private static HeldRange rangeIn(Stage stage) {
    HeldRange range = HeldRange.granted(GRANT, new TokenUse(), 0);
    for (String name : List.of("recall", "drain", "release", "resume")) {
      if (range.stage() != stage) {
        STEPS.get(name).accept(range);
      }
    }
    return range;
  }
}
