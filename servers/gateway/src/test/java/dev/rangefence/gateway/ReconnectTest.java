package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients that lose their connection in a transaction, and go on with it on a new one. */
class ReconnectTest {
  private static final String COMMITTED = "*1|+OK|";
  private static final String[] GRANT = {"MULTI", "SET {t}acl editor", "EXEC"};
  private static final String REST = Rig.wireOf("SET {t}acl editor", "SET {t}large value", "EXEC");

  private final Rig revoker = new Rig();

  /** Those whose gateways are running. */
  private final List<Rig> rigs = new ArrayList<>();

  private Duration age = Caller.RECONNECT_TIME;

  enum Break {
    CLOSED,
    /** The gateway has not heard of it. */
    UNSEEN,
    CRASH,
    DRAIN
  }

  /** Each connection is to a gateway of its own. */
  private Rig connect(String library) {
    Rig rig = new Rig(revoker, age);
    rigs.add(rig);
    return library.isEmpty() ? rig : rig.as(library);
  }

  private void lose(Rig rig, Break how) {
    switch (how) {
      case CLOSED -> rig.channel.pipeline().fireChannelInactive();
      case UNSEEN -> {}
      case CRASH -> rigs.remove(rig);
      case DRAIN -> {
        rig.drain();
        pass(RedisSession.DRAIN_LIMIT);
        rigs.remove(rig);
      }
    }
  }

  private void pass(Duration time) {
    for (long step = 0; step < time.toMillis() / 20; step++) {
      rigs.forEach(rig -> rig.pass(ofMillis(20)));
    }
  }

  private String askAndWait(Rig rig, String... commands) {
    String first = rig.ask(commands);
    pass(RedisSession.TIME_LIMIT);
    return first + rig.replies();
  }

