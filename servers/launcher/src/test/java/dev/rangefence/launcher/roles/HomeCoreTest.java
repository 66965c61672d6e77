package dev.rangefence.launcher.roles;

import static dev.rangefence.launcher.roles.HomeCore.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.launcher.roles.HomeCore.Period;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeCoreTest {
  private static final Period ALONE = new Period(3, 0.5, 0.02, 0.52);

  private final HomeCore rule = new HomeCore();

  @Test
  void aBusyLoopSettlesWhereItHasBeenAloneAndStaysWhileIdle() {
    assertThat(rule.after(ALONE)).isEqualTo(NONE);
    assertThat(afterMany(ALONE)).isEqualTo(3);
    assertThat(afterMany(new Period(3, 0, 0, 0))).isEqualTo(3);
  }

  @Test
  void aLoopThatIsIdleOrHasCompanyIsLeftToTheSystem() {
    assertThat(afterMany(new Period(3, 0.01, 0, 0.01))).isEqualTo(NONE);
    assertThat(afterMany(new Period(3, 0.4, 0.1, 0.8))).isEqualTo(NONE);
  }

  @Test
  void aLoopThatWandersDoesNotSettle() {
    for (int period = 0; period < 10; period++) {
      assertThat(rule.after(new Period(period % 2, 0.5, 0.02, 0.5))).isEqualTo(NONE);
    }
  }

  @Test
  void aLoopLeavesAtOnceWhenItsCoreIsNeededOrItWaits() {
    afterMany(ALONE);
    assertThat(rule.after(new Period(3, 0.4, 0.1, 0.8))).isEqualTo(NONE);

    afterMany(ALONE);
    assertThat(rule.after(new Period(3, 0.5, 0.5, 0.5))).isEqualTo(NONE);
  }

  @Test
  void interruptsAndTheHostLeaveACoreNeitherBusyNorSpare() {
    CoreTimes before = CoreTimes.parse(List.of("cpu  9 9 9", "cpu3 0 0 0 0 0 0 0 0 0 0"));
    CoreTimes after = CoreTimes.parse(List.of("cpu  9 9 9", "cpu3 15 20 10 25 5 2 18 5 0 0"));

    assertThat(after.useSince(before, 3, 1_000_000_000)).isEqualTo(new CoreTimes.Use(0.25, 0.5));
    assertThat(after.useSince(before, 4, 1_000_000_000).spare()).as("not listed").isZero();
  }

  private int afterMany(Period period) {
    for (int i = 0; i < 10; i++) {
      rule.after(period);
    }
    return rule.after(period);
  }
}
