package dev.rangefence.client.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Reason;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimWorld;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DisplacedClientTest {
  @Test
  void aCallThatItsOwnQueuesTurnAwayNamesTheOtherCluster() {
    SimWorld world = new SimWorld(1);
    Loop loop = world.process("app", Role.CLIENT).loop();
    OpenOperations open = new OpenOperations(loop, new Ticker(loop, () -> false), 0);
    open.explainOverloadBy(() -> Optional.of(new Failure(Reason.DENIED, "restart it")));
    Operation<Void> shed =
        new Operation<>(Long.MAX_VALUE / 2, 1) {
          @Override
          public void start() {
            fail(new Failure(Reason.OVERLOADED, "shed"));
          }
        };

    open.submit(shed);

    assertThatThrownBy(() -> world.await(shed.future)).hasMessageContaining("restart it");
  }
}
