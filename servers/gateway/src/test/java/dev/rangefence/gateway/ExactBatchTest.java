package dev.rangefence.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes that carry their own conditions, at a gateway that takes no others. */
class ExactBatchTest {
  private final Rig other = new Rig();
  private final Rig rig = other.atAnotherGateway("none");

  private String clause(String name, String key) {
    return " " + name + " " + key + " " + rig.versionOf(key);
  }

  private String listingClause() {
    String[] lines = rig.ask("RF.LIST {t}in/ EXACT").split("\\|", -1);
    return " IFLIST {t}in/ " + lines[lines.length - 2];
  }

  @Test
  void aResentWriteThatWasAppliedIsNotToldThatItNeverWas() {
    String write = "RF.CAS k " + rig.versionOf("k") + " v";
    rig.ask(write);

    assertThat(other.ask(write)).matches("-CONFLICT .*earlier copy .* may have been applied.*");
  }

  @Test
  void aBatchAppliesWholeAndOnce() {
    other.ask("MSET {t}old v {t}guard v");
    String rename =
        "RF.BATCH"
            + clause("IF", "{t}guard")
            + clause("CAD", "{t}old")
            + clause("CAS", "{t}new")
            + " v IFEMPTY {t}in/";

    assertThat(rig.ask(rename)).isEqualTo("$19|" + rig.versionOf("{t}new") + "|");
    assertThat(rig.client.table).containsOnlyKeys(Key.of("{t}guard"), Key.of("{t}new"));
    other.ask("DEL {t}new");
    assertThat(rig.ask(rename))
        .matches("-CONFLICT -\\d+ is the key's version in clause 2. An earlier copy [^|]+\\|");
    assertThat(rig.client.table).containsOnlyKeys(Key.of("{t}guard"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET {t}in/a again", "SET {t}in/b v", "DEL {t}in/a"})
  void anyChangeToAListingStopsIt(String change) {
    other.ask("SET {t}in/a v");
    String unchanged = listingClause();
    assertThat(rig.ask("RF.BATCH" + unchanged)).as("it only checks").isEqualTo("+OK|");
    other.ask(change);

    assertThat(rig.ask("RF.BATCH" + clause("CAS", "{t}sum") + " v" + unchanged))
        .startsWith("-CONFLICT prefix of clause 2 has other keys");
    assertThat(rig.ask("RF.BATCH" + clause("CAS", "{t}sum") + " v" + listingClause()))
        .startsWith("$");
  }

  @Test
  void aKeyMayBeAPrefixToo() {
    String both = "RF.BATCH" + clause("CAS", "{t}a") + " v IFEMPTY {t}a";
    other.ask("SET {t}a/b v");
    assertThat(rig.ask(both)).contains("prefix of clause 2", "or the key of clause 1");
    other.ask("DEL {t}a/b");
    assertThat(rig.ask(both)).startsWith("$");
    assertThat(rig.ask(both)).contains("version in clause 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RF.CAS k 0 v",
        "RF.CAS k -0 v",
        "RF.CAD k 0",
        "RF.BATCH CAS k 0 v",
        "RF.BATCH CAD k 00",
        "RF.BATCH IF k 0"
      })
  void theVersionZeroIsNoConditionForAnybody(String command) {
    assertThat(other.ask(command)).contains("-REFUSED the version 0");
    assertThat(other.client.stamps).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"RF.CAS k 5 v", "RF.CAD k 5", "RF.BATCH CAS k 5 v"})
  void theVersionOfAConflictUndoesNoLaterDelete(String command) {
    String reply = other.ask(command);
    String version = reply.substring(reply.indexOf("-CONFLICT")).split(" ", -1)[1];
    other.ask("SET k granted", "DEL k");

    assertThat(rig.ask("RF.CAS k " + version + " v")).startsWith("-CONFLICT -");
  }

  @ParameterizedTest
  @CsvSource({
    "SET {t}b v,ERR a clause",
    "CAS {t}b 5,ERR wrong number",
    "IF {t}b x,ERR a version",
    "IF {t}a 5,ERR RF.BATCH names",
    "IF {u}b 5,CROSSSLOT",
    "IFEMPTY {u},CROSSSLOT",
    "IFLIST {t} 12,ERR a digest"
  })
  void oneWrongClauseStopsThemAll(String wrong, String error) {
    assertThat(rig.ask("RF.BATCH" + clause("CAS", "{t}a") + " v " + wrong)).startsWith("-" + error);
    assertThat(rig.client.stamps).isEmpty();
  }

  @Test
  void theLargestBatchFitsInOneCommand() {
    String writes =
        IntStream.range(0, 1024).mapToObj(i -> clause("CAS", "{t}" + i) + " v").collect(joining());
    String checks = IntStream.range(0, 16).mapToObj(i -> " IFEMPTY {t}p" + i).collect(joining());

    assertThat(rig.ask("RF.BATCH" + writes + checks)).startsWith("$");
    assertThat(rig.client.table).hasSize(1024);
  }

  @Test
  void doubtIsNotToldAsARefusal() {
    String batch = "RF.BATCH" + clause("CAS", "k") + " v";
    rig.client.failing.put(Key.of("k"), new WriteOutcome.Unknown(Reason.TIMEOUT, "no answer"));
    assertThat(rig.ask(batch)).isEqualTo("-UNKNOWN no answer|");
    rig.client.failing.put(Key.of("k"), new WriteOutcome.Refused(Reason.TIMEOUT, "no owner"));
    assertThat(rig.ask(batch)).isEqualTo("-REFUSED no owner|");
  }
}
