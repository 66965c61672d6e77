package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** For a first write that is held, since an ended connection had sent more behind it. */
  private String askWaitAndClose(String... commands) {
    Rig rig = connect();
    String replies = askAndWait(rig, commands);
    rig.pass(RedisSession.PROMPT_CLOSE);
    rig.channel.close();
    return replies;
  }

  private static String askAndWait(Rig rig, String... commands) {
    String replies = rig.ask(commands);
    rig.pass(LastWrites.WAIT);
    return replies + rig.replies();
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
  void norDoesOneWhoseSecondReplyIsLostToo() {
    askAndClose(GRANT);
    revoker.ask("SET {t}acl none");
    askAndClose(GRANT);

    assertThat(connect().ask(GRANT)).startsWith("-UNKNOWN");
    assertRevoked();
  }

  @Test
  void butThatEndsAMinuteAfterTheFirstBreak() {
    askAndClose(GRANT);
    revoker.ask("SET {t}acl none");
    revoker.pass(Duration.ofSeconds(40));
    assertThat(askAndClose(GRANT)).startsWith("-UNKNOWN");
    revoker.pass(Duration.ofSeconds(21));

    assertThat(askAndClose(GRANT)).isEqualTo("+OK|");
  }

  @Test
  void norDoesAPipelineThatIsTooLargeToArriveAtOnce() {
    askAndClose(GRANT, "SET {t}metadata large");
    revoker.ask("SET {t}acl none");

    assertThat(connect().askInTwo("large", GRANT, "SET {t}metadata large")).startsWith("-UNKNOWN");
    assertRevoked();
  }

  @ParameterizedTest
  @CsvSource({
    "ioredis," + GRANT + ";SET {t}x v",
    "Lettuce," + GRANT + ";GET y;GET z",
    "ioredis," + GRANT + ";GET y;" + GRANT,
    "ioredis,SET {t}x v;MULTI;" + GRANT + ";EXEC"
  })
  void whereverItIsCut(String library, String pipeline) {
    String wire = Rig.wireOf(pipeline.split(";", -1));
    for (int cut = 1; cut < wire.length(); cut++) {
      Rig admin = new Rig();
      Rig old = new Rig(admin).as(library);
      old.send(wire);
      old.pass(RedisSession.PROMPT_CLOSE);
      old.channel.close();
      admin.ask("SET {t}acl none");
      Rig reconnected = new Rig(admin).as(library);
      String replies = reconnected.send(wire.substring(0, cut));
      reconnected.pass(LastWrites.WAIT.minusMillis(1));
      replies += reconnected.send(wire.substring(cut));

      assertThat(admin.ask("GET {t}acl")).as("cut at %d", cut).isEqualTo("$4|none|");
      assertThat(replies).contains("-UNKNOWN");
    }
  }

  @Test
  void howeverLongItsNextCommandTakesToArrive() {
    askAndClose(GRANT, "SET {t}metadata large");
    revoker.ask("SET {t}acl none");
    Rig reconnected = connect();
    reconnected.send(Rig.wireOf(GRANT) + "*3");

    assertThat(askAndWait(reconnected)).startsWith("-UNKNOWN");
    assertRevoked();
  }

  @Test
  @ExpectedToFail("a resend that pauses between two commands passes for a program that waits")
  void orToBegin() {
    askAndClose(GRANT, "SET {t}metadata large");
    revoker.ask("SET {t}acl none");
    Rig reconnected = connect();
    askAndWait(reconnected, GRANT);
    reconnected.ask("SET {t}metadata large");

    assertRevoked();
  }

  @Test
  void aResendMayLackTheCommandsThatItsCallerHasGivenUp() {
    Rig old = new Rig(revoker).as("Lettuce");
    askAndWait(old, GRANT, "GET x", "GET y");
    old.channel.close();
    revoker.ask("SET {t}acl none");

    assertThat(askAndWait(new Rig(revoker).as("Lettuce"), GRANT, "GET y")).startsWith("-UNKNOWN");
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
  void soIsALongPipeline() {
    String[] commands =
        IntStream.rangeClosed(0, 16)
            .mapToObj(i -> i == 16 ? GRANT : "SET k" + i + " v")
            .toArray(String[]::new);
    askAndClose(commands);
    revoker.ask("SET {t}acl none");

    assertThat(connect().ask(commands)).contains("-UNKNOWN");
    assertRevoked();
  }

  private static String[] grantAndThen(int writes) {
    return IntStream.rangeClosed(0, writes)
        .mapToObj(i -> i == 0 ? GRANT : "SET k" + i + " v")
        .toArray(String[]::new);
  }

  @Test
  void soIsItsFirstWrite() {
    askAndClose(grantAndThen(1000));
    revoker.ask("SET {t}acl none");

    assertThat(askAndWait(connect(), grantAndThen(1000))).startsWith("-UNKNOWN");
    assertRevoked();
  }

  @Test
  @ExpectedToFail("a write is forgotten once its connection has made 16 more, its gateway 10,000")
  void howeverLongItIs() {
    askAndClose(grantAndThen(Resends.MAX_WRITES));
    revoker.ask("SET {t}acl none");
    askAndWait(connect(), grantAndThen(Resends.MAX_WRITES));

    assertRevoked();
  }

  @Test
  void aLongPipelinePushesOutNoOtherConnectionsLastWrite() {
    Rig old = connect();
    askAndWait(old, GRANT);
    String[] load = Arrays.copyOfRange(grantAndThen(Resends.MAX_WRITES), 1, Resends.MAX_WRITES + 1);
    askAndClose(load);
    old.channel.close();
    askAndClose(load);
    revoker.ask("SET {t}acl none");

    assertThat(connect().ask(GRANT)).startsWith("-UNKNOWN");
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
  void soIsOneThatOverwritesItsOwnFirstWrite() {
    repeatAJob("ioredis");
  }

  @Test
  @ExpectedToFail("a job's next run looks like Lettuce's resend without a command that timed out")
  void whateverItsLibrary() {
    repeatAJob("Lettuce");
  }

  private void repeatAJob(String library) {
    Rig job = new Rig(revoker).as(library);
    job.ask("SET state running", "GET config");
    job.ask("SET state done");
    job.pass(RedisSession.PROMPT_CLOSE);
    job.channel.close();

    assertThat(askAndWait(new Rig(revoker).as(library), "SET state running", "GET config"))
        .startsWith("+OK|");
  }

  @Test
  void soIsOneThatCannotBeResending() {
    Rig stepwise = connect();
    stepwise.ask(GRANT);
    stepwise.ask("GET y");
    stepwise.pass(RedisSession.PROMPT_CLOSE);
    stepwise.channel.close();
    revoker.ask("SET {t}acl none");
    assertThat(askWaitAndClose(GRANT)).as("that was not its last command").isEqualTo("+OK|");

    revoker.ask("SET {t}acl none");
    assertThat(askAndClose("SET first v", GRANT)).as("nor its first").isEqualTo("+OK|+OK|");

    askAndClose("SET k v", "QUIT");
    revoker.ask("SET k other");
    assertThat(askAndClose("SET k v", "GET y")).as("it had quit").startsWith("+OK|");

    askWaitAndClose("MULTI", GRANT, "EXEC");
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
