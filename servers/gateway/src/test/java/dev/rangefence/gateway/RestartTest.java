package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transactions that are under way when a gateway stops, and what reaches the next gateway. */
class RestartTest {
  private final Rig old = new Rig();
  private final Rig next = new Rig(old, ZERO);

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

  @Test
  void aWriteThatIsSentAgainAfterItsConnectionBrokeUndoesNoRevocation() {
    Rig revoker = new Rig(old);
    Rig reconnected = new Rig(old);
    old.client.holding = true;
    old.ask("SET acl editor");
    old.channel.close();
    old.finish(0, ZERO);
    old.client.holding = false;
    revoker.ask("SET acl none");

    assertThat(reconnected.ask("SET acl editor", "GET acl"))
        .matches("-UNKNOWN [^|]+\\|\\$4\\|none\\|");
    assertThat(reconnected.ask("SET acl editor")).as("it has been told").isEqualTo("+OK|");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET acl editor", "MULTI;SET acl editor;EXEC"})
  void norDoesOneWhoseClientClosedWhileItRan(String commands) {
    String[] write = commands.split(";", -1);
    sendAndEndInput(write, ZERO);
    assertThat(new Rig(old).ask(write)).as("a script's half-close").endsWith("+OK|");

    sendAndEndInput(write, ofMillis(20));
    new Rig(old).ask("SET acl none");
    Rig reconnected = new Rig(old);

    assertThat(reconnected.ask(write)).contains("-UNKNOWN");
    assertThat(reconnected.ask("GET acl")).isEqualTo("$4|none|");
  }

  private void sendAndEndInput(String[] commands, Duration between) {
    Rig rig = new Rig(old);
    rig.client.holding = true;
    rig.ask(commands);
    rig.pass(between);
    rig.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    rig.finish(0, ZERO);
    rig.client.holding = false;
  }

  @Test
  @ExpectedToFail("a client with no handshake that lost a reply sends the write again, unnoticed")
  void norDoesOneWhoseReplyWasLostOnItsWay() {
    Rig reconnected = new Rig(old);
    old.ask("SET acl editor");
    old.channel.close();
    new Rig(old).ask("SET acl none");
    reconnected.ask("SET acl editor");

    assertThat(reconnected.ask("GET acl")).isEqualTo("$4|none|");
  }

  @Test
  @ExpectedToFail("a client with no handshake has the rest of a cut MULTI applied if EXEC is late")
  void theRestOfACutTransactionIsRefusedHoweverLateItsEndComes() {
    next.ask("SET {t}b v");
    next.pass(CutTransaction.WAIT);
    next.ask("EXEC");

    assertThat(next.client.table).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXEC", "DISCARD"})
  void theRestOfACutTransactionIsRefused(String end) {
    assertThat(old.ask("SET {t}a v", "GET {t}a", "DEL {t}b", end, "SET after v"))
        .matches("-REFUSED[^|]+\\|\\$-1\\|-REFUSED[^|]+\\|-ERR[^|]+\\|\\+OK\\|");
    assertThat(old.client.table).containsOnlyKeys(Key.of("after"));
  }

  @Test
  void justAfterAStartItsEndMayComeALittleLater() {
    assertThat(next.ask("SET {t}a v")).isEmpty();
    next.pass(CutTransaction.WAIT.minusMillis(1));

    assertThat(next.ask("SET {t}b v") + next.ask("EXEC")).matches("(-REFUSED[^|]+\\|){2}-ERR.*");
    assertThat(next.client.table).isEmpty();
  }

  @Test
  void onlyAConnectionsFirstWriteWaitsForThat() {
    assertThat(next.ask("GET k", "SET k v")).isEqualTo("$-1|");
    next.pass(CutTransaction.WAIT);
    assertThat(next.replies()).isEqualTo("+OK|");
    next.pass(ofMillis(1));
    assertThat(next.ask("SET k w")).isEqualTo("+OK|");
  }

  @Test
  void writesBeforeAWholeTransactionAreNoPartOfACutOne() {
    assertThat(next.ask("SET a v", "MULTI", "SET b v", "EXEC", "SET c v", "EXEC"))
        .startsWith("+OK|+OK|+QUEUED|*1|+OK|+OK|-ERR");
  }
}
