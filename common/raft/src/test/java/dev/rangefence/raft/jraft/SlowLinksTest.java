package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class SlowLinksTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {300, 600, 1300})
  void aLeaderWithSlowLinksMakesWayAndIsNotGivenTheLeadBack(int millis) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode slow = group.leader();
      slow.delay = Duration.ofMillis(millis);

      group.await(
          "another leader",
          () -> {
            group.write(1, 10);
            return !group.leader().equals(slow);
          });

      assertThat(group.leader().on(it -> it.transferLeadership(slow.name)).join()).isFalse();
      group.write(3, 10);
      assertThat(group.leader()).isNotEqualTo(slow);
      group.awaitAgreement();
    }
  }

  @Test
  void noFollowerOffersToLeadWhileEveryLinkIsSlow() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      AtomicInteger offers = new AtomicInteger();
      AtomicInteger refusals = new AtomicInteger();
      group.losing =
          (_, message) ->
              message instanceof SuccessionMessage.Answer(boolean yes)
                  && (yes ? offers : refusals).incrementAndGet() < 0;
      group.nodes.forEach(node -> node.delay = Duration.ofMillis(300));

      group.await("two rounds of questions", () -> offers.get() + refusals.get() >= 4);

      assertThat(offers).hasValue(0);
      group.write(1, 10);
    }
  }
}
