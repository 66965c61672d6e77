package dev.rangefence.cache.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  private final SimWorld world = new SimWorld(1);
  private final Set<Object> seen = new HashSet<>();

  private boolean note(Object message) {
    seen.add(
        message instanceof Reply.Answers answers
            ? Trace.waitedFor(answers.trace())
            : message.getClass());
    return false;
  }

  @Test
  void stillMeetsMarkedKeysPausesAndConflictsJustBeforeItsEnd() {
    SimProcess server = world.process("a", Role.CACHE);
    server.run(() ->
        Rehearsal.start(server, server, SimWorld.addressOf("a"), server.loop(), server.newLoop()));
    world.runFor(Duration.ofMillis(2500));
    world.wires().onNext(this::note, () -> {});
    world.runFor(Duration.ofSeconds(1));

    assertThat(seen)
        .contains(Trace.Wait.WRITE, Request.Pause.class, Reply.Conflict.class, Reply.Recall.class);
  }
}
