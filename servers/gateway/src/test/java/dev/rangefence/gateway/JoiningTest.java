package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JoiningTest {
  private final Queue<Runnable> later = new ArrayDeque<>();
  private CompletableFuture<Void> outcome =
      CompletableFuture.failedFuture(new IllegalStateException("there is no cluster"));

  @Test
  void theFirstLookAfterTheClusterWasCreatedFindsNoOldFailure() {
    Joining joining = new Joining(() -> outcome, later::add);
    joining.start();
    later.remove().run();

    outcome = CompletableFuture.completedFuture(null);
    later.remove().run();

    assertThat(joining.problem()).isEmpty();
    assertThat(later).isEmpty();
  }
}
