package dev.rangefence.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodeHostTest {
  private final NodeHost host =
      new NodeHost(
          new HostSettings(
              new Identity("test", "storage-1", Role.STORAGE),
              Security.none(),
              Address.loopback(0),
              Address.loopback(0),
              List.of()),
          new SimpleMeterRegistry());

  @AfterEach
  void close() {
    host.close();
  }

  @Test
  void aBrokenInvariantFailsTheNodeThoughAFutureSwallowsIt() {
    CompletableFuture.runAsync(
        () -> Invariant.check(false, "a guard only rises"), host.newLoops("groups", 2).getLast());

    assertThat(failure()).hasMessageContaining("a guard only rises");
  }

  @Test
  void aTimerThatThrowsFailsTheNode() {
    host.newLoop("controller").schedule(Duration.ofMillis(50), NodeHostTest::bug);

    assertThat(failure()).hasRootCauseMessage("a bug");
  }

  @Test
  void aTaskThatThrowsFailsTheNode() {
    host.newLoop("raft").execute(NodeHostTest::bug);

    assertThat(failure()).hasRootCauseMessage("a bug");
  }

  @Test
  void itTellsOfTheControllersThatItHasLearnedOfSinceItsStart() {
    List<Address> successors = List.of(Address.loopback(1));
    host.network().controllers().replace(successors);

    assertThat(host.about().controllers()).isEqualTo(successors);
  }

  private Throwable failure() {
    assertThat(host.failure()).succeedsWithin(Duration.ofSeconds(30));
    return host.failure().join();
  }

  private static void bug() {
    throw new IllegalArgumentException("a bug");
  }
}
