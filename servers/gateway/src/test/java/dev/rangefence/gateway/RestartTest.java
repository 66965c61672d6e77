package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that are under way when a gateway stops. */
class RestartTest {
  private final Rig old = new Rig();
  private final Rig next = old.atAnotherGateway("*");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aDrainLetsATransactionEndWhereverItFindsIt(int before) {
    String[] commands = {"WATCH k", "GET k", "MULTI", "SET k v", "EXEC"};
    StringBuilder replies = new StringBuilder();
    for (int i = 0; i < commands.length; i++) {
      if (i == before) {
        old.drain();
        old.pass(RedisSession.DRAIN_LIMIT.minusMillis(1));
      }
      replies.append(old.ask(commands[i]));
    }

    assertThat(replies).hasToString("+OK|$-1|+OK|+QUEUED|*1|+OK|");
    assertThat(old.channel.isOpen()).isFalse();
  }

  @Test
  void aDrainSeesATransactionThatIsStillInTheQueueAndBeginsNoOther() {
    old.client.holding = true;
    old.ask("SET first v", "WATCH k", "MULTI");
    old.drain();
    assertThat(old.finish(0, ZERO) + old.finish(0, ZERO) + old.finish(0, ZERO))
        .isEqualTo("+OK|+OK|+OK|");
    old.ask("SET k v", "EXEC", "MULTI", "SET late v", "EXEC");

    assertThat(old.finish(0, ZERO)).isEqualTo("*1|+OK|");
    assertThat(old.channel.isOpen()).isFalse();
    assertThat(old.client.held).isEmpty();
    assertThat(old.memory.usedBytes()).isZero();
  }

  @Test
  void aWatchThatIsRunningOrHasFailedKeepsTheConnectionToo() {
    old.client.holding = true;
    old.ask("RF.WATCH {t}");
    old.drain();
    old.finish(0, ZERO);
    assertThat(old.ask("UNWATCH")).isEqualTo("+OK|");
    assertThat(old.channel.isOpen()).isFalse();

    assertThat(next.ask("WATCH " + "k".repeat(5000))).startsWith("-ERR");
    next.drain();
    assertThat(next.ask("MULTI", "SET k v", "EXEC")).contains("-EXECABORT");
  }

  @Test
  void aForgottenWatchHoldsUpTheDrainOnlyForItsLimit() {
    old.ask("WATCH k");
    old.drain();
    old.pass(RedisSession.DRAIN_LIMIT);
    old.replies();

    assertThat(old.channel.isOpen()).isFalse();
    assertThat(old.memory.usedBytes()).isZero();
  }
}
