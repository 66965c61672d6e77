package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.copies.Board;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Logger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ada loses a right while her connection has something under way. Anybody else has all. */
class RevocationTest implements Accounts {
  private final Set<Right> rights = EnumSet.of(Right.READ, Right.WRITE);
  private final Rig rig = new Rig(this, 1 << 20);
  private boolean mayUseHr = true;

  @Override
  public Set<Right> rightsOf(Login login) {
    if (login.user().equals("secret")) {
      return Set.of();
    }
    return login.equals(new Login("ada", "old")) ? rights : Set.of(Right.values());
  }

  @Override
  public KeyScope keysOf(Login login) {
    return () -> mayUseHr ? KeyScope.EVERY_KEY : List.of(Bytes.utf8("{t}sales/"));
  }

  @BeforeEach
  void logIn() {
    assertThat(rig.ask("AUTH ada old")).isEqualTo("+OK|");
  }

  private void assertExecFails(String word) {
    assertThat(rig.ask("EXEC")).matches("-" + word + " [^|]+\\|");
    assertThat(rig.client.table).isEmpty();
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MULTI;GET {t}hr/k",
        "MULTI;EXISTS {t}sales/k {t}hr/k",
        "MULTI;RF.LIST {t}hr/",
        "MULTI;RF.PAGE {t}hr/"
      })
  void aPrefixThatIsTakenAwayStopsTheExec(String commands) {
    assertThat(rig.ask(commands.split(";", -1))).endsWith("+QUEUED|");
    mayUseHr = false;
    assertExecFails("NOPERM");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET {t}hr/k",
        "MGET {t}hr/k {t}hr/k",
        "RF.GET {t}hr/k EXACT",
        "RF.LIST {t}hr/",
        "RF.PAGE {t}hr/",
        "RF.READ GET {t}hr/k",
        "RF.STEP 0 GET {t}hr/k",
        "MULTI;GET {t}hr/k;EXEC"
      })
  void aReadThatWaitsThroughAWithdrawalShowsNothing(String commands) {
    rig.ask("SET {t}hr/k " + "salary".repeat(1000));
    rig.client.holding = true;
    for (Runnable withdrawal : List.<Runnable>of(() -> mayUseHr = false, rights::clear)) {
      mayUseHr = true;
      rig.ask(commands.split(";", -1));
      withdrawal.run();

      assertThat(rig.finish(0, Duration.ZERO)).matches("-UNAVAILABLE [^|]+rights[^|]+\\|");
      assertThat(rig.memory.usedBytes()).isZero();
    }
  }

  @Test
  void aGatewayWithAnOutdatedListSaysSoAndCountsNoFailedLogin() {
    rights.clear();
    rig.outdated = Optional.of("its list is old");

    for (int i = 0; i < 6; i++) {
      assertThat(rig.ask("GET k", "AUTH ada old"))
          .matches("(-ERR [^|]+its list is old \\(unavailable\\)\\|){2}");
    }
    assertThat(rig.channel.isOpen()).isTrue();
  }

  @Test
  void aRightToReadThatIsTakenAwayStopsTheExec() {
    assertThat(rig.ask("MULTI", "GET k")).endsWith("+QUEUED|");
    rights.remove(Right.READ);
    assertExecFails("NOPERM");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AUTH root any", "HELLO 2 AUTH root any", "AUTH ada new"})
  void noOtherLoginFinishesTheTransactionOfOneThatWasRemoved(String login) {
    rig.ask("MULTI", "GET k");
    rights.clear();
    assertThat(rig.ask(login)).doesNotStartWith("-");
    assertExecFails("EXECABORT");
  }

  /** A board with no subleases has only notices that end them all. */
  @ParameterizedTest
  @ValueSource(strings = {"AUTH bob any", "HELLO 2 AUTH bob any", "RESET;AUTH bob any"})
  void anotherUsersLoginEndsAllCopiesAndSoDoesTheEndOfThatConnection(String commands) {
    Board board = new Board((_, _) -> {});
    Subletting subletting = new Subletting(board, () -> "board", List.of(), rig);
    long start = board.position();
    Rig steady = new Rig(this, subletting);
    steady.ask("AUTH ada old", "AUTH ada new", "AUTH secret wrong", "RESET", "AUTH ada old");
    steady.channel.close();
    Rig changing = new Rig(this, subletting);
    changing.ask("AUTH ada old");
    assertThat(board.position()).isEqualTo(start);

    changing.ask(commands.split(";", -1));
    assertThat(board.position()).isEqualTo(start + 1);
    changing.channel.close();
    assertThat(board.position()).isEqualTo(start + 2);
  }

  @Test
  void aConnectionThatHasLostItsLoginIsClosedUnlessItLogsInAgain() {
    Rig other = new Rig(rig);
    other.ask("AUTH ada old");
    List<Rig> both = List.of(rig, other);
    both.forEach(each -> each.pass(Duration.ofMinutes(1)));
    rights.clear();

    assertThat(both).allSatisfy(each -> assertThat(each.ask("GET k")).startsWith("-NOAUTH"));
    other.ask("AUTH ada new");
    both.forEach(each -> each.pass(Duration.ofSeconds(10)));
    both.forEach(Rig::replies);

    assertThat(both).map(each -> each.channel.isOpen()).containsExactly(false, true);
  }

  @Test
  void aMultiThatWasToldToLogInHasBegunNothing() {
    assertThat(rig.ask("RESET", "MULTI")).contains("-NOAUTH");
    assertThat(rig.ask("AUTH ada old", "GET k")).isEqualTo("+OK|$-1|");

    assertThat(rig.ask("RESET", "MULTI", "AUTH ada old", "GET k")).contains("-ERR the MULTI");
    assertExecFails("EXECABORT");
  }

  @Test
  void theAuditLogHasEachKindOfDenialOnceAndNoMisplacedSecret() {
    List<String> lines = new ArrayList<>();
    Logger log = Logger.getLogger("dev.rangefence.Audit");
    log.setFilter(line -> lines.add(line.getMessage()));
    try {
      rights.remove(Right.WRITE);
      mayUseHr = false;
      rig.ask("SET k v", "SET k v", "GET k", "GET k", "AUTH secret nobody");
    } finally {
      log.setFilter(null);
    }

    assertThat(lines)
        .map(line -> line.replaceAll(" at .*:", ":"))
        .containsExactly(
            "denied to user ada: write",
            "denied to user ada: keys outside its prefixes",
            "denied to an unknown user: a login");
  }

  @Test
  void aTokenOfAnEarlierStepGrantsNoRight() {
    String reply = rig.sendRaw(Rig.wireOf("RF.STEP 0 GET {t}hr/k"));
    String token = reply.substring("*3\r\n$43\r\n".length()).substring(0, 43);
    String next = Rig.encode("RF.STEP", token, "GET", "{t}sales/k");
    assertThat(rig.send(next)).startsWith("*3|");

    mayUseHr = false;
    assertThat(rig.send(next)).startsWith("-NOPERM");
    assertThat(rig.ask("RF.READ GET {t}sales/k LIST {t}")).startsWith("-NOPERM");
    assertThat(rig.ask("RF.READ GET {t}sales/k LIST {t}sales/")).startsWith("*2|");
  }

  @Test
  void aUserWhoKeepsItsRightsMayLogInAgainMeanwhile() {
    rig.ask("MULTI", "GET {t}sales/k", "AUTH ada new");
    mayUseHr = false;
    assertThat(rig.ask("EXEC")).isEqualTo("*1|$-1|");
  }

  @Test
  void writesThatWaitInAPipelineAreCheckedWhenTheirTurnComes() {
    rig.client.holding = true;
    rig.ask("SET first v", "SET {t}sales/a v", "SET {t}hr/b v", "SET {t}sales/c v");
    mayUseHr = false;
    rig.client.holding = false;

    assertThat(rig.finish(0, Duration.ZERO)).matches("(\\+OK\\|){2}-NOPERM[^|]+\\|\\+OK\\|");
    assertThat(rig.client.table).doesNotContainKey(Key.of("{t}hr/b"));
  }
}
