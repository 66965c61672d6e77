package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Resends that are cut off themselves or come from several connections, and their look-alikes. */
class RepeatedResendsTest {
  private static final String GRANT = "SET {t}acl editor";
  private static final String REVOKE = "SET {t}acl none";
  private static final String LARGE = "SET {t}large value";

  private final Rig revoker = new Rig();

  private Rig connect() {
    return new Rig(revoker).as("ioredis");
  }

  private static void closeLate(Rig rig) {
    rig.pass(RedisSession.PROMPT_CLOSE);
    rig.channel.close();
  }

  private void loseRepliesTo(String... commands) {
    Rig old = connect();
    old.ask(commands);
    closeLate(old);
  }

  /** The input ends while the first write runs, and the rest has yet to start. */
  private String askAndEndInput(String... commands) {
    Rig rig = connect();
    rig.client.holding = true;
    String replies = rig.ask(commands) + rig.endInput();
    rig.client.holding = false;
    return replies + rig.finish(0, ZERO);
  }

  private void assertRevoked() {
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GRANT + ";" + LARGE,
        "SET k v;" + GRANT + ";GET y;" + GRANT,
        "SETNX {t}acl v;" + GRANT + ";GET y"
      })
  void aResendThatIsClosedHalfWayUndoesNothingNorDoesTheNext(String pipeline) {
    String wire = Rig.wireOf(pipeline.split(";", -1));
    for (int cut = 1; cut < wire.length(); cut++) {
      Rig admin = new Rig();
      admin.ask("SET {t}acl viewer");
      Rig old = new Rig(admin).as("ioredis");
      old.send(wire);
      closeLate(old);
      admin.ask(REVOKE);
      Rig second = new Rig(admin).as("ioredis");
      second.send(wire.substring(0, cut));
      second.endInput();

      assertThat(admin.ask("GET {t}acl")).as("cut at %d", cut).isEqualTo("$4|none|");
      assertThat(new Rig(admin).as("ioredis").send(wire)).contains("-UNKNOWN");
      assertThat(admin.ask("GET {t}acl")).as("after a cut at %d", cut).isEqualTo("$4|none|");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET k v;" + GRANT,
        "SET k v;" + GRANT + ";" + LARGE,
        "SET k v;MULTI;" + GRANT + ";EXEC",
        "SET k v;GET y;MULTI;GET {t}x;" + LARGE + ";" + GRANT + ";EXEC",
        "MULTI;SET k v;EXEC;" + GRANT
      })
  void norDoesOneThatIsClosedWhileItsWritesAreQueued(String pipeline) {
    String[] commands = pipeline.split(";", -1);
    loseRepliesTo(commands);
    revoker.ask(REVOKE);

    assertThat(askAndEndInput(commands)).contains("-UNKNOWN");
    assertRevoked();
    assertThat(connect().ask(commands)).contains("-UNKNOWN");
    assertRevoked();
  }

  @Test
  void norDoesOneBehindADiscardedTransaction() {
    String[] commands = {"SET k v", "MULTI", "SET x v", "DISCARD", GRANT};
    loseRepliesTo(commands);
    revoker.ask(REVOKE);

    assertThat(askAndEndInput(commands)).contains("-UNKNOWN");
    assertRevoked();
    Rig third = connect();
    third.ask(commands);
    third.pass(LostMulti.PATIENCE); // The second has left its MULTI's mark.
    assertThat(third.replies()).contains("-UNKNOWN");
    assertRevoked();
  }

  @Test
  void norDoesTheRestOfAMulti() {
    String rest = Rig.wireOf(GRANT, LARGE, "EXEC");
    for (int cut = 1; cut < rest.length(); cut++) {
      Rig admin = new Rig();
      Rig old = new Rig(admin).as("Lettuce");
      old.ask("WATCH {t}acl", "MULTI");
      admin.ask(REVOKE);
      old.send(rest);
      closeLate(old);
      Rig second = new Rig(admin).as("Lettuce");
      second.send(rest.substring(0, cut));
      second.endInput();

      assertThat(admin.ask("GET {t}acl", "EXISTS {t}large"))
          .as("cut at %d", cut)
          .isEqualTo("$4|none|:0|");
    }
  }

  @Test
  void aThirdAttemptWaitsForWhatTheSecondHadNotStarted() {
    String[] commands = {"SET k v", GRANT, LARGE};
    loseRepliesTo(commands);
    revoker.ask(REVOKE);
    askAndEndInput(commands);

    assertThat(connect().askInTwo("value", commands)).contains("-UNKNOWN");
    assertRevoked();
  }

  @Test
  void aScriptThatClosesItsSendingSideCanRunAgain() {
    for (int run = 0; run < 3; run++) {
      assertThat(askAndEndInput("SET k v", GRANT, GRANT)).isEqualTo("+OK|+OK|+OK|");
    }
  }

  @Test
  void ifAKeyHasChangedOnlyThatWriteIsStoppedAndForAMinute() {
    askAndEndInput("SET k v", GRANT);
    revoker.ask(REVOKE);
    revoker.pass(ofSeconds(40));
    assertThat(askAndEndInput("SET k v", GRANT, "SET new v")).matches("\\+OK.-UNKNOWN.*\\+OK.");
    revoker.pass(ofSeconds(21));

    assertThat(askAndEndInput("SET k v", GRANT)).isEqualTo("+OK|+OK|");
  }

  @Test
  void itsOwnEarlierWritesAreNoFirstAttempts() {
    assertThat(askAndEndInput(GRANT, REVOKE, GRANT, REVOKE)).isEqualTo("+OK|+OK|+OK|+OK|");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET dirty 1", GRANT})
  void eachOfTwoConnectionsThatBeganWithTheSameWriteIsGuarded(String first) {
    List<String> keys = List.of("a", "b");
    List<Rig> old = new ArrayList<>();
    for (String key : keys) {
      old.add(connect());
      old.getLast().ask(first, "SET " + key + " editor");
    }
    old.forEach(RepeatedResendsTest::closeLate);
    revoker.ask(REVOKE, "DEL a", "DEL b");

    for (String key : keys) {
      assertThat(connect().ask(first, "SET " + key + " editor")).contains("-UNKNOWN");
    }
    assertThat(revoker.ask("EXISTS a b")).isEqualTo(":0|");
    assertRevoked();
  }

  @Test
  void oneThatIsToldMayRepeatItAndUsesUpNoOthersGuard() {
    List<Rig> old = List.of(connect(), connect());
    old.forEach(rig -> rig.ask(GRANT));
    old.forEach(RepeatedResendsTest::closeLate);
    revoker.ask(REVOKE);
    Rig told = connect();

    assertThat(told.ask(GRANT)).startsWith("-UNKNOWN");
    assertThat(told.ask(GRANT)).isEqualTo("+OK|");
    revoker.ask(REVOKE);
    assertThat(connect().ask(GRANT)).startsWith("-UNKNOWN");
    assertRevoked();
  }

  @Test
  void eachIsServedIfOnlyTheOthersCameBetween() {
    List<Rig> old = List.of(connect(), connect(), connect());
    old.forEach(rig -> rig.ask(GRANT));
    old.forEach(RepeatedResendsTest::closeLate);

    for (int worker = 0; worker < old.size(); worker++) {
      assertThat(connect().ask(GRANT)).isEqualTo("+OK|");
    }
  }

  private void runAJobThatLingers() {
    loseRepliesTo("SET state running", "GET a", "GET b", "GET c", "SET state done");
  }

  @Test
  void aJobOnASlowLinkCanRepeatItsFirstWriteOnceItIsTold() {
    runAJobThatLingers();
    Rig job = connect();
    String upload = Rig.wireOf(LARGE);
    job.send(Rig.wireOf("SET state running") + upload.substring(0, 9));
    job.pass(LastWrites.WAIT);

    assertThat(job.send(upload.substring(9))).startsWith("-UNKNOWN");
    assertThat(job.ask("SET state running")).isEqualTo("+OK|");
  }

  private void resendSlowly(int pauseAt) {
    String wire = Rig.wireOf(GRANT, LARGE, GRANT);
    loseRepliesTo(GRANT, LARGE, GRANT);
    revoker.ask(REVOKE);
    Rig second = connect();
    second.send(wire.substring(0, wire.indexOf("value")));
    second.pass(LastWrites.WAIT);
    second.send(wire.substring(wire.indexOf("value"), wire.lastIndexOf("*3") + pauseAt));
    second.send(wire.substring(wire.lastIndexOf("*3") + pauseAt));

    assertRevoked();
  }

  @Test
  void aSlowResendThatHasItTwiceIsGuardedBothTimes() {
    resendSlowly(1);
  }

  @Test
  @ExpectedToFail("a slow resend's write that comes again after a pause passes for a repeat")
  void evenIfItPausesBetweenTwoCommands() {
    resendSlowly(0);
  }

  @Test
  void aJobThatAwaitsItsRepliesIsServedWhileMemoryIsShort() {
    runAJobThatLingers();
    revoker.memory.newAccount().take(40 << 20);
    Rig job = connect();
    job.ask("SET state running");
    job.pass(LastWrites.WAIT);

    assertThat(job.replies()).isEqualTo("+OK|");
  }

  @Test
  void aResendIsStillGuardedThen() {
    loseRepliesTo(GRANT, "GET a", "GET b");
    revoker.ask(REVOKE);
    revoker.memory.newAccount().take(40 << 20);
    Rig second = connect();
    second.ask(GRANT, "GET a");
    assertThat(second.channel.config().isAutoRead()).isFalse();
    second.pass(LastWrites.WAIT);

    assertThat(second.replies()).startsWith("-UNKNOWN");
    assertRevoked();
  }

  /** Returns what a client with a timeout of 0.3 s gets, which ends then. */
  private String askInAHurry(String command) {
    Rig job = connect();
    String replies = job.ask(command);
    if (replies.isEmpty()) {
      job.pass(ofMillis(300));
      replies = job.replies();
    }
    job.endInput();
    return replies;
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET state running", "SET state done", "SETNX state mine"})
  void aJobWithAShortTimeoutIsHeldForNoMoreThanAMinute(String first) {
    revoker.ask("SET state new");
    loseRepliesTo(first, "GET a", "SET state done", "GET b");
    for (int run = 0; run < 6; run++) {
      revoker.pass(ofSeconds(9));
      assertThat(askInAHurry(first)).isEmpty();
    }
    revoker.pass(ofSeconds(9));

    assertThat(askInAHurry(first)).isNotEmpty();
    revoker.pass(Caller.RECONNECT_TIME);
    assertThat(askInAHurry(first)).isIn("+OK|", ":0|");
  }

  @Test
  @ExpectedToFail("for a minute after a run with no QUIT, a job's first write is held for 0.4 s")
  void orNotAtAll() {
    runAJobThatLingers();

    assertThat(askInAHurry("SET state running")).isEqualTo("+OK|");
  }
}
