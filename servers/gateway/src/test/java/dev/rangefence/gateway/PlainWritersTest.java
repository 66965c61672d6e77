package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.link.Right;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may send Redis's own writes, and that those users' commands each run once, as sent. */
class PlainWritersTest {
  private final Set<Right> readersRights = EnumSet.of(Right.READ);
  private final Rig open = new Rig();
  private final Rig strict = open.atAnotherGateway("none");
  private final Rig named =
      new Rig(
              login -> login.user().equals("reader") ? readersRights : Set.of(Right.values()),
              1 << 20)
          .atAnotherGateway("legacy, batch");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET k v",
        "set k v NX",
        "SETNX k v",
        "MSET k v",
        "MSETNX k v",
        "DEL k",
        "UNLINK k"
      })
  void othersAreRefusedWithBothRemedies(String command) {
    assertThat(strict.ask(command)).matches("-REFUSED [^|]+RF.CAS[^|]+plain-writes\\|");
    assertThat(strict.client.stamps).isEmpty();
  }

  @Test
  void nothingBehindARefusedMultiRunsAlone() {
    String grant = "RF.CAS k " + strict.versionOf("k") + " v";
    strict.ask("CLIENT SETINFO lib-name Lettuce");

    assertThat(strict.ask("MULTI", grant, "EXEC"))
        .matches("-ERR[^|]+RF.BATCH[^|]+\\|-ERR[^|]+\\|-EXECABORT.*");
    assertThat(strict.client.table).isEmpty();
    assertThat(strict.ask(grant)).startsWith("$");
  }

  @Test
  void aTransactionThatReadsNeedsNoSetting() {
    assertThat(strict.ask("MULTI", "GET k", "EXEC")).isEqualTo("+OK|+QUEUED|*1|$-1|");
  }

  @Test
  void theRightGoesWithTheLogin() {
    assertThat(named.ask("AUTH legacy x", "SET k 1", "AUTH batch x", "SET k 2"))
        .isEqualTo("+OK|".repeat(4));
    assertThat(named.ask("AUTH shop x", "SET k 3")).startsWith("+OK|-REFUSED");
    assertThat(named.ask("AUTH legacy x", "RESET", "SET k 4")).startsWith("+OK|+RESET|-NOAUTH");
    assertThat(named.ask("AUTH shop x", "GET k")).isEqualTo("+OK|$1|2|");
  }

  @Test
  void aUserWhoCannotWriteMayReadInATransactionButNeverWritesInIt() {
    assertThat(
            named.ask("AUTH reader x", "CLIENT SETINFO lib-name Lettuce", "MULTI", "GET k", "EXEC"))
        .endsWith("*1|$-1|");

    String grant = "RF.CAS k " + named.versionOf("k") + " v";
    named.ask("MULTI");
    readersRights.add(Right.WRITE);
    assertThat(named.ask(grant, "EXEC")).matches("-ERR[^|]+\\|-EXECABORT.*");
    assertThat(named.client.table).isEmpty();
  }

  @Test
  void aScriptsRepeatedRevocationIsAppliedAtOnceHoweverItsLastRunEnded() {
    for (int run = 0; run < 3; run++) {
      open.ask("SET acl editor");
      Rig script = new Rig(open);
      assertThat(script.ask("CLIENT SETINFO lib-name ioredis", "DEL acl")).isEqualTo("+OK|:1|");
      script.ask("MULTI", "SET acl abandoned");
      script.channel.close();
      assertThat(open.ask("GET acl")).isEqualTo("$-1|");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "none,shop", "*,shop", "shop,", "shop batch", "sh*"})
  void aSettingThatCouldMeanTwoThingsIsRefused(String setting) {
    assertThatThrownBy(() -> PlainWriters.parse(setting)).hasMessageContaining("takes none, *, or");
  }

  @Test
  void namesNeedLogins() {
    assertThatThrownBy(() -> PlainWriters.parse("shop").requireUsableWith(false))
        .hasMessageContaining("without --tls");
  }
}
