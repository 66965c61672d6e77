package dev.rangefence.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutagesTest {
  private final SimWorld world = new SimWorld(1);
  private final Outages outages = new Outages(world.process("app", Role.CLIENT).clock());

  @Test
  void slowServersCountAsManyFromTheFourthAndAreForgottenAfterTenSeconds() {
    for (String name : List.of("a", "b", "c", "a", "b", "c")) {
      outages.onSlow(SimWorld.addressOf(name));
    }
    assertThat(outages.areManySlow()).isFalse();

    outages.onSlow(SimWorld.addressOf("d"));
    assertThat(outages.areManySlow()).isTrue();

    world.runFor(Duration.ofSeconds(11));
    assertThat(outages.areManySlow()).isFalse();
  }
}