  @ParameterizedTest
  @EnumSource
  void aGrantThatLostItsWatchUndoesNoRevocation(Break how) {
    for (String library : List.of("Lettuce", "")) {
      revoker.ask("SET {t}acl viewer");
      Rig old = connect(library);
      old.ask("WATCH {t}acl");
      lose(old, how);
      revoker.ask("SET {t}acl none");
      Rig halfGuarded = connect(library);
      Rig unguarded = connect(library);
      halfGuarded.ask("WATCH {t}other");

      String error = library.isEmpty() ? "-REFUSED" : "-UNKNOWN";
      assertThat(askAndWait(halfGuarded, GRANT)).contains(error);
      assertThat(askAndWait(unguarded, GRANT)).contains(error);
      assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
      assertThat(unguarded.ask(GRANT)).as("it has been told").endsWith(COMMITTED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void norDoesOneAtAGatewayThatHasJustStarted(Break how) {
    age = ZERO;
    aGrantThatLostItsWatchUndoesNoRevocation(how);
  }

  @ParameterizedTest
  @CsvSource({"WATCH {t}new,SET {t}new v;DEL {t}new", "RF.WATCH {t}n,SET {t}new v"})
  void soDoesOneThatWatchedAnAbsenceOrAPrefix(String watch, String change) {
    Rig old = connect("ioredis");
    old.ask(watch);
    lose(old, Break.CRASH);
    assertThat(connect("ioredis").ask(GRANT)).as("while the watch holds").endsWith(COMMITTED);
    revoker.ask(change.split(";", -1));
    revoker.ask("SET {t}acl none");

    assertThat(askAndWait(connect("ioredis"), GRANT)).contains("-UNKNOWN");
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
    assertThat(askAndWait(connect("ioredis"), "MULTI", "GET k", "EXEC")).contains("-UNAVAILABLE");
  }

  @Test
  void aLostWatchThatBreaksJustBeforeTheCommitStopsIt() {
    connect("ioredis").ask("WATCH {t}acl");
    Rig resumed = connect("ioredis");
    revoker.client.holding = true;
    resumed.ask(GRANT);
    revoker.client.holding = false;
    revoker.ask("SET {t}acl none");

    assertThat(resumed.finish(0, ZERO) + askAndWait(resumed)).startsWith("-UNKNOWN");
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }

  @Test
  void anotherConnectionsBrokenWatchOnlyDelaysUntilItEnds() {
    Rig watcher = connect("Lettuce");
    watcher.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    Rig rewatching = connect("Lettuce");
    rewatching.ask("WATCH {t}acl");
    assertThat(rewatching.ask(GRANT)).endsWith(COMMITTED);
    assertThat(connect("ioredis").ask(GRANT)).endsWith(COMMITTED);
    assertThat(connect("Lettuce").ask("MULTI", "SET elsewhere v", "EXEC")).endsWith(COMMITTED);
    Rig innocent = connect("Lettuce");
    assertThat(innocent.ask(GRANT)).isEqualTo("+OK|+QUEUED|");

    assertThat(watcher.ask("MULTI", "SET {t}acl viewer", "EXEC")).endsWith("*-1|");
    pass(ofMillis(20));
    assertThat(innocent.replies()).isEqualTo(COMMITTED);
    watcher.ask("QUIT");
    assertThat(revoker.marks.table).isEmpty();
  }

  @Test
  void aTransactionWhoseOwnWatchIsBrokenWaitsForNoOther() {
    Rig older = connect("Lettuce");
    Rig younger = connect("Lettuce");
    older.ask("WATCH {t}a");
    younger.ask("WATCH {t}b");
    revoker.ask("MSET {t}a v {t}b v");

    assertThat(younger.ask(GRANT)).endsWith("*-1|");
    assertThat(older.ask(GRANT)).endsWith("*-1|");
  }

  @ParameterizedTest
  @EnumSource
  void aTransactionWhoseFailureWasLostKeepsItsWatchWhenItIsSentAgain(Break how) {
    Rig old = connect("ioredis");
    old.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    assertThat(old.ask(GRANT)).endsWith("*-1|");
    old.ask("GET elsewhere");
    lose(old, how);

    assertThat(askAndWait(connect("ioredis"), GRANT)).contains("-UNKNOWN");
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
    assertThat(connect("ioredis").ask("MULTI", "SET {t}acl other", "EXEC")).endsWith(COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"editor", "EXEC"})
  void soDoesOneThatWasTooLargeToArriveAtOnce(String cut) {
    resendAfter(old -> old.askInTwo(cut, GRANT), "*-1|", GRANT);
  }

  @Test
  void soDoesOneWhoseCommandsArrivedWhileItsMultiWasBeingMarked() {
    resendAfter(
        old -> {
          old.marks.holding = true;
          old.ask("MULTI");
          old.ask("SET {t}acl editor");
          old.marks.holding = false;
          old.marks.held.removeFirst().finish().run();
          return old.ask("EXEC");
        },
        "*-1|",
        GRANT);
  }

  @Test
  void soDoesOneWhoseMultiArrivedAlone() {
    soDoesOneThatWasTooLargeToArriveAtOnce("*3");
  }

  @Test
  void butItsMarkStopsNoClientThatWaitsForItsMultiAndGoesWithAPromptClose() {
    Rig spring = connect("Lettuce");
    spring.ask("WATCH {t}acl", "MULTI");
    revoker.ask("SET {t}acl none");
    assertThat(spring.ask("SET {t}acl editor", "EXEC")).endsWith("*-1|");
    Rig next = connect("Lettuce");
    next.ask("MULTI");
    assertThat(next.ask("SET {t}acl editor", "EXEC")).endsWith(COMMITTED);
    lose(spring, Break.CLOSED);

    assertThat(revoker.marks.table).isEmpty();
  }

  @Test
  void soDoesOneThatWasRefused() {
    resendAfter(
        old -> {
          old.client.failing.put(Key.of("{t}acl"), new WriteOutcome.Refused(Reason.TIMEOUT, "no"));
          String replies = old.ask(GRANT);
          old.client.failing.clear();
          return replies;
        },
        "-REFUSED",
        GRANT);
  }

  @Test
  void soDoesOneThatWasAborted() {
    resendAfter(old -> old.ask("WATCH") + old.ask(GRANT), "-EXECABORT", GRANT);
  }

  @Test
  void soDoesOneThatWasAbortedForLackOfMemory() {
    String[] large = {"MULTI", "SET {t}acl editor", "SET {t}v " + "v".repeat(100_000), "EXEC"};
    resendAfter(
        old -> {
          old.memory.newAccount().take(1 << 20);
          return old.ask(large);
        },
        "-EXECABORT",
        large);
  }

  @Test
  void soDoesOneWhoseClientTimedOutAndWatchedAgain() {
    resendAfter(old -> old.ask(GRANT) + old.ask("WATCH {t}acl"), "*-1|", GRANT);
  }

  @Test
  @ExpectedToFail("the end of a later watch is taken to show that the last EXEC's reply arrived")
  void soDoesOneWhoseClientThenTimedOutAgainAndUnwatched() {
    resendAfter(
        old -> old.ask(GRANT) + old.ask("WATCH {t}acl") + old.ask("UNWATCH"), "*-1|", GRANT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatIsSentAgainWithItsLastWatch(boolean thatFailed) {
    String[] commands = {"WATCH {t}new", "MULTI", "SET {t}acl editor", "EXEC"};
    resendAfter(
        old -> {
          if (thatFailed) {
            old.client.failing.put(
                Key.of("{t}new"), new WriteOutcome.Refused(Reason.TIMEOUT, "no"));
          }
          String replies = old.ask(commands);
          old.client.failing.clear();
          return replies;
        },
        thatFailed ? "-EXECABORT" : "*-1|",
        commands);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INCR {t}count", "SET {t}acl editor EX 10"})
  void theMarkOfOneWhoseCommandsWereAllTurnedDownStopsNoOther(String command) {
    Rig idle = connect("ioredis");
    idle.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    assertThat(idle.ask("MULTI", command, "EXEC")).contains("-EXECABORT");

    assertThat(connect("ioredis").ask(GRANT)).endsWith(COMMITTED);
  }

  @Test
  void aConnectionKeepsTheMarkOfOneFailureAtMost() {
    Rig rig = connect("ioredis");
    for (int round = 0; round < 3; round++) {
      rig.ask("WATCH {t}acl");
      revoker.ask("SET {t}acl none");
      rig.ask(GRANT);
      assertThat(revoker.marks.table).hasSize(1);
    }
    rig.ask("WATCH {t}acl");

    assertThat(rig.ask(GRANT)).endsWith(COMMITTED);
    assertThat(revoker.marks.table).isEmpty();
  }

  @Test
  void theMarkOfAnEmptyTransactionStopsOnlyEmptyOnes() {
    Rig idle = connect("ioredis");
    idle.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    assertThat(idle.ask("MULTI", "EXEC")).endsWith("*-1|");

    assertThat(askAndWait(connect("ioredis"), GRANT)).endsWith(COMMITTED);
    assertThat(askAndWait(connect("ioredis"), "MULTI", "EXEC")).contains("-UNAVAILABLE");
  }

  @Test
  void aFailedTransactionStopsNoneWithAWatchOfItsOwn() {
    Rig idle = connect("ioredis");
    idle.ask("WATCH {t}alice");
    revoker.ask("SET {t}alice v");
    idle.ask(GRANT);
    Rig innocent = connect("ioredis");
    innocent.ask("WATCH {t}bob");

    assertThat(askAndWait(innocent, GRANT)).endsWith(COMMITTED);
  }

  /** The first attempt's watch is broken, and its replies are lost with its gateway. */
  private void resendAfter(Function<Rig, String> firstAttempt, String failure, String... resend) {
    Rig old = connect("ioredis");
    old.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    assertThat(firstAttempt.apply(old)).contains(failure);
    lose(old, Break.CRASH);
    String replies = askAndWait(connect("ioredis"), resend);

    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
    assertThat(replies).contains("-UNKNOWN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"WATCH k;UNWATCH", "QUIT", "close"})
  void thatMarkGoesToo(String next) {
    Rig rig = connect("ioredis");
    rig.ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    rig.ask(GRANT);
    if (next.equals("close")) {
      lose(rig, Break.CLOSED);
      pass(Caller.RECONNECT_TIME);
    } else {
      rig.ask(next.split(";", -1));
    }

    assertThat(revoker.marks.table).isEmpty();
  }

  @Test
  void soDoesOneOfAnAbsentKeyWhoseRangeHasMoved() {
    Rig watcher = connect("Lettuce");
    watcher.ask("WATCH {t}acl");
    revoker.client.stamps.put(Key.of("{t}acl"), Version.of(new Token(9), 0));
    Rig innocent = connect("Lettuce");
    innocent.ask(GRANT);
    watcher.ask("UNWATCH");

    assertThat(askAndWait(innocent)).isEqualTo(COMMITTED);
  }

  @ParameterizedTest
  @EnumSource(names = "UNSEEN", mode = EnumSource.Mode.EXCLUDE)
  void theRestOfAMultiIsRefusedHoweverSlowlyItComes(Break how) {
    Rig old = connect("Lettuce");
    old.ask("MULTI", "SET {t}a v");
    lose(old, how);
    Rig resumed = connect("Lettuce");

    assertThat(askAndWait(resumed, "SET {t}b v")).startsWith("-UNKNOWN");
    pass(ofSeconds(50));
    assertThat(resumed.ask("SET {t}c v")).startsWith("-UNKNOWN");
    assertThat(resumed.ask("EXEC")).startsWith("-");
    assertThat(revoker.client.table).isEmpty();
    assertThat(resumed.ask("SET after v")).isEqualTo("+OK|");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HELLO 3", "INFO"})
  void soIsThatOfALibraryThatGivesNoName(String greeting) {
    Rig old = connect("");
    old.ask(greeting, "MULTI");
    lose(old, Break.CLOSED);

    assertThat(askAndWait(connect(""), greeting, "SET k v")).contains("-UNKNOWN");
    assertThat(revoker.client.table).isEmpty();
    assertThat(connect("").ask("SET k v")).as("a script").isEqualTo("+OK|");
  }

  @Test
  @ExpectedToFail("the rest of a MULTI is applied while a gateway takes its connection to be open")
  void soIsItIfTheGatewayHasNotHeardOfTheBreak() {
    theRestOfAMultiIsRefusedHoweverSlowlyItComes(Break.UNSEEN);
  }

  @Test
  @ExpectedToFail("the rest of a MULTI is applied if it was cut before its mark could be committed")
  void soIsItIfTheMultiCouldNotBeMarked() {
    Rig old = connect("Lettuce");
    old.marks.failingAll = new WriteOutcome.Refused(Reason.TIMEOUT, "no owner");
    old.ask("MULTI", "SET {t}a v");
    lose(old, Break.CRASH);
    askAndWait(connect("Lettuce"), "SET {t}b v");

    assertThat(revoker.client.table).isEmpty();
  }

  @Test
  void soIsItIfItsExecHasRunAndItIsSentAgainInPieces() {
    String[] rest = {"SET {t}acl editor", "SET {t}large value", "EXEC"};
    Rig old = connect("Lettuce");
    old.ask("WATCH {t}acl", "MULTI");
    revoker.ask("SET {t}acl none");
    old.ask(rest);
    lose(old, Break.CLOSED);

    assertThat(connect("Lettuce").askInTwo("value", rest)).contains("-UNKNOWN");
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }

  /** Returns the replies to the resent rest, whose second piece comes after {@code pause}. */
  private static String resendRest(boolean elsewhere, int cut, Duration pause) {
    Rig admin = new Rig();
    Rig old = new Rig(admin).as("Lettuce");
    old.ask("WATCH {t}acl", "MULTI");
    admin.ask("SET {t}acl none");
    old.send(REST);
    old.pass(RedisSession.PROMPT_CLOSE);
    old.channel.close();
    Rig resumed =
        (elsewhere ? new Rig(admin, Caller.RECONNECT_TIME) : new Rig(admin)).as("Lettuce");
    String replies = resumed.send(REST.substring(0, cut));
    resumed.pass(pause);
    replies += resumed.send(REST.substring(cut));

    assertThat(admin.ask("GET {t}acl", "EXISTS {t}large"))
        .as("cut at %d", cut)
        .isEqualTo("$4|none|:0|");
    return replies;
  }

  @Test
  void whereverThatIsCut() {
    for (int cut = 1; cut < REST.length(); cut++) {
      assertThat(resendRest(false, cut, LastWrites.WAIT.minusMillis(1)))
          .matches("(-UNKNOWN[^|]+\\|){3}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "EXEC"})
  void andHoweverLongACommandTakesToArrive(String cut) {
    assertThat(resendRest(false, REST.indexOf(cut), ofSeconds(1))).startsWith("-UNKNOWN");
  }

  @Test
  @ExpectedToFail("another gateway knows a resent rest only by what has begun to arrive behind it")
  void andAtAnotherGatewayIfItIsCutBetweenTwoCommands() {
    resendRest(true, REST.lastIndexOf("*3"), ZERO);
  }

  @Test
  @ExpectedToFail("another gateway holds a first write for no more than 0.4 s")
  void orIsSlow() {
    resendRest(true, REST.indexOf("value"), LastWrites.WAIT);
  }

  @Test
  @ExpectedToFail("another gateway holds a first write only while it can read on")
  void orIsTooLargeToBeReadAhead() {
    Rig resumed = connect("Lettuce");
    String large = "SET {t}large " + "x".repeat(600_000);
    resumed.send(Rig.wireOf("SET {t}acl editor", large) + "*1");

    assertThat(revoker.client.table).isEmpty();
  }

  @Test
  @ExpectedToFail("another gateway runs a held write when its connection is closed")
  void orIsClosedHalfWay() {
    Rig resumed = connect("Lettuce");
    resumed.send(REST.substring(0, REST.indexOf("value")));
    resumed.endInput();

    assertThat(revoker.client.table).isEmpty();
  }

  @Test
  void aPlainWriteThatWasOnceInATransactionIsOnlyDelayed() {
    Rig job = new Rig(revoker).as("Lettuce");
    job.ask("MULTI", "SET {lock}by nobody", "DEL lock", "EXEC");
    job.pass(RedisSession.PROMPT_CLOSE);
    job.channel.close();
    revoker.ask("SET lock v");

    assertThat(new Rig(revoker).as("Lettuce").ask("DEL lock", "GET k")).isEqualTo(":1|$-1|");
    Rig waiting = new Rig(revoker).as("Lettuce");
    waiting.ask("DEL lock");
    waiting.pass(LastWrites.WAIT);
    assertThat(waiting.replies()).isEqualTo(":0|");
  }

  @Test
  void aLostWatchCountsForAMinute() {
    grantAfter(ofSeconds(58), () -> connect("Lettuce"));
  }

  @Test
  @ExpectedToFail("a client that comes back after its WATCH's mark has gone commits without it")
  void aLostWatchCountsHoweverLateItsClientComesBack() {
    grantAfter(Caller.RECONNECT_TIME.multipliedBy(3), () -> connect("Lettuce"));
  }

  @Test
  @ExpectedToFail("a client that comes back from another address commits without its WATCH")
  void aLostWatchCountsWhereverItsClientComesBackFrom() {
    InetAddress elsewhere = InetAddress.ofLiteral("192.0.2.1");
    grantAfter(
        ZERO,
        () -> {
          rigs.add(new Rig(revoker, age, elsewhere).as("Lettuce"));
          return rigs.getLast();
        });
  }

  @Test
  @ExpectedToFail("a client that watches a key again after a reconnect is taken to start over")
  void aLostWatchCountsThoughItsKeyIsWatchedAgain() {
    grantAfter(
        ZERO,
        () -> {
          Rig resumed = connect("Lettuce");
          resumed.ask("WATCH {t}acl");
          return resumed;
        });
  }

  private void grantAfter(Duration away, Supplier<Rig> reconnect) {
    Rig old = connect("Lettuce");
    old.ask("WATCH {t}acl");
    lose(old, Break.CLOSED);
    revoker.ask("SET {t}acl none");
    pass(away);
    askAndWait(reconnect.get(), GRANT);

    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }

  /** Together, their watches are more than a batch can check. */
  private List<Rig> manyWatchers() {
    List<Rig> all = Stream.generate(() -> connect("Lettuce")).limit(20).toList();
    all.forEach(rig -> rig.ask("RF.WATCH {t}table" + all.indexOf(rig) + "/"));
    return all;
  }

  @Test
  void newConnectionsWithManyWatchesDoNotAllWaitForEachOther() {
    List<Rig> all = manyWatchers();
    StringBuilder replies = new StringBuilder();
    all.reversed().forEach(rig -> replies.append(rig.ask(GRANT)));
    pass(RedisSession.TIME_LIMIT);
    all.forEach(rig -> replies.append(rig.replies()));

    assertThat(replies.toString().replace("+OK|+QUEUED|", "")).isEqualTo(COMMITTED.repeat(20));
  }

  @Test
  @ExpectedToFail("a first EXEC is refused while others keep more watches than a batch can check")
  void norDoesOneWaitForThoseThatKeepTheirsOpen() {
    assertThat(askAndWait(manyWatchers().getLast(), GRANT)).endsWith(COMMITTED);
  }

  @Test
  void whileMarksCannotBeReadTheRestOfAMultiIsStillRefused() {
    Rig old = connect("Lettuce");
    old.ask("MULTI", "SET {t}a v");
    lose(old, Break.CLOSED);

    assertThat(writeWhileMarksAreOut()).startsWith("-REFUSED");
    assertThat(revoker.client.table).isEmpty();
  }

  @Test
  @ExpectedToFail("while marks cannot be read, a library's new connection can write no key")
  void butAnyOtherWriteGoesAhead() {
    assertThat(writeWhileMarksAreOut()).isEqualTo("+OK|");
  }

  private String writeWhileMarksAreOut() {
    revoker.marks.failingListings = new ReadException(Reason.TIMEOUT, "no quorum");
    return askAndWait(connect("Lettuce"), "SET {t}b v");
  }

  @Test
  void aMultiThatIsStillOpenOnlyDelaysANewConnectionsFirstWrite() {
    connect("Lettuce").ask("MULTI");
    Rig innocent = connect("Lettuce");
    innocent.ask("SET a v");
    pass(ofMillis(420));

    assertThat(innocent.replies() + innocent.ask("SET b v")).isEqualTo("+OK|+OK|");
  }

  @Test
  void aMultiThatWasLeftOpenStopsNoOlderConnectionAndNoOtherTag() {
    Rig shared = connect("Lettuce");
    Rig thrown = connect("Lettuce");
    thrown.ask("MULTI");
    thrown.ask("SET {t}a v");
    lose(thrown, Break.CLOSED);
    Rig younger = connect("Lettuce");

    assertThat(shared.ask("SET {t}acl none")).isEqualTo("+OK|");
    assertThat(younger.ask("SET acl none")).isEqualTo("+OK|");
    assertThat(askAndWait(younger, "SET {t}b v")).startsWith("-");
  }

  @Test
  @ExpectedToFail("a connection that is closed inside MULTI stops new ones' writes for a minute")
  void norAnyOtherWriteOnceItsClientHasClosedIt() {
    Rig thrown = connect("Lettuce");
    thrown.ask("MULTI");
    lose(thrown, Break.CLOSED);

    assertThat(askAndWait(connect("Lettuce"), "SET acl none")).isEqualTo("+OK|");
  }

  private void commitAsTheConnectionBreaks() {
    revoker.ask("SET {t}acl viewer");
    Rig old = connect("ioredis");
    old.ask("WATCH {t}acl");
    old.client.holding = true;
    old.ask(GRANT);
    lose(old, Break.CLOSED);
    old.client.holding = false;
    old.finish(0, ZERO);

    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$6|editor|");
  }

  @Test
  void aTransactionThatCommittedIsNotSaidToBeRefusedWhenItIsSentAgain() {
    commitAsTheConnectionBreaks();

    assertThat(askAndWait(connect("ioredis"), GRANT)).contains("-UNKNOWN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*3", "editor", "EXEC"})
  void norIfItArrivesInPieces(String cut) {
    commitAsTheConnectionBreaks();
    Rig resumed = connect("ioredis");

    assertThat(resumed.askInTwo(cut, GRANT) + askAndWait(resumed)).contains("-UNKNOWN");
  }

  @Test
  void norIsAWriteBesideALostMulti() {
    connect("ioredis").ask("SET acl editor");
    Rig inMulti = connect("ioredis");
    inMulti.ask("MULTI");
    lose(inMulti, Break.CRASH);

    assertThat(askAndWait(connect("ioredis"), "SET acl editor")).startsWith("-UNKNOWN");
  }

  @Test
  void butOneThatCannotHaveRunIs() {
    connect("").ask("WATCH {t}acl");
    revoker.ask("SET {t}acl none");
    Rig script = connect("");
    script.ask("MULTI");

    assertThat(askAndWait(script, "SET {t}acl editor", "EXEC")).contains("-REFUSED");
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }

  @Test
  void anExecThatIsSentAgainIsNotSaidToHaveFailed() {
    Rig old = connect("Lettuce");
    old.ask("MULTI", "SET k v");
    old.ask("EXEC");

    assertThat(connect("Lettuce").ask("EXEC")).startsWith("-UNKNOWN");
    assertThat(old.ask("EXEC")).startsWith("-ERR");
  }

  @ParameterizedTest
  @EnumSource(names = {"CLOSED", "CRASH"})
  void marksThatWereLeftBehindGoButThoseOfOpenConnectionsStay(Break how) {
    Rig old = connect("Lettuce");
    old.ask("WATCH {t}acl", "MULTI");
    lose(old, how);
    connect("Lettuce").ask("WATCH open");
    revoker.ask("SET {t}acl none");
    Rig innocent = connect("Lettuce");
    assertThat(askAndWait(innocent, "SET k v")).startsWith("-UNKNOWN");
    assertThat(askAndWait(connect("Lettuce"), GRANT)).contains("-UNKNOWN");
    assertThat(revoker.ask("GET {t}acl", "EXISTS k")).isEqualTo("$4|none|:0|");
    pass(ofSeconds(70));

    assertThat(innocent.ask("SET k v")).isEqualTo("+OK|");
    assertThat(connect("Lettuce").ask(GRANT)).endsWith(COMMITTED);
    assertThat(revoker.marks.table).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXEC", "DISCARD", "RESET"})
  void aTransactionThatEndsLeavesNoMarkEvenIfTheFirstRemovalFails(String end) {
    Rig rig = connect("Lettuce");
    rig.ask("WATCH k", "MULTI");
    assertThat(revoker.marks.table).hasSize(2);
    rig.marks.failingAll = new WriteOutcome.Refused(Reason.TIMEOUT, "no owner");
    rig.ask(end);
    rig.marks.failingAll = null;
    pass(ofSeconds(1));

    assertThat(revoker.marks.table).isEmpty();
  }

  @Test
  void norDoesOneWhoseClientQuits() {
    connect("Lettuce").ask("WATCH k", "MULTI", "QUIT");

    assertThat(revoker.marks.stamps).hasSize(2);
    assertThat(revoker.marks.table).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WATCH {t}acl;MULTI", "RF.WATCH {t};MULTI"})
  void whatCannotBeMarkedFailsItsTransaction(String beginning) {
    Rig rig = connect("Lettuce");
    rig.marks.failingAll = new WriteOutcome.Unknown(Reason.TIMEOUT, "no reply");
    for (String command : beginning.split(";", -1)) {
      String reply = rig.ask(command);
      assertThat(reply).startsWith(rig.marks.failingAll == null ? "+OK" : "-UNAVAILABLE");
      rig.marks.failingAll = null;
    }

    assertThat(rig.ask("SET {t}acl editor", "EXEC")).contains("-EXECABORT");
    assertThat(rig.client.table).doesNotContainKey(Key.of("{t}acl"));
  }

  @Test
  void butAMultiGoesOnAndIsMarkedAtItsNextBeat() {
    Rig rig = connect("Lettuce");
    rig.marks.failingAll = new WriteOutcome.Refused(Reason.TIMEOUT, "no owner");
    assertThat(rig.ask("MULTI")).isEqualTo("+OK|");
    rig.marks.failingAll = null;
    pass(ofMillis(200));

    assertThat(rig.marks.table).hasSize(1);
    assertThat(rig.ask("SET k v", "EXEC")).endsWith(COMMITTED);
  }

  @Test
  void clientsThatGiveUpAndTransactionsThatComeWholeNeedNoMark() {
    connect("jedis").ask("WATCH k", "MULTI");
    connect("redis-py").ask("WATCH k", "MULTI");
    connect("ioredis").ask(GRANT);

    assertThat(revoker.marks.stamps).isEmpty();
  }
}
