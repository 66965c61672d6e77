package dev.rangefence.launcher.roles;

import static dev.rangefence.launcher.roles.ThreadPriorities.PATIENT;
import static dev.rangefence.launcher.roles.ThreadPriorities.SPARE;
import static dev.rangefence.launcher.roles.ThreadPriorities.YIELDING;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RightOfWayTest {
  private static final String COMPILER = "C2 CompilerThre";
  private static final String COLLECTOR = "ZWorkerYoung#0";
  private static final String LEASE = "lease-5-1";

  @Test
  void othersGiveWayOnlyWhileAWorkingServerHasTimeToSpare() {
    RightOfWay rule = new RightOfWay(true);
    pass(rule, 1000, 0, 1);
    assertThat(rule.termsOf(COMPILER)).as("idle, and so still cold").isEqualTo(PATIENT);

    pass(rule, 30, 0.5, 0.5);
    assertThat(rule.termsOf(COMPILER)).isEqualTo(SPARE);
    assertThat(rule.termsOf(COLLECTOR)).isEqualTo(YIELDING);
    assertThat(rule.termsOf(LEASE)).isNull();

    assertThat(rule.review(0.5, 0.05)).as("one full period is enough").isTrue();
    assertThat(rule.termsOf(COMPILER)).isEqualTo(PATIENT);
    assertThat(rule.termsOf(COLLECTOR)).isEqualTo(PATIENT);
  }

  @Test
  void whatCannotBeUndoneComesLater() {
    RightOfWay rule = new RightOfWay(false);
    pass(rule, 30, 0.5, 0.5);
    assertThat(rule.termsOf(COMPILER)).isEqualTo(PATIENT);

    pass(rule, 100, 0.5, 0.5);
    assertThat(rule.review(1, 0)).isFalse();
    assertThat(rule.termsOf(COMPILER)).isEqualTo(YIELDING);
  }

  private static void pass(RightOfWay rule, int periods, double loopRan, double spare) {
    for (int i = 0; i < periods; i++) {
      rule.review(loopRan, spare);
    }
  }
}
