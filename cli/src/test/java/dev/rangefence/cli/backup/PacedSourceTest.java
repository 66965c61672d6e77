package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.store.backup.ClusterView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PacedSourceTest {
  private static final int PROCESSES = 16;

  @ParameterizedTest
  @CsvSource({"V0_4, 32", "V0_5, 96"})
  void sixteenProcessesOpenAsManyReadsAsTheOldestNodeAllows(ClusterVersion version, int allowed)
      throws InterruptedException {
    ClusterView view = ClusterView.join(null, null, new ClusterView.Ticket(7, List.of()));
    PacedSource source = new PacedSource(view, 1, version);
    Semaphore opened = new Semaphore(0);
    CompletableFuture<String> answer = new CompletableFuture<>();
    Supplier<CompletableFuture<String>> heldRead =
        () -> {
          opened.release();
          return answer;
        };
    List<Thread> readers =
        Stream.generate(
                () -> Thread.ofPlatform().daemon().start(() -> source.inTurn(0, heldRead, _ -> 0)))
            .limit(12)
            .toList();

    opened.acquire(allowed / PROCESSES);
    while (!readers.stream().allMatch(it -> it.getState() == Thread.State.WAITING)) {
      Thread.sleep(1);
    }
    int surplus = opened.availablePermits();
    answer.complete("");
    for (Thread reader : readers) {
      reader.join();
    }
    assertThat(surplus).isZero();
  }
}
