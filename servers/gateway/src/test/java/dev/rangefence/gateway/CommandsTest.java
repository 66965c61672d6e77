package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandsTest {
  private static final Map<String, Set<Right>> USERS =
      Map.of(
          "reader:r", Set.of(Right.READ),
          "default:w", Set.of(Right.READ, Right.WRITE),
          "root:a", Set.of(Right.values()));

  private final Rig rig = new Rig();
  private final Rig secured =
      new Rig(login -> USERS.getOrDefault(login.user() + ":" + login.secret(), Set.of()), 1 << 20);

  @Test
  void stringsBehaveAsInRedis() {
    assertThat(rig.ask("SET k v XX", "set k v nx", "SET k w NX", "SET k  XX KEEPTTL", "SETNX k x"))
        .isEqualTo("$-1|+OK|$-1|+OK|:0|");
    assertThat(rig.ask("GET k", "MGET k none", "EXISTS k k none", "DEL k k", "GET k"))
        .isEqualTo("$0||*2|$0||$-1|:2|:1|$-1|");
  }

  @Test
  void helloSwitchesTheProtocolFromItsOwnReplyOn() {
    assertThat(rig.ask("GET k", "HELLO 3 SETNAME app", "GET k", "CLIENT GETNAME", "HELLO 4"))
        .startsWith("$-1|%7|$6|server|")
        .contains("$5|proto|:3|")
        .endsWith("_|$3|app|-NOPROTO unsupported protocol version|");
    assertThat(rig.ask("RESET", "GET k", "HELLO")).startsWith("+RESET|$-1|*14|");
  }

  @Test
  void aResentGrantCannotUndoARevocation() {
    String version = rig.ask("RF.CAS acl " + rig.versionOf("acl") + " none").split("\\|", -1)[1];
    assertThat(rig.ask("RF.GET acl")).isEqualTo("*2|$4|none|$19|" + version + "|");
    String grant = "RF.CAS acl " + version + " editor";

    assertThat(rig.ask(grant, "SET acl none", grant, "RF.CAD acl " + version, "GET acl"))
        .matches("\\$19\\|\\d+\\|\\+OK\\|(-CONFLICT \\d+ [^|]+\\|){2}\\$4\\|none\\|");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET k v EX 10", "SET k v GET", "SET k v NX XX", "SETEX k 1 v", "EXPIRE k 1", "WATCH",
        "MSET k v w", "CLIENT TRACKING ON", "CLIENT REPLY OFF", "SELECT 1", "SET k",
            "RF.CAS k -1 v",
        "HSET k f v", "AUTH secret", "EXEC", "a\r\n+OK"
      })
  void whatCannotBeHonouredGetsOneErrorAndChangesNothing(String command) {
    assertThat(rig.ask(command, "PING")).matches("-ERR [^|]+\\|\\+PONG\\|");
    assertThat(rig.client.table).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HSET k f v",
        "SET k",
        "SET k v EX 1",
        "SELECT 1",
        "MULTI",
        "WATCH k",
        "RF.WATCH {t}",
        "SET k v",
        "SETNX k v",
        "MSET k v",
        "DEL k",
        "RF.CAS k 5 v",
        "RF.CAD k 5",
        "RF.BATCH CAS k 5 v",
        "EVAL x 0",
        "DISCARD x"
      })
  void anErrorInATransactionDiscardsAllOfIt(String wrong) {
    assertThat(rig.ask("MULTI", "GET k", wrong, "SELECT 0", "PING", "EXEC", "SET other v"))
        .matches("\\+OK\\|\\+QUEUED\\|-ERR[^|]+\\|(\\+QUEUED\\|){2}-EXECABORT[^|]+\\|\\+OK\\|");
    assertThat(rig.client.stamps).containsOnlyKeys(Key.of("other"));
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void aMultiThatFailedStillHoldsBackTheWritesAfterIt() {
    assertThat(secured.ask("MULTI", "AUTH w", "SET k v", "EXEC"))
        .matches("-NOAUTH[^|]+\\|\\+OK\\|-ERR[^|]+\\|-EXECABORT.*");
    assertThat(secured.client.table).isEmpty();
  }

  @Test
  void aListingHasAllItsKeysAndOnlyAPageHasACount() {
    rig.ask("MSET {t}a v {t}b v {t}c v");
    rig.client.keysPerPage = 2;
    String all = "$-1|*3|$4|{t}a|$4|{t}b|$4|{t}c|";

    assertThat(rig.ask("RF.LIST {t}")).isEqualTo("*2|" + all);
    assertThat(rig.ask("RF.LIST {t} EXACT")).startsWith("*3|" + all);
    assertThat(rig.ask("MULTI", "RF.LIST {t}", "RF.PAGE {t} COUNT 1", "EXEC"))
        .endsWith("*2|*2|" + all + "*2|$4|{t}a|*1|$4|{t}a|");
    assertThat(rig.ask("RF.PAGE {t}")).isEqualTo("*2|$4|{t}b|*2|$4|{t}a|$4|{t}b|");
    assertThat(rig.ask("RF.LIST {t} COUNT 2")).matches("-ERR.*RF.PAGE.*");
  }

  @Test
  void aTransactionWhoseKeysWouldFillTheHeapIsTurnedDownAsItIsQueued() {
    for (String command : List.of("RF.LIST {t}", "MGET" + " k".repeat(1024))) {
      Rig small = new Rig(null, 1 << 20);
      small.ask("MULTI");
      for (int i = 0; i < 20; i++) {
        small.ask(command);
      }
      assertThat(small.ask(command, "EXEC")).matches("-ERR[^|]+no memory[^|]+\\|-EXECABORT.*");
      assertThat(small.memory.usedBytes()).isZero();
    }
  }

  @Test
  void writesAcrossTagsChangeNothing() {
    rig.ask("SET a 1");
    for (String command : List.of("MSET a 2 b 2", "MSETNX b 2 c 2", "DEL a b")) {
      assertThat(rig.ask(command)).matches("-CROSSSLOT[^|]+\\|");
    }
    assertThat(rig.ask("MGET a b c")).isEqualTo("*3|$1|1|$-1|$-1|");
  }

  @Test
  void aClosedConnectionGivesItsTransactionsMemoryBack() {
    rig.ask("MULTI", "ECHO " + "v".repeat(100_000));
    assertThat(rig.memory.usedBytes()).isGreaterThan(100_000);
    rig.channel.close();
    rig.replies();
    assertThat(rig.memory.usedBytes()).isZero();
  }

  @Test
  void scriptsAreRefusedInWordsOnWhichNoClientResends() {
    assertThat(rig.ask("EVALSHA abc 0", "EVALSHA_RO abc 0")).matches("(-ERR scripts[^|]+\\|){2}");
  }

  @Test
  void aMultiThatArrivesWhenMemoryIsFullStillHoldsBackItsWrites() {
    rig.client.holding = true;
    rig.ask("SET first " + "v".repeat(100_000));
    MemoryPool.Account others = rig.memory.newAccount();
    others.take(64 << 20);
    rig.ask("MULTI");
    others.release(64 << 20);
    rig.ask("SET k v", "DISCARD");
    rig.client.holding = false;

    assertThat(rig.finish(0, Duration.ZERO)).matches("(\\+OK\\|){2}-ERR[^|]+\\|\\+OK\\|");
    assertThat(rig.client.table).containsOnlyKeys(Key.of("first"));
  }

  @Test
  void aLongVersionIsNotCutDownToAnother() {
    assertThat(rig.ask("RF.CAS k " + "0".repeat(40) + "7 v")).startsWith("-CONFLICT -");
  }

  @Test
  void aUserWhoHoardsMemoryOnManyConnectionsLeavesRoomForOthers() {
    Accounts anybody = _ -> Set.of(Right.values());
    MemoryPool memory = new MemoryPool(8 << 20);
    for (int i = 0; i < 40; i++) {
      Rig hoarder = new Rig(anybody, memory);
      hoarder.ask("AUTH hoarder secret");
      hoarder.send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$300000\r\n" + "x".repeat(299_000));
    }

    assertThat(new Rig(anybody, memory).ask("AUTH other secret", "SET k " + "v".repeat(1 << 20)))
        .isEqualTo("+OK|+OK|");
  }

  @Test
  void aBugInACommandEndsItsConnectionRatherThanLeaveItWaiting() {
    rig.client.failing.put(Key.of("k"), null);
    rig.ask("SET k v");
    assertThat(rig.channel.isOpen()).isFalse();
  }

  @Test
  void refusedIsSaidOnlyWhenNothingChanged() {
    rig.client.failing.put(Key.of("no"), new WriteOutcome.Refused(Reason.TIMEOUT, "no"));
    rig.client.failing.put(Key.of("maybe"), new WriteOutcome.Unknown(Reason.TIMEOUT, "maybe"));

    assertThat(rig.ask("SET no v", "SET maybe v", "DEL no", "DEL maybe"))
        .isEqualTo("-REFUSED no|-UNKNOWN maybe|-REFUSED no|-UNKNOWN maybe|");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SELECT", "SELECT 1 0", "select one"})
  void afterAFailedSelectNoCommandReachesDatabaseZero(String select) {
    rig.ask("SET k theirs");

    assertThat(rig.ask(select, "SET k mine", "DEL k", "GET k", "SELECT 0", "GET k"))
        .matches("-ERR[^|]+\\|(-REFUSED[^|]+\\|){2}-ERR[^|]+\\|\\+OK\\|\\$6\\|theirs\\|");
  }

  @Test
  void aSelectThatWasDiscardedDoesNotUndoOneThatFailed() {
    assertThat(rig.ask("SELECT 1", "MULTI", "SELECT 0", "DISCARD", "SET k v", "SELECT 0", "GET k"))
        .matches("-ERR[^|]+\\|\\+OK\\|-ERR[^|]+\\|\\+OK\\|-REFUSED[^|]+\\|\\+OK\\|\\$-1\\|");
  }

  @Test
  void aSelectThatCameBeforeTheLoginCountsToo() {
    assertThat(secured.ask("SELECT 1", "AUTH w", "SET k v"))
        .matches("-NOAUTH[^|]+\\|\\+OK\\|-REFUSED[^|]+\\|");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST / HTTP/1.1\r\nHost: localhost",
        "POST /' HTTP/1.1\r\nHost: a'b.localhost",
        "POST /\"é HTTP/1.1",
        "PUT /' HTTP/1.1",
        "GET /?\" HTTP/1.0",
        "BREW / HTTP/1.1\r\nhost:'"
      })
  void aWebPageCannotPostCommands(String head) {
    assertThat(rig.send(head + "\r\n\r\nSET k v\r\n" + Rig.encode("SET", "k", "v")))
        .contains("not HTTP");

    assertThat(rig.client.table).isEmpty();
    assertThat(rig.channel.isOpen()).isFalse();
  }

  @Test
  void eachRightOpensItsOwnCommands() {
    assertThat(secured.ask("GET k", "PING", "HELLO 3", "HELLO 3 AUTH reader wrong", "GET k"))
        .matches("(-NOAUTH[^|]+\\|){3}-WRONGPASS[^|]+\\|-NOAUTH[^|]+\\|");
    assertThat(secured.ask("HELLO 3 AUTH reader r", "GET k", "SET k v", "DEL k"))
        .matches("%7.*\\|_\\|(-NOPERM[^|]+\\|){2}");
    assertThat(secured.ask("AUTH w", "SET k v", "INFO"))
        .startsWith("+OK|+OK|")
        .contains("loading:0")
        .doesNotContain("# Stats");
    assertThat(secured.ask("AUTH root a", "INFO")).contains("# Stats");
    assertThat(secured.ask("RESET", "GET k")).startsWith("+RESET|-NOAUTH");
  }

  @Test
  void aStrangerCannotGuessOnOrHoldMemory() {
    secured.send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$100000\r\n" + "x".repeat(90_000));
    assertThat(secured.memory.usedBytes()).isZero();
    assertThat(secured.send("x".repeat(10_000) + "\r\n")).startsWith("-NOAUTH");

    secured.ask("AUTH 1", "AUTH 2", "AUTH 3", "AUTH 4", "AUTH 5", "AUTH w", "SET k v");
    assertThat(secured.channel.isOpen()).isFalse();
    assertThat(secured.client.table).isEmpty();
  }

  @Test
  void aConnectionThatNeverLogsInIsClosed() {
    secured.channel.advanceTimeBy(11, TimeUnit.SECONDS);
    secured.channel.runPendingTasks();

    assertThat(secured.channel.isOpen()).isFalse();
  }
}
