package dev.rangefence.linked;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.OwningServer;
import dev.rangefence.core.Key;
import dev.rangefence.net.Loops;
import dev.rangefence.testkit.HeldTimer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The client's loop is a real one. The simulated server never gets a turn. */
final class OwnReadsTest extends OwningServer {
  @Test
  void aReadIsGivenUpThoughTheLoopAndTheJdksTimerStandStill() {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try (Loops loops = new Loops("held", 1);
        HeldTimer _ = new HeldTimer()) {
      loops.next().execute(released::join);
      try {
        assertThat(
                new OwnReads(loops.next())
                    .readInTime(
                        server().shards(), server().shared().ownership(), List.of(Key.of("x"))))
            .succeedsWithin(Duration.ofSeconds(20))
            .isNull();
      } finally {
        released.complete(true);
      }
    }
  }
}
