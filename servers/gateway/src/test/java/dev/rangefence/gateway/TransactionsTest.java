package dev.rangefence.gateway;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions, which only read, and deletes, beside other connections. */
class TransactionsTest {
  private final Rig rig = new Rig();
  private final Rig other = new Rig(rig);

  @ParameterizedTest
  @ValueSource(strings = {"WATCH k", "RF.WATCH {t}"})
  void aWatchAndAWriteInATransactionAreRefusedWithTheirReplacement(String watch) {
    assertThat(rig.ask(watch, "MULTI", "SET k v", "EXEC"))
        .matches("-ERR[^|]+RF.BATCH\\|\\+OK\\|-ERR[^|]+RF.BATCH[^|]+\\|-EXECABORT[^|]+\\|");
    assertThat(rig.client.stamps).isEmpty();
  }

  @Test
  void aRefusedWatchLeavesThePoolsNextUserAlone() {
    rig.ask("WATCH a");

    assertThat(rig.ask("MULTI", "GET a", "EXEC", "UNWATCH")).endsWith("*1|$-1|+OK|");
  }

  @Test
  void valuesThatAreOnlyCountedAreNotHeld() {
    rig.ask("MSET {t}a v {t}b v");

    assertThat(rig.ask("MULTI", "EXISTS {t}b {t}x", "PING", "EXISTS {t}a {t}b", "EXEC"))
        .endsWith("*3|:1|+PONG|:2|");
    assertThat(rig.ask("MULTI", "EXEC")).isEqualTo("+OK|*0|");
    assertThat(rig.client.valuesInSnapshots).isZero();
  }

  @ParameterizedTest
  @CsvSource({"DEL {t}k,:0|", "DEL {t}k {t}x,:1|", "DEL {t}k {t}none,:0|"})
  void aDeleteCountsNoKeyThatHasNoValue(String command, String reply) {
    assertThat(other.ask("SET {t}x v", command)).endsWith(reply);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DEL {t}k", "UNLINK {t}k {t}x", "RF.CAD {t}k SEEN", "RF.BATCH CAD {t}k SEEN"})
  void aDeleteStopsAFirstGrantThatIsOnItsWay(String revocation) {
    String seen = rig.versionOf("{t}k");
    assertThat(other.ask(revocation.replace("SEEN", seen))).doesNotContain("-");

    assertThat(rig.ask("RF.CAS {t}k " + seen + " editor")).startsWith("-CONFLICT");
    assertThat(rig.client.table).isEmpty();
    assertThat(rig.ask("RF.CAS {t}k " + rig.versionOf("{t}k") + " editor")).startsWith("$");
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
}
