package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that wait at their owner, for room at storage or for each other's claims. */
final class WriteQueuesTest extends Story {
  /** "Overloaded" would have its client hold back the writes to every other group. */
  @Test
  void aWriteWithLittleTimeHearsThatAStoppedGroupIsOut() {
    committed(client.put("k", "v"));
    a.stores().writes.shut();
    IntStream.range(0, 50).forEach(i -> client.put("k" + i, "x".repeat(5000)));
    world.runFor(Duration.ofSeconds(3));

    assertThat(await(write(new Draft().put("k", "w"), 600)))
        .isEqualTo(new Reply.Refused(Refusal.UNAVAILABLE, epoch()));
  }

  /** Storage answers every 20 ms, so one writer alone would commit 50 batches a second. */
  @ParameterizedTest
  @ValueSource(longs = {400, 900, 1350, 10_000})
  void aStandingQueueOfBatchesWhoseChecksAskStorageGoesOnCommitting(long deadlineMillis) {
    a.stores().scans.shut();
    List<CompletableFuture<CacheMessage>> batches = new ArrayList<>();
    IntStream.range(0, 1000).forEach(i -> seed("{t}cold" + i, "v"));
    while (batches.size() < 1000) {
      Runnable answer = a.stores().reads.shut();
      for (int i = 0; i < 4; i++) {
        Draft batch = new Draft().check("{t}cold" + batches.size(), Condition.IF_PRESENT);
        batches.add(write(batch.put("{t}shared", "v"), deadlineMillis));
        world.runFor(Duration.ofMillis(5));
      }
      answer.run();
    }

    assertThat(batches.subList(400, 800))
        .as("those of the third and fourth second")
        .filteredOn(reply -> reply.getNow(null) instanceof Reply.Committed)
        .hasSizeGreaterThanOrEqualTo(90);
  }

  private CompletableFuture<CacheMessage> write(Draft batch, long deadlineMillis) {
    ServerTime deadline =
        ServerTime.now(a.clock()).plusNanos(Duration.ofMillis(deadlineMillis).toNanos());
    return client.call(new Request.Write(epoch(), batch.done(), deadline, true));
  }
}
