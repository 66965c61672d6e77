package dev.rangefence.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void aThreadThatCannotStartFailsTheLoopThoughAFutureSwallowsTheError() {
    OutOfMemoryError noThread = new OutOfMemoryError("unable to create native thread");
    List<Runnable> loop = new ArrayList<>();
    Executor workers =
        Workers.orStop(
            _ -> {
              throw noThread;
            },
            loop::add);

    assertThat(CompletableFuture.completedFuture(1).thenRunAsync(() -> {}, workers))
        .isCompletedExceptionally();

    assertThat(loop).hasSize(1);
    assertThatThrownBy(loop.getFirst()::run).isSameAs(noThread);
  }
}
