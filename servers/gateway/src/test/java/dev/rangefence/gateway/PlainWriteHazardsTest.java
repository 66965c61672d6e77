package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What Redis libraries and networks do to plain writes, which name no version. */
class PlainWriteHazardsTest {
  private static final String RESENT = "a plain write that is sent again is applied again";
  private static final String CUT =
      "after a reconnect, the rest of a refused MULTI is plain writes";

  private static final String GRANT = "SET {t}acl editor";
  private static final String OTHER = "SET {t}other value";
  private static final String WATCH = "WATCH {t}acl";
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Rig revoker = new Rig();
  private final Rig old = new Rig(revoker);
  private final Rig reconnected = new Rig(revoker);

  @Test
  @ExpectedToFail(value = RESENT, withExceptions = AssertionError.class)
  void aResentWriteUndoesNoRevocation() {
    loseRepliesAndRevoke(GRANT);
    reconnected.ask(GRANT);

    assertRevoked();
  }

  @Test
  @ExpectedToFail(value = RESENT, withExceptions = AssertionError.class)
  void aWriteThatIsResentAtAnotherGatewayUndoesNoRevocation() {
    loseRepliesAndRevoke(GRANT);
    revoker.atAnotherGateway("*").ask(GRANT);

    assertRevoked();
  }

  @Test
  @ExpectedToFail(value = RESENT, withExceptions = AssertionError.class)
  void aResentWriteWhoseFirstConnectionSeemsOpenUndoesNoRevocation() {
    old.ask(GRANT);
    revoke();
    reconnected.ask(GRANT);

    assertRevoked();
  }

  @Test
  void aResentTransactionUndoesNoRevocation() {
    loseRepliesAndRevoke("MULTI", GRANT, "EXEC");
    sendSlowly(reconnected, "MULTI", GRANT, "EXEC");

    assertRevoked();
  }

  @Test
  @ExpectedToFail(value = RESENT, withExceptions = AssertionError.class)
  void aResentSlowPipelineUndoesNoRevocation() {
    loseRepliesAndRevoke(GRANT, OTHER, GRANT);
    sendSlowly(reconnected, GRANT, OTHER, GRANT);

    assertRevoked();
  }

  @Test
  @ExpectedToFail(value = RESENT, withExceptions = AssertionError.class)
  void aResentLongPipelineUndoesNoRevocation() {
    String[] pipeline =
        IntStream.rangeClosed(0, 10_000)
            .mapToObj(i -> i == 0 ? GRANT : "SET k" + i + " v")
            .toArray(String[]::new);
    loseRepliesAndRevoke(pipeline);
    reconnected.ask(pipeline);

    assertRevoked();
  }

  @Test
  @ExpectedToFail(
      value = "a plain write that the network has held is applied however late it comes",
      withExceptions = AssertionError.class)
  void aLateWriteUndoesNoRevocation() {
    String wire = Rig.wireOf(GRANT);
    old.send(wire.substring(0, 1));
    old.pass(Duration.ofSeconds(3));
    revoke();
    old.send(wire.substring(1));

    assertRevoked();
  }

  @Test
  void aTransactionThatLostItsWatchUndoesNoRevocation() {
    loseRepliesAndRevoke(WATCH);
    reconnected.ask("MULTI", GRANT, "EXEC");

    assertRevoked();
  }

  @Test
  void aTransactionThatWatchesItsKeyAgainUndoesNoRevocation() {
    loseRepliesAndRevoke(WATCH);
    reconnected.ask(WATCH, "MULTI", GRANT, "EXEC");

    assertRevoked();
  }

  @Test
  void aTransactionWhoseFailureWasLostUndoesNoRevocation() {
    old.ask(WATCH);
    revoke();
    old.ask("MULTI", GRANT, "EXEC", WATCH, "UNWATCH");
    revoker.atAnotherGateway("*").ask("MULTI", GRANT, "EXEC");

    assertRevoked();
  }

  @Test
  @ExpectedToFail(value = CUT, withExceptions = AssertionError.class)
  void theRestOfACutTransactionIsNotAppliedAlone() {
    old.ask("MULTI", GRANT);
    sendSlowly(reconnected, OTHER, "EXEC");

    assertThat(revoker.client.table).isEmpty();
  }

  @Test
  @ExpectedToFail(value = CUT, withExceptions = AssertionError.class)
  void theRestOfACutTransactionUndoesNoRevocationAtAnotherGateway() {
    loseRepliesAndRevoke(WATCH, "MULTI");
    sendSlowly(revoker.atAnotherGateway("*"), GRANT, OTHER, "EXEC");

    assertRevoked();
  }

  @Test
  void aTransactionThatChangesNothingSaysSoWhereSpringOnLettuceLooks() {
    revoker.ask("CLIENT SETINFO lib-name Lettuce(spring-data-redis_v4.0.0)");
    assertToldAtMultiOrRevoked();
  }

  @Test
  void aTransactionThatChangesNothingSaysSoToALettuceThatGivesNoName() {
    revoker.ask("CLIENT SETINFO lib-name ");
    assertToldAtMultiOrRevoked();
  }

  @Test
  @ExpectedToFail(
      value = "Spring on Jedis reads no reply until EXEC, whose error it only logs",
      withExceptions = AssertionError.class)
  void aTransactionThatChangesNothingSaysSoWhereSpringOnJedisLooks() {
    revoker.ask("CLIENT SETINFO lib-name jedis");
    assertToldAtMultiOrRevoked();
  }

  private void assertToldAtMultiOrRevoked() {
    boolean told = revoker.ask("MULTI").startsWith("-");
    revoker.ask("SET acl:alice none", "SET acl:bob none", "EXEC");

    assertThat(told || revoker.client.table.size() == 2).as("told, or both revoked").isTrue();
  }

  private void loseRepliesAndRevoke(String... commands) {
    old.ask(commands);
    old.channel.close();
    revoke();
  }

  private static void sendSlowly(Rig rig, String... commands) {
    for (String command : commands) {
      rig.ask(command);
      rig.pass(PAUSE);
    }
  }

  private void revoke() {
    assertThat(revoker.ask("SET {t}acl none")).isEqualTo("+OK|");
  }

  private void assertRevoked() {
    assertThat(revoker.ask("GET {t}acl")).isEqualTo("$4|none|");
  }
}
