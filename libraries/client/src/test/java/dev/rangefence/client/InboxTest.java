package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final List<Operation<?>> started = new ArrayList<>();

  private static Operation<?> operation(Loop loop, long timeoutMillis, long bytes) {
    return new Operation<Boolean>(loop.clock().nanos() + timeoutMillis * 1_000_000, bytes) {
      @Override
      void start() {}
    };
  }

  @Test
  void behindABacklogOnlyWhatHasTimeToWaitGetsIn() {
    SimWorld world = new SimWorld(1);
    SimProcess app = world.process("app", Role.CLIENT);
    Inbox inbox = new Inbox(app.loop(), 1 << 30, started::add);
    Operation<?> backlog = operation(app.loop(), 1000, 16 << 20);
    app.pause();
    assertThat(inbox.reserve(backlog)).isNull();
    inbox.add(backlog);
    world.runFor(ofMillis(200));

    assertThat(inbox.reserve(operation(app.loop(), 300, 1))).isNotNull();
    assertThat(inbox.reserve(operation(app.loop(), 1000, 1))).isNull();
    app.resume();
    world.runFor(ofMillis(1));
    assertThat(started).containsExactly(backlog);
    assertThat(inbox.reserve(operation(app.loop(), 300, 1))).isNull();
  }

  /** Netty looks at its timers and its sockets at the same point. */
  @Test
  void aRealLoopSeesToItsTimersInTheMiddleOfABacklog() {
    try (Loops loops = new Loops("inbox", 1)) {
      Loop loop = loops.next();
      Inbox inbox = new Inbox(loop, 1 << 30, started::add);
      CompletableFuture<Integer> startedBeforeTimer = new CompletableFuture<>();
      loop.execute(() -> {
        for (int i = 0; i < 10_000; i++) {
          inbox.add(operation(loop, 1000, 1));
        }
        loop.schedule(0, () -> startedBeforeTimer.complete(started.size()));
      });

      assertThat(startedBeforeTimer.join()).isLessThan(1000);
    }
  }
}
