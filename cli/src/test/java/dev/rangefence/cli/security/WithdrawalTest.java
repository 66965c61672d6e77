package dev.rangefence.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cli.security.Withdrawal.Roll;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.ExpiredServer;
import dev.rangefence.core.Address;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A story has one letter for each question: whether the server then has a lease, or expired. */
class WithdrawalTest {
  private static final Address ADDRESS = Address.loopback(7501);

  private int asked;
  private long expiries;

  @ParameterizedTest
  @ValueSource(strings = {"LLL", "EEE", "ELL", "EEL"})
  void aServerIsNamedWheneverItJoinsAgain(String story) {
    Roll roll = Roll.take(() -> status(story), () -> expired(story));

    assertThat(roll).isNotNull().matches(WithdrawalTest::namesIt);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEE", "LLE", "LEL", "ELE"})
  void noRollLacksAServerWhoseLeaseRunsOutMeanwhile(String story) {
    Roll roll = Roll.take(() -> status(story), () -> expired(story));

    assertThat(roll == null || namesIt(roll)).isTrue();
  }

  private static boolean namesIt(Roll roll) {
    return !roll.live().isEmpty() || !roll.expired().isEmpty();
  }

  private boolean hasLeaseAtNextQuestion(String story) {
    if (story.startsWith("LE", asked - 1)) {
      expiries++;
    }
    return story.charAt(asked++) == 'L';
  }

  private ClusterStatus status(String story) {
    var server =
        new ClusterStatus.Server("app", ADDRESS, ClusterStatus.State.UP, 0, 0, 0, Duration.ZERO);
    List<ClusterStatus.Server> live = hasLeaseAtNextQuestion(story) ? List.of(server) : List.of();
    return new ClusterStatus(ADDRESS, List.of(), live, 0, 0, 0, 0, expiries, 1, true, List.of());
  }

  private List<ExpiredServer> expired(String story) {
    return hasLeaseAtNextQuestion(story) ? List.of() : List.of(new ExpiredServer("app", ADDRESS));
  }
}
