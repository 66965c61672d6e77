package dev.rangefence.gateway;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteGroupTest {
  private final Rig rig = new Rig();

  private static String[] numbered(int count, String pattern) {
    return IntStream.range(0, count).mapToObj(pattern::formatted).toArray(String[]::new);
  }

  @Test
  void writesUnderOneTagTakeAsFewCommitsAsABatchsLimitsAllow() {
    assertThat(rig.ask(numbered(3000, "SET {t}%d v"))).isEqualTo("+OK|".repeat(3000));
    assertThat(rig.client.batches).isEqualTo(3);
    assertThat(rig.ask(numbered(1000, "SETNX {u}%d v"))).isEqualTo(":1|".repeat(1000));
    assertThat(rig.ask(numbered(1000, "DEL {u}%d0")))
        .isEqualTo(":0|" + ":1|".repeat(99) + ":0|".repeat(900));
    assertThat(rig.client.batches).isEqualTo(5);
    assertThat(rig.ask(numbered(40, "SET {t}%d " + "v".repeat(500_000))))
        .isEqualTo("+OK|".repeat(40));
    assertThat(rig.client.batches).isEqualTo(15);
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void nothingOvertakesAWriteUnderAnotherTagOrARead() {
    rig.client.holding = true;
    rig.ask("SET {a}1 v", "DEL {a}2", "SET {b}1 v", "SET {a}3 v", "GET {a}4", "SET {a}4 v");

    for (String replies : new String[] {"+OK|:0|", "+OK|", "+OK|", "$-1|", "+OK|"}) {
      assertThat(rig.client.held).hasSize(1);
      assertThat(rig.finish(0, ZERO)).isEqualTo(replies);
    }
  }

  @Test
  void aVersionInAReplyDoesNotStandForALaterValueToo() {
    String version = rig.ask("RF.CAS k 0 editor", "SET k none").split("\\|", -1)[1];
    assertThat(rig.ask("RF.CAS k " + version + " owner")).startsWith("-CONFLICT");
  }

  @Test
  void aPipelineOfFailedConditionsCostsOneCommitMoreThanOneByOne() {
    rig.ask(numbered(500, "SET {t}%d v"));
    assertThat(rig.ask(numbered(500, "SETNX {t}%d w"))).isEqualTo(":0|".repeat(500));
    assertThat(rig.client.batches).isEqualTo(2);
    rig.ask(numbered(500, "SETNX {u}%d w"));
    assertThat(rig.client.batches).isEqualTo(3);
  }

  @Test
  void allOfAGroupShareItsFateAndItsFirstWritesTimeLimit() {
    rig.client.failing.put(Key.of("{t}b"), new WriteOutcome.Unknown(Reason.TIMEOUT, "late"));
    rig.client.holding = true;
    rig.ask("SET slow v", "SET {t}a v", "SET {t}b v", "SET {u}a v", "SET {u}b v");
    rig.finish(0, ofMillis(1400));

    assertThat(rig.client.held.getFirst().timeout()).isEqualTo(ofMillis(500));
    assertThat(rig.finish(0, ofMillis(500))).matches("(-UNKNOWN late\\|){2}(-REFUSED [^|]+\\|){2}");
  }

  @Test
  void aConnectionMayCloseWhileItsGroupIsOut() {
    rig.client.holding = true;
    rig.ask("SET {t}a v", "SET {t}b v", "SET other v");
    rig.channel.close();
    rig.finish(0, ZERO);

    assertThat(rig.client.held).isEmpty();
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void anyPipelineGetsTheRepliesOfTheSameCommandsSentOneByOne() {
    String[] forms = {
      "SET $ #",
      "SET $ #",
      "SET $ # NX",
      "SET $ # XX",
      "SETNX $ #",
      "DEL $",
      "DEL $ $",
      "MSET $ # $ #",
      "MSETNX $ # $ #",
      "RF.CAS $ 0 #",
      "RF.CAD $ 0",
      "RF.CAS $ 7 #",
      "GET $",
      "SET $",
      "SET $ # EX 1"
    };
    String readAll = "MGET " + String.join(" ", numbered(8, "{a}%1$d {b}%1$d"));
    Rig oneByOne = new Rig();
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      String[] commands = new String[1 + random.nextInt(12)];
      for (int i = 0; i < commands.length; i++) {
        String command = forms[random.nextInt(forms.length)];
        while (command.contains("$")) {
          String key = (random.nextInt(10) == 0 ? "{b}" : "{a}") + random.nextInt(8);
          command = command.replaceFirst("\\$", key).replaceFirst("#", "" + random.nextInt(1000));
        }
        commands[i] = command;
      }
      String expected = String.join("", Arrays.stream(commands).map(oneByOne::ask).toList());

      assertThat(withoutVersions(rig.ask(commands) + rig.ask(readAll)))
          .as(String.join("; ", commands))
          .isEqualTo(withoutVersions(expected + oneByOne.ask(readAll)));
    }
    assertThat(rig.client.batches).isGreaterThan(oneByOne.client.batches + 100);
  }

  private static String withoutVersions(String replies) {
    return replies.replaceAll("\\d{19}", "VERSION");
  }
}
