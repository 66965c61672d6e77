package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.Witnesses.Answer;
import dev.rangefence.raft.Witnesses.Question;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one question to the witnesses open, without holding up a replica that may find a leader.
 */
final class WitnessCalls {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Loop loop;
  private final Witnesses witnesses;
  private @Nullable Question asked;
  private CompletableFuture<Optional<Answer>> open = new CompletableFuture<>();
  private String obstacle = Obstacles.WITNESSES;

  WitnessCalls(Loop loop, Witnesses witnesses) {
    this.loop = loop;
    this.witnesses = witnesses;
  }

  /** Completes soon, with nothing if they have not answered yet. The next call then waits on. */
  CompletableFuture<Optional<Answer>> ask(Question question) {
    if (asked == null || (!asked.equals(question) && open.isDone())) {
      asked = question;
      open = witnesses.ask(question).handleAsync(this::take, loop);
    }
    CompletableFuture<Optional<Answer>> result = new CompletableFuture<>();
    CompletableFuture<Optional<Answer>> awaited = open;
    Timer timeout = loop.schedule(PATIENCE, () -> result.complete(Optional.empty()));
    if (question.equals(asked)) {
      awaited.thenAccept(answer -> {
        if (!result.isDone()) {
          timeout.cancel();
          asked = null;
          result.complete(answer);
        }
      });
    }
    return result;
  }

  String obstacle() {
    return obstacle;
  }

  private Optional<Answer> take(@Nullable Answer answer, @Nullable Throwable failure) {
    obstacle = failure == null ? Obstacles.WITNESSES : Obstacles.witnessFailure(failure);
    return Optional.ofNullable(answer);
  }
}
