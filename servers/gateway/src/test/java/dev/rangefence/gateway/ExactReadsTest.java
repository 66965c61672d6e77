package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExactReadsTest {
  private static final String FIRST = "GET a GET none LIST {u}/in/ VALUES {t}/";
  private static final String UNCHANGED = "$-1|";

  private final Rig rig = new Rig();

  private record Step(String token, String rest) {}

  private static Step step(Rig at, String token, String clauses) {
    List<String> words = new ArrayList<>(List.of("RF.STEP", token));
    words.addAll(List.of(clauses.split(" ", -1)));
    String reply = at.sendRaw(Rig.encode(words.toArray(String[]::new)));
    if (reply.startsWith("-")) {
      return new Step("", reply);
    }
    String[] head = reply.split("\r\n", 3);
    int length = Integer.parseInt(head[1].substring(1));
    return new Step(
        head[2].substring(0, length), head[2].substring(length + 2).replace("\r\n", "|"));
  }

  @BeforeEach
  void fill() {
    rig.ask("SET a 1", "SET b 2", "SET {u}/in/staff x", "SET {t}/one first");
  }

  @Test
  void oneCommandReadsKeysAndListings() {
    String digest = rig.ask("RF.LIST {u}/in/ EXACT").split("\\|", -1)[6];
    assertThat(rig.ask("RF.READ " + FIRST))
        .startsWith("*4|*2|$1|1|$19|" + rig.versionOf("a") + "|*2|$-1|$20|" + rig.versionOf("none"))
        .contains("|*4|$88|" + digest + "|*1|$12|{u}/in/staff|$-1|$-1|*4|")
        .endsWith("|*1|$7|{t}/one|*1|$19|" + rig.versionOf("{t}/one") + "|*1|$5|first|");
  }

  @Test
  void allListedValuesComeInOneRoundTrip() {
    StringBuilder read = new StringBuilder("RF.READ");
    for (int tag = 0; tag < 5; tag++) {
      read.append(" VALUES {wide").append(tag).append('}');
      for (int i = 1000; i < 2000; i++) {
        Versioned value = new Versioned(Bytes.utf8(tag + ":" + i), new Version(1));
        rig.client.table.put(Key.of("{wide" + tag + "}" + i), value);
      }
    }
    rig.client.holding = true;
    rig.ask(read.toString());
    for (int page = 0; page < 5; page++) {
      rig.finish(0, Duration.ZERO);
    }

    assertThat(rig.finish(0, Duration.ZERO))
        .containsSubsequence("*1000|$6|0:1000|", "0:1999|*4|", "*1000|$6|4:1000|")
        .endsWith("4:1999|");
  }

  @Test
  @ExpectedToFail(
      value = "each page of a listing waits for the one before",
      withExceptions = AssertionError.class)
  void fortyThousandKeysOfOnePrefixComeWithinASecondOfRoundTrips() {
    for (int i = 10_000; i < 50_000; i++) {
      rig.client.table.put(
          Key.of("{wide}" + i), new Versioned(Bytes.utf8("v" + i), new Version(1)));
    }
    rig.client.keysPerPage = Limits.MAX_KEYS_PER_PAGE;
    rig.client.holding = true;
    String reply = rig.ask("RF.READ VALUES {wide}");
    for (int trip = 0; trip < 25 && reply.isEmpty(); trip++) {
      reply = rig.finish(0, Duration.ofMillis(40));
    }

    assertThat(reply).contains("{wide}10000");
  }

  @Test
  void stepsGoOnAtAnyGatewayWhileOnlyOtherKeysChange() {
    Step first = step(rig, "0", FIRST);
    rig.ask("SET b 3", "SET {u}/other x");
    Step second = step(rig.atAnotherGateway("none"), first.token, "GET b");
    assertThat(second.rest).startsWith(UNCHANGED + "*1|*2|$1|3|");
    assertThat(step(new Rig(rig), second.token, "GET c").rest).startsWith(UNCHANGED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET a 1",
        "DEL a",
        "SET none x",
        "DEL {u}/in/staff",
        "SET {u}/in/admins x",
        "SET {t}/one second"
      })
  void aChangeToAnyEarlierStepBringsAllAnswersAgain(String write) {
    Step second = step(rig, step(rig, "0", FIRST).token, "GET b");
    rig.ask(write);
    Step third = step(rig, second.token, "GET c");
    assertThat(third.rest)
        .isEqualTo(rig.ask("RF.READ " + FIRST + " GET b") + rig.ask("RF.READ GET c"));
    assertThat(step(rig, third.token, "GET d").rest).startsWith(UNCHANGED);
  }

  @Test
  @ExpectedToFail(
      value = "the gateway pauses no write between two steps",
      withExceptions = AssertionError.class)
  void aReadEndsThoughItsChoiceOfKeysChangesInEveryRoundTrip() {
    Rig writer = new Rig(rig);
    writer.ask("SET pointer target-0");
    Step last = step(rig, "0", "GET pointer");
    for (int round = 0; round < 100 && !last.rest.startsWith(UNCHANGED + "*1|*2|$-1"); round++) {
      assertThat(last.rest).contains("target-" + round);
      writer.ask("SET pointer target-" + (round + 1));
      last = step(rig, last.token, "GET target-" + round);
    }
    assertThat(last.rest).as("the last step's reply").startsWith(UNCHANGED);
  }

  @Test
  void anotherClustersValueUnderTheSameVersionIsAChange() {
    Step first = step(rig, "0", "GET a");
    rig.client.table.compute(
        Key.of("a"), (_, old) -> new Versioned(Bytes.utf8("9"), old.version()));
    assertThat(step(rig, first.token, "GET b").rest).startsWith("*1|*2|$1|9|");
  }

  @Test
  void aDamagedTokenNeverPassesForUnchanged() {
    String token = step(rig, "0", "GET a LIST {u}/in/staff").token;
    for (int i = 0; i < token.length(); i++) {
      String flipped =
          token.substring(0, i) + (char) (token.charAt(i) ^ 0x80) + token.substring(i + 1);
      for (String damaged : List.of(token.substring(0, i), flipped)) {
        assertThat(step(rig, damaged, "GET b").rest).matches("(?s)(-ERR a token is|\\*).*");
      }
    }
  }

  @Test
  void mistakesGetErrorsAndTheConnectionGoesOn() {
    assertThat(rig.ask("RF.READ GET a GET")).startsWith("-ERR wrong number");
    assertThat(rig.ask("RF.READ PUT a")).contains("GET, LIST or VALUES, not 'PUT'");
    assertThat(rig.ask("RF.READ LIST untagged")).startsWith("-ERR").contains("tag");
    assertThat(rig.ask("RF.READ" + " GET a".repeat(1025))).contains("the limit is 1024");
    assertThat(rig.ask("MULTI", "RF.READ GET a", "EXEC")).contains("not allowed", "-EXECABORT");
    assertThat(rig.ask("RF.READ GET a")).startsWith("*1|*2|$1|1|");
  }
}
