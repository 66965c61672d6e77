package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A write was applied, its reply was lost, and the library sends it again on another connection.
 */
class ResentWritesTest {
  private final Rig broken = new Rig();
  private final Rig next = broken.atAnotherGateway("none");
  private String write;

  @BeforeEach
  void loseTheReply() {
    write = "RF.CAS k " + broken.versionOf("k") + " v";
    broken.ask(write);
  }

  private void name(String library) {
    next.ask("CLIENT SETINFO LIB-NAME " + library, "PING");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Lettuce", "ioredis", "redis-py", "go-redis(,go1.24)"})
  void theCopyIsNotSaidToHaveFailed(String library) {
    name(library);
    broken.ask("SET k later");

    assertThat(next.ask("GET other", write, write.replace("RF.", "RF.BATCH ")))
        .matches("\\$-1\\|(-UNKNOWN [^|]+\\|){2}");
  }

  @Test
  void norToHaveBeenRefused() {
    name("redis-py");
    next.client.failing.put(Key.of("k"), new WriteOutcome.Refused(Reason.UNAVAILABLE, "no owner"));

    assertThat(next.ask(write)).startsWith("-UNKNOWN");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 20})
  void norIfItsPipelineArrivesInPieces(int cut) {
    name("redis-py");
    String wire = Rig.wireOf(write);

    assertThat(next.send(Rig.wireOf("GET other") + wire.substring(0, cut))).isEqualTo("$-1|");
    assertThat(next.send(wire.substring(cut))).startsWith("-UNKNOWN");
  }

  @Test
  void aLaterConflictIsCertain() {
    name("redis-py");
    next.versionOf("k");

    assertThat(next.ask(write)).startsWith("-CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-redis", "jedis", "rangefence-py"})
  void aLibraryThatSendsOnceHearsOfItsConflict(String library) {
    name(library);

    assertThat(next.ask(write)).startsWith("-CONFLICT");
  }

  @Test
  @ExpectedToFail(
      value = "a copy that comes after another command's reply looks like a rival's write",
      withExceptions = AssertionError.class)
  void aCopyOnAConnectionThatIsInUseIsNotSaidToHaveFailed() {
    name("go-redis");
    next.ask("GET other");

    assertThat(next.ask(write)).startsWith("-UNKNOWN");
  }

  @Test
  @ExpectedToFail(
      value = "a library that gives no name is not known to resend",
      withExceptions = AssertionError.class)
  void aCopyFromALibraryWithNoNameIsNotSaidToHaveFailed() {
    name("");

    assertThat(next.ask(write)).startsWith("-UNKNOWN");
  }
}
