package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReachabilityTest {
  private final SimWorld world = new SimWorld(1);

  private SimProcess server(String name) {
    SimProcess server = world.process(name, Role.CACHE);
    server.serve(
        CacheMessage.PROTOCOL,
        List.of(server.loop()),
        link ->
            (call, _) ->
                link.send(call, new Reply.Pong(1, 0, ServerTime.now(link.loop().clock()), 0)));
    return server;
  }

  @Test
  void itIsAProblemOnlyWhileNoServerAnswers() {
    SimProcess a = server("a");
    SimProcess b = server("b");
    SimProcess gateway = world.process("gateway", Role.GATEWAY);
    Reachability reachability =
        new Reachability(gateway, gateway.loop(), () -> List.of(a.address(), b.address()));
    gateway.run(reachability::start);

    for (SimProcess one : List.of(a, b)) {
      one.pause();
      assertThat(world.tryUntil(() -> reachability.problem().isPresent(), Duration.ofSeconds(20)))
          .isFalse();
      one.resume();
    }
    a.crash();
    b.pause();
    world.runFor(Duration.ofSeconds(7));
    assertThat(reachability.problem()).get().asString().contains("no cache server");
    b.resume();
    world.runFor(Duration.ofSeconds(2));
    assertThat(reachability.problem()).isEmpty();
  }
}
