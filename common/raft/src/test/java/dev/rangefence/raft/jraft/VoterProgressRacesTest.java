package dev.rangefence.raft.jraft;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.raft.LogPosition;
import dev.rangefence.testkit.Races;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The log's thread reports an entry as stored while the leader begins to wait for it (G11). */
final class VoterProgressRacesTest {
  @Test
  void noWaitIsLeftBehindTheEntryThatItWaitsFor() {
    LogPosition entry = new LogPosition(1, 5);
    Races.explore(() -> {
      VoterProgress progress = Races.shared(new VoterProgress("self"));
      progress.setVoters(List.of("self"));
      CompletableFuture<Void> stored = new CompletableFuture<>();
      Races.run(() -> progress.watch(entry, stored), () -> progress.storedHere(entry));
      require(stored.isDone(), "the wait is over");
    });
  }
}
