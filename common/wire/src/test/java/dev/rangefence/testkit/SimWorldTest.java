package dev.rangefence.testkit;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimWorldTest {
  private static final Protocol<String> TEXT =
      Protocol.of("text", 1, String.class, Role.CLIENT).servedBy(Role.values());

  private final SimWorld world = new SimWorld(1);
  private final SimProcess server = world.process("server", Role.CACHE);
  private final SimProcess client = world.process("client", Role.CLIENT);
  private final Caller<String> caller = new Caller<>(client, TEXT, client.loop());
  private final List<String> heard = new ArrayList<>();

  @BeforeEach
  void serve() {
    server.answer(
        TEXT,
        server.loop(),
        (peer, text) -> {
          heard.add(text);
          return completedFuture(text);
        });
  }

  @Test
  void aHeldMessageOutlivesItsSender() {
    world.await(say("first"));
    world.wires().hold("client", "server");
    assertThat(failure(say("late")).kind()).isEqualTo(CallFailure.Kind.UNANSWERED);
    client.crash();
    world.runFor(ofSeconds(90));
    assertThat(heard).containsExactly("first");
    world.wires().heal();
    world.runFor(ofSeconds(1));
    assertThat(heard).containsExactly("first", "late");
  }

  @Test
  void aCallReportedAsNotSentNeverArrives() {
    world.wires().hold("server", "client");
    assertThat(failure(say("never")).kind()).isEqualTo(CallFailure.Kind.NOT_SENT);
    world.wires().heal();
    world.await(say("later"));
    assertThat(heard).containsExactly("later");
  }

  @Test
  void aCallerGivesUpOnASilentLinkAndDialsAgain() {
    world.wires().holdAt("client", "server", "stuck"::equals);
    for (int i = 0; i < 4; i++) {
      failure(say("stuck"));
    }
    assertThat(world.await(say("fresh"))).isEqualTo("fresh");
    assertThat(heard).containsExactly("fresh");
  }

  @Test
  void aResetLosesWhatWasUnderWay() {
    world.await(say("first"));
    world.wires().hold("client", "server");
    CompletableFuture<String> lost = say("lost");
    world.after(1_000_000, () -> world.wires().reset("client", "server"));
    assertThat(failure(lost).kind()).isEqualTo(CallFailure.Kind.UNANSWERED);
    world.wires().heal();
    world.await(say("again"));
    assertThat(heard).containsExactly("first", "again");
  }

  @Test
  void aSuspendedMachineLosesMonotonicTimeOnly() {
    long nanos = server.clock().nanos();
    long millis = server.clock().wallMillis();
    server.suspend();
    world.runFor(ofSeconds(10));
    server.resume();
    assertThat(server.clock().nanos()).isEqualTo(nanos);
    assertThat(server.clock().wallMillis()).isEqualTo(millis + 10_000);
  }

  @Test
  void aBrokenInvariantIsNotLostInAFuture() {
    say("x").thenRun(() -> Invariant.check(false, "planted"));
    assertThatThrownBy(() -> world.runFor(ofSeconds(1))).hasMessageContaining("planted");
  }

  private CompletableFuture<String> say(String text) {
    return caller.call(server.address(), text, ofSeconds(1));
  }

  private CallFailure failure(CompletableFuture<String> call) {
    return (CallFailure) world.await(call.handle((reply, thrown) -> thrown));
  }
}
