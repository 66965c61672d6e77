package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each fill finds the standby one record behind. A wait is one question. */
final class StandbyWaitTest {
  private final StandbyWait wait = new StandbyWait(Duration.ZERO);
  private long written = 1;
  private int waits;

  @Test
  void fewFillsWaitForAStandbyThatAlwaysComesTooLate() throws SQLException {
    fill(1000, 1);
    assertThat(waits).isBetween(1, 20);
  }

  @Test
  void allWaitAgainOnceItComesInTime() throws SQLException {
    fill(1000, 1);
    fill(256, 0);
    assertThat(fill(100, 0)).isEqualTo(100);
  }

  @Test
  void oneLateAnswerCostsNoOtherFillItsWait() throws SQLException {
    fill(1, 1);
    assertThat(fill(100, 0)).isEqualTo(100);
  }

  /** Returns how many may be kept, if the standby is so far behind after a wait. */
  private int fill(int count, long behind) throws SQLException {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      written++;
      StandbyWait.Position position =
          _ -> {
            waits++;
            return written - behind;
          };
      if (wait.await(position, written, written - 1) >= written) {
        kept++;
      }
    }
    return kept;
  }
}
