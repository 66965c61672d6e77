package dev.rangefence.cli.data;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadRoomTest {
  private final LoadRoom room = new LoadRoom(Math::toIntExact, 2, 3);
  private final CompletableFuture<Void> stall = new CompletableFuture<>();
  private final AtomicInteger sent = new AtomicInteger();

  @Test
  void aGroupThatStallsLeavesRoomForTheOthers() throws InterruptedException {
    Thread flood = flood(1);
    assertThat(sent).hasValue(2);

    assertThat(room.enter(2, () -> completedFuture("taken"))).isCompletedWithValue("taken");

    stall.complete(null);
    flood.join();
    assertThat(sent).hasValue(10);
  }

  @Test
  void allGroupsShareOneBoundAndABatchThatFailsGivesItsRoomBack() throws InterruptedException {
    Thread first = flood(1);
    Thread second = flood(2);
    assertThat(sent).hasValue(3);

    stall.completeExceptionally(new IllegalStateException("no leader"));
    first.join();
    second.join();
    assertThat(sent).hasValue(20);
  }

  /** Returns once the thread waits for room, or has sent all ten batches. */
  private Thread flood(int group) {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              for (int batch = 0; batch < 10; batch++) {
                var _ = room.enter(group, this::send);
              }
            });
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }

  private CompletableFuture<Void> send() {
    sent.incrementAndGet();
    return stall;
  }
}
