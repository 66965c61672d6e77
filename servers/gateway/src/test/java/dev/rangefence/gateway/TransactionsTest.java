package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a transaction reads and checks, beside other connections. */
class TransactionsTest {
  private final Rig rig = new Rig();
  private final Rig other = new Rig(rig);

  @ParameterizedTest
  @ValueSource(strings = {"SET k granted", "GET elsewhere", "PING"})
  void aWatchSeesAKeyThatOthersCreateAndDelete(String command) {
    assertThat(rig.ask("WATCH k", "MULTI", "EXISTS k", "EXEC")).endsWith("*1|:0|");
    rig.ask("WATCH k");
    other.ask("SET k granted", "DEL k");

    assertThat(rig.ask("MULTI", command, "EXEC")).endsWith("*-1|");
    assertThat(rig.client.table).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"SET k granted,-REFUSED", "GET elsewhere,-UNAVAILABLE"})
  void aMoveOfAnAbsentKeysRangeIsNotCalledAChange(String command, String error) {
    rig.ask("WATCH k");
    rig.client.stamps.put(Key.of("k"), Version.of(new Token(9), 0));

    assertThat(rig.ask("MULTI", command, "EXEC")).contains(error);
    assertThat(rig.client.table).isEmpty();
  }

  @Test
  void valuesThatAreOnlyDeletedCountedOrWatchedAreNotHeld() {
    rig.ask("MSET {t}a v {t}b v {t}c v {t}d v");

    assertThat(rig.ask("WATCH {t}a", "MULTI", "EXISTS {t}b {t}x", "EXEC")).endsWith("*1|:1|");
    assertThat(
            rig.ask("MULTI", "EXISTS {t}c", "DEL {t}a {t}c {t}x", "DEL {t}b", "DEL {t}y", "EXEC"))
        .endsWith("*4|:1|:2|:1|:0|");
    assertThat(rig.client.table).containsOnlyKeys(Key.of("{t}d"));
    assertThat(rig.client.valuesInSnapshots).isZero();
  }

  @Test
  void aKeyOfWhichOnlyThePresenceMattersMayBeOverwrittenButNotDeleted() {
    rig.ask("SET k old");

    assertThat(replaceWhile("SET k new")).isEqualTo("*2|:1|+OK|");
    assertThat(replaceWhile("DEL k")).isEmpty();
    assertThat(rig.client.table).isNotEmpty();
  }

  /** Has another command come between the transaction's read and its first commit. */
  private String replaceWhile(String between) {
    rig.client.holding = true;
    rig.ask("MULTI", "DEL k", "SET k mine", "EXEC");
    rig.finish(0, ZERO);
    rig.client.holding = false;
    other.ask(between);
    rig.client.holding = true;
    String reply = rig.finish(0, ZERO);
    if (reply.isEmpty()) {
      assertThat(rig.finish(0, ZERO) + rig.finish(0, ZERO)).isEqualTo("*2|:0|+OK|");
    }
    return reply;
  }

  @Test
  void transactionsThatMeetAtAKeyTryAgainInTurn() {
    List<Rig> rivals = Stream.generate(() -> new Rig(rig)).limit(20).toList();
    rig.client.holding = true;
    rivals.forEach(rival -> rival.ask("MULTI", "GET k", "SET k v", "EXEC"));

    StringBuilder replies = new StringBuilder();
    int steps = 0;
    for (; !rig.client.held.isEmpty(); steps++) {
      rig.finish(0, ZERO);
      rivals.forEach(rival -> replies.append(rival.replies()));
    }

    assertThat(replies.toString()).matches("(\\*2\\|\\$[^+]+\\+OK\\|){20}");
    assertThat(steps).as("a read and a commit, twice at most").isLessThanOrEqualTo(20 * 4);
  }

  @Test
  @ExpectedToFail("these are also the bytes of a client that relies on its WATCH")
  void aFailedWatchLeavesThePoolsNextUserAlone() {
    rig.client.failing.put(Key.of("a"), new WriteOutcome.Refused(Reason.TIMEOUT, "no owner"));
    rig.ask("WATCH a");
    rig.client.failing.clear();

    assertThat(rig.ask("MULTI", "SET a 1", "EXEC")).endsWith("*1|+OK|");
  }

  @Test
  void aFailedWatchFailsTheNextExecUnlessItIsGivenUp() {
    rig.client.failing.put(Key.of("a"), new WriteOutcome.Refused(Reason.TIMEOUT, "no owner"));

    assertThat(rig.ask("WATCH a", "MULTI", "SET b 1", "EXEC")).contains("-EXECABORT");
    assertThat(rig.ask("WATCH a")).startsWith("-UNAVAILABLE");
    assertThat(rig.ask("MULTI", "SET b 1", "EXEC")).contains("-EXECABORT");
    assertThat(rig.client.table).isEmpty();

    assertThat(rig.ask("WATCH a", "UNWATCH", "MULTI", "SET b 1", "EXEC")).endsWith("*1|+OK|");
  }

  @ParameterizedTest
  @CsvSource({
    "DEL {t}k,:0|",
    "DEL {t}k {t}x,:1|",
    "DEL {t}k {t}none,:0|",
    "MULTI;DEL {t}k;EXEC,*1|:0|",
    "MULTI;EXISTS {t}k;DEL {t}k {t}x;EXEC,*2|:0|:1|",
    "WATCH {t}k;MULTI;DEL {t}k;DEL {t}x;EXEC,*2|:0|:1|",
    "RF.WATCH {t}k;MULTI;DEL {t}k;EXEC,*1|:0|"
  })
  void aDeleteCountsNoKeyThatHasNoValue(String commands, String reply) {
    assertThat(other.ask("SET {t}x v") + other.ask(commands.split(";", -1))).endsWith(reply);
  }

  @Test
  void aDeleteOfAKeyWithNoValueBreaksAWatchSinceThatMayBeOfAFirstGrant() {
    rig.ask("WATCH k");
    other.ask("DEL k");

    assertThat(rig.ask("MULTI", "SET k v", "EXEC")).endsWith("*-1|");
    assertThat(rig.client.table).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DEL {t}k",
        "UNLINK {t}k {t}x",
        "MULTI;DEL {t}k;EXEC",
        "MULTI;EXISTS {t}k;DEL {t}k;EXEC",
        "WATCH {t}k;MULTI;DEL {t}k;EXEC",
        "MULTI;RF.CAD {t}k SEEN;EXEC"
      })
  void aDeleteStopsAFirstGrantThatIsOnItsWay(String revocation) {
    String seen = exactAbsence();
    assertThat(other.ask(revocation.replace("SEEN", seen).split(";", -1))).doesNotContain("-");

    assertThat(rig.ask("RF.CAS {t}k " + seen + " editor")).startsWith("-CONFLICT");
    assertThat(rig.client.table).isEmpty();
    assertThat(rig.ask("RF.CAS {t}k " + exactAbsence() + " editor")).startsWith("$");
  }

  @Test
  void aSecondCheckOfAnAbsenceDoesNotReplaceTheFirst() {
    String stale = exactAbsence();
    other.ask("SET {t}k v", "DEL {t}k");

    assertThat(
            rig.ask(
                "MULTI", "RF.CAD {t}k " + stale, "RF.CAS {t}k " + exactAbsence() + " v", "EXEC"))
        .contains("|-");
    assertThat(rig.client.table).isEmpty();
  }

  private String exactAbsence() {
    return rig.versionOf("{t}k");
  }

  @Test
  void aKeyThatGetsAValueJustBeforeTheCommitIsDeleted() {
    rig.client.holding = true;
    rig.ask("MULTI", "DEL k", "EXEC");
    rig.client.holding = false;
    other.ask("SET k v");

    assertThat(rig.finish(0, ZERO)).isEqualTo("*1|:1|");
    assertThat(rig.client.table).isEmpty();
  }

  @Test
  void keysThatComeAndGoStarveNoDelete() {
    rig.client.holding = true;
    String reply = rig.ask("DEL {t}a {t}b");
    while (reply.isEmpty()) {
      // One key flips after every third step.
      for (int step = 0; step < 3 && reply.isEmpty(); step++) {
        reply = rig.finish(0, ofMillis(10));
      }
      rig.client.holding = false;
      other.ask(rig.client.table.isEmpty() ? "SET {t}a v" : "DEL {t}a");
      rig.client.holding = true;
    }

    assertThat(reply).startsWith(":");
  }

  @Test
  void aDeleteOfTheMostKeysFitsBesideAWatch() {
    String keys = IntStream.range(0, 1024).mapToObj(i -> " {t}" + i).collect(joining());

    assertThat(rig.ask("SET {t}1023 v", "WATCH {t}w", "MULTI", "DEL" + keys, "EXEC"))
        .endsWith("*1|:1|");
  }

  @Test
  void aStreamOfPlainWritesStarvesNoTransaction() {
    assertThat(transactBesideWritesOf(other)).startsWith("*2|");
  }

  @Test
  @ExpectedToFail("a transaction that reads a key is refused while others write it without pause")
  void norDoesOneThatComesFromElsewhere() {
    assertThat(transactBesideWritesOf(rig.atAnotherGateway("*"))).startsWith("*2|");
  }

  /** The writer always gets in between the transaction's read and its commit, if it is let. */
  private String transactBesideWritesOf(Rig writer) {
    rig.client.holding = true;
    rig.ask("MULTI", "GET k", "SET k mine", "EXEC");
    String reply = "";
    while (reply.isEmpty()) {
      rig.client.holding = false;
      writer.ask("SET k theirs");
      rig.client.holding = true;
      reply = rig.finish(0, ofMillis(10));
    }
    return reply;
  }
}
