package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that are under way when a gateway stops. */
class RestartTest {
  private final Rig old = new Rig();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDrainLetsATransactionEndWhereverItFindsIt(int before) {
    String[] commands = {"MULTI", "GET k", "EXEC"};
    StringBuilder replies = new StringBuilder();
    for (int i = 0; i < commands.length; i++) {
      if (i == before) {
        old.drain();
        old.pass(RedisSession.DRAIN_LIMIT.minusMillis(1));
      }
      replies.append(old.ask(commands[i]));
    }

    assertThat(replies).hasToString("+OK|+QUEUED|*1|$-1|");
    assertThat(old.channel.isOpen()).isFalse();
  }

  @Test
  void aDrainSeesATransactionThatIsStillInTheQueueAndBeginsNoOther() {
    old.client.holding = true;
    old.ask("SET first v", "MULTI");
    old.drain();
    assertThat(old.finish(0, ZERO)).isEqualTo("+OK|+OK|");
    old.ask("GET k", "EXEC", "MULTI", "GET late", "EXEC");

    assertThat(old.finish(0, ZERO)).isEqualTo("*1|$-1|");
    assertThat(old.channel.isOpen()).isFalse();
    assertThat(old.client.held).isEmpty();
    assertThat(old.memory.usedBytes()).isZero();
  }

  @Test
  void aForgottenMultiHoldsUpTheDrainOnlyForItsLimit() {
    old.ask("MULTI", "GET k");
    old.drain();
    old.pass(RedisSession.DRAIN_LIMIT);
    old.replies();

    assertThat(old.channel.isOpen()).isFalse();
    assertThat(old.memory.usedBytes()).isZero();
  }
}
