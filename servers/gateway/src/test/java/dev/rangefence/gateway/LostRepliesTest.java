package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes that a library sends again because their replies were lost on the way. */
class LostRepliesTest {
  private static final String GRANT = "SET {t}acl editor";

  private final Rig revoker = new Rig();

  private Rig connect() {
    return new Rig(revoker).as("ioredis");
  }

  private String askAndClose(String... commands) {
    Rig rig = connect();
    String replies = rig.ask(commands);
    rig.pass(RedisSession.PROMPT_CLOSE);
    rig.channel.close();
    return replies;
  }

  private void assertRevoked() {
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GRANT,
        "MSET {t}x v {t}acl editor",
        "SET {t}x v;" + GRANT + ";GET y",
        "MULTI;SET {t}x v NX;" + GRANT + ";EXEC",
        "DEL {t}none;" + GRANT,
        "SETNX {t}x v;" + GRANT,
        "RF.CAS {t}x 1 v;" + GRANT,
        "MSET a v b v;" + GRANT,
        GRANT + ";" + GRANT,
        "DEL {t}acl",
        "DEL {t}x {t}acl"
      })
  void aWriteThatIsSentAgainUndoesNoLaterOne(String pipeline) {
    String[] commands = pipeline.split(";", -1);
    revoker.ask("MSET {t}acl viewer {t}x v");
    askAndClose(commands);
    revoker.ask("SET {t}acl none");
    Rig reconnected = connect();

    assertThat(reconnected.ask(commands)).contains("-UNKNOWN");
    assertRevoked();
    assertThat(reconnected.ask(commands)).as("it has been told").doesNotContain("-UNKNOWN");
  }

  @ParameterizedTest
  @ValueSource(strings = {GRANT + ";GET y", "SET y v;" + GRANT, "SET y v;MULTI;" + GRANT + ";EXEC"})
  void norDoesOneThatWasRunningOrQueuedWhenTheInputEnded(String pipeline) {
    String[] commands = pipeline.split(";", -1);
    Rig old = connect();
    old.client.holding = true;
    old.ask(commands);
    old.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    old.client.holding = false;
    old.finish(0, ZERO);
    assertThat(revoker.ask("GET {t}acl", "SET {t}acl none")).isEqualTo("$6|editor|+OK|");

    assertThat(connect().ask(commands)).contains("-UNKNOWN");
    assertRevoked();
  }

  @ParameterizedTest
  @ValueSource(strings = {"editor", "EXEC"})
  void norDoesATransactionThatIsTooLargeToArriveAtOnce(String cut) {
    askAndClose("MULTI", GRANT, "EXEC");
    revoker.ask("SET {t}acl none");
    String replies = connect().askInTwo(cut, "MULTI", GRANT, "EXEC");

    assertRevoked();
    assertThat(replies).contains("-UNKNOWN");
  }

  @Test
  @ExpectedToFail("a transaction passes for new if its MULTI is answered before the rest arrives")
  void norDoesOneWhoseMultiArrivesAlone() {
    norDoesATransactionThatIsTooLargeToArriveAtOnce("*3");
  }

  @Test
  @ExpectedToFail("a resend that got UNKNOWN is remembered as a write that changed nothing")
  void norDoesOneWhoseSecondReplyIsLostToo() {
    askAndClose(GRANT);
    revoker.ask("SET {t}acl none");
    askAndClose(GRANT);
    connect().ask(GRANT);

    assertRevoked();
  }

  @Test
  @ExpectedToFail("a pipeline's first write passes for a new one if the next has not arrived")
  void norDoesAPipelineThatIsTooLargeToArriveAtOnce() {
    askAndClose(GRANT, "SET {t}metadata large");
    revoker.ask("SET {t}acl none");
    connect().askInTwo("large", GRANT, "SET {t}metadata large");

    assertRevoked();
  }

  @Test
  void aResendWhoseTimeRanOutIsNotSaidToBeRefused() {
    askAndClose("SET k v", GRANT);
    Rig reconnected = connect();
    reconnected.client.holding = true;
    reconnected.ask("SET k v", GRANT);

    assertThat(reconnected.finish(0, RedisSession.TIME_LIMIT.multipliedBy(2)))
        .startsWith("+OK|-UNKNOWN");
  }

  @Test
  void aResendThatOvertakesItsQueuedOriginalIsNotApplied() {
    Rig old = connect();
    old.client.holding = true;
    old.ask("SET y v", GRANT);
    old.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(connect().ask(GRANT)).startsWith("-UNKNOWN");
  }

  @Test
  void aTransactionWhoseNullWasLostDoesNotCommitWhenItIsSentAgain() {
    Rig old = connect();
    old.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    old.ask("MULTI", GRANT, "EXEC");
    old.pass(RedisSession.PROMPT_CLOSE);
    old.channel.close();

    assertThat(connect().ask("MULTI", GRANT, "EXEC")).contains("-UNKNOWN");
    assertRevoked();
  }

  @Test
  void aFirstGrantThatIsSentAgainUndoesNoDelete() {
    askAndClose("SETNX acl editor");
    revoker.ask("DEL acl");

    assertThat(connect().ask("SETNX acl editor")).startsWith("-UNKNOWN");
    assertThat(revoker.client.table).isEmpty();
  }

  @Test
  void aPipelineOnAConnectionOfItsOwnCanBeRepeated() {
    for (int round = 0; round < 3; round++) {
      revoker.ask("MSET {t}a v {t}b v");
      Rig spring = connect();
      assertThat(spring.ask("DEL {t}a", "DEL {t}b")).isEqualTo(":1|:1|");
      spring.channel.close();
    }
  }

  @Test
  @ExpectedToFail("a young connection that breaks just after a reply passes for one that is done")
  void aBreakJustAfterAReplyIsRecognisedToo() {
    Rig old = connect();
    old.ask(GRANT);
    old.channel.close();
    revoker.ask("SET {t}acl none");
    connect().ask(GRANT);

    assertRevoked();
  }

  @Test
  @ExpectedToFail("a pipeline of more than 16 writes is applied again if all its replies were lost")
  void soIsALongPipeline() {
    String[] commands =
        IntStream.rangeClosed(0, 16)
            .mapToObj(i -> i == 16 ? GRANT : "SET k" + i + " v")
            .toArray(String[]::new);
    askAndClose(commands);
    revoker.ask("SET {t}acl none");
    connect().ask(commands);

    assertRevoked();
  }

  @Test
  void aResendDeletesNoKeyThatHadNoValueAtFirst() {
    askAndClose("MULTI", "DEL {t}deny", GRANT, "EXEC");
    revoker.ask("SET {t}deny banned");

    assertThat(connect().ask("MULTI", "DEL {t}deny", GRANT, "EXEC")).contains("-UNKNOWN");
    assertThat(revoker.ask("EXISTS {t}deny")).isEqualTo(":1|");
  }

  @Test
  void aRivalsUnansweredTransactionReplacesNoWatch() {
    revoker.ask("SET c 5");
    Rig killed = connect();
    Rig rival = connect();
    killed.ask("WATCH c");
    rival.ask("WATCH c");
    killed.client.holding = true;
    killed.ask("MULTI", "SET c 6", "EXEC");
    killed.channel.pipeline().fireChannelInactive();
    killed.client.holding = false;
    killed.finish(0, ZERO);

    assertThat(rival.ask("MULTI", "SET c 6", "EXEC")).contains("-UNKNOWN");
  }

  @Test
  void aProgramThatRunsAgainIsServedIfNothingCameBetween() {
    for (int run = 0; run < 3; run++) {
      assertThat(askAndClose(GRANT)).isEqualTo("+OK|");
    }
    for (int run = 0; run < 3; run++) {
      assertThat(askAndClose("SET k v", "SET k v")).isEqualTo("+OK|+OK|");
    }
    assertThat(askAndClose("SETNX lock v") + askAndClose("SETNX lock v")).isEqualTo(":1|:0|");
  }

  @Test
  @ExpectedToFail("a job's own later write counts as a change, so its next run gets UNKNOWN")
  void soIsOneThatOverwritesItsOwnFirstWrite() {
    Rig job = connect();
    job.ask("SET state running", "GET config");
    job.ask("SET state done");
    job.pass(RedisSession.PROMPT_CLOSE);
    job.channel.close();

    assertThat(connect().ask("SET state running", "GET config")).startsWith("+OK|");
  }

  @Test
  void soIsOneThatCannotBeResending() {
    Rig stepwise = connect();
    stepwise.ask(GRANT);
    stepwise.ask("GET y");
    stepwise.pass(RedisSession.PROMPT_CLOSE);
    stepwise.channel.close();
    revoker.ask("SET {t}acl none");
    assertThat(askAndClose(GRANT)).as("that was not its last command").isEqualTo("+OK|");

    revoker.ask("SET {t}acl none");
    assertThat(askAndClose("SET first v", GRANT)).as("nor its first").isEqualTo("+OK|+OK|");

    askAndClose("SET k v", "QUIT");
    revoker.ask("SET k other");
    assertThat(askAndClose("SET k v", "GET y")).as("it had quit").startsWith("+OK|");

    askAndClose("MULTI", GRANT, "EXEC");
    revoker.ask("SET {t}acl none");
    Rig spring = connect();
    spring.ask("MULTI");
    assertThat(spring.ask(GRANT, "EXEC")).endsWith("*1|+OK|");
  }

  @Test
  @ExpectedToFail("RF.CAS with the version 0 holds again after a delete")
  void aLateFirstGrantWithThePlainVersionUndoesNoDelete() {
    Rig granter = connect();
    assertThat(granter.ask("RF.GET acl")).endsWith("|0|");
    revoker.ask("SET acl editor", "DEL acl");

    assertThat(granter.ask("RF.CAS acl 0 editor")).startsWith("-");
  }

  @Test
  @ExpectedToFail("a write whose reply was lost is applied again by another gateway, or the next")
  void anotherGatewayRecognisesItToo() {
    askAndClose(GRANT);
    revoker.ask("SET {t}acl none");
    new Rig(revoker, Caller.RECONNECT_TIME).as("ioredis").ask(GRANT);

    assertRevoked();
  }

  @Test
  @ExpectedToFail("a write whose reply was lost is applied again if the break has not been seen")
  void soDoesOneThatTakesTheOldConnectionToBeOpen() {
    connect().ask(GRANT);
    revoker.ask("SET {t}acl none");
    connect().ask(GRANT);

    assertRevoked();
  }
}
