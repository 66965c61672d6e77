package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.testkit.SimClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WritePausesTest extends Story {
  private final RawClient reader = clientOf(a);

  private void pause(long number) {
    reader.call(new Request.Pause(number, 0, new long[] {Key.of("{t}").position()}));
    settle();
  }

  private void resume(long number) {
    reader.call(new Request.Resume(number));
    settle();
  }

  private CompletableFuture<CacheMessage> put(String key) {
    CompletableFuture<CacheMessage> write = client.put(key, "v");
    settle();
    return write;
  }

  @Test
  void aPauseHoldsTheWritesOfItsTagAndNeitherReadsNorOtherWrites() {
    pause(1);
    CompletableFuture<CacheMessage> held = put("{t}k");

    assertThat(put("elsewhere")).isDone();
    assertThat(await(reader.get("{t}k"))).isEqualTo("absent");
    assertThat(held).isNotDone();
    resume(1);
    assertThat(held).isDone();
  }

  @Test
  void aDeputyPassesOnOnlyTheEndsOfThePausesThatItPassedOn() {
    RawClient ofB = clientOf(b);
    long[] position = {Key.of("{t}").position()};
    for (int number = 1; number <= 2; number++) { // The first only opens the link.
      ofB.call(new Request.RelayPause(new Request.Pause(number, 0, position)));
      settle();
    }
    CompletableFuture<CacheMessage> held = put("{t}k");
    List<Long> ends = new ArrayList<>();
    world
        .wires()
        .holdAt("b", "a", sent -> sent instanceof Request.Resume end && !ends.add(end.reader()));
    assertThat(held).isNotDone();

    for (long number : new long[] {3, 2, 2, 1}) {
      ofB.call(new Request.Resume(number));
      settle();
    }

    assertThat(held).isDone();
    assertThat(ends).containsExactly(2L);
  }

  @Test
  void readersAndWritersTakeTurns() {
    pause(1);
    CompletableFuture<CacheMessage> first = put("{t}first");
    pause(2);
    CompletableFuture<CacheMessage> second = put("{t}second");
    resume(1);
    CompletableFuture<CacheMessage> third = put("{t}third");

    assertThat(first).isDone();
    assertThat(second).isDone();
    assertThat(third).isNotDone();
    resume(2);
    assertThat(third).isDone();
  }

  @Test
  void aReaderThatPausesAgainAndAgainHoldsAWriteForOneTermOnly() {
    pause(1);
    CompletableFuture<CacheMessage> held = put("{t}k");
    world.runFor(WritePauses.TERM.dividedBy(2));
    pause(1);
    assertThat(held).isNotDone();

    world.runFor(WritePauses.TERM.dividedBy(2));

    assertThat(held).isDone();
  }

  @Test
  void aSlowReaderGetsALongerTermButNotAnyItLikes() {
    reader.call(new Request.Pause(1, Integer.MAX_VALUE, new long[] {Key.of("{t}").position()}));
    world.runFor(WritePauses.LONGEST_TERM.minus(WritePauses.TERM));
    CompletableFuture<CacheMessage> held = put("{t}k");
    assertThat(held).isNotDone();

    world.runFor(WritePauses.TERM);

    assertThat(held).isCompletedWithValueMatching(Reply.Committed.class::isInstance);
  }

  @Test
  void aWriteThatCannotBeSentAgainPassesASlowReaderRatherThanBeRefused() {
    reader.call(new Request.Pause(1, 1600, new long[] {Key.of("{t}").position()}));
    settle();
    ServerTime deadline = ServerTime.now(a.clock()).plusNanos(1_200_000_000);
    CompletableFuture<CacheMessage> last =
        client.call(new Request.Write(1, Transaction.of(Key.of("{t}k"), null), deadline, true));
    CompletableFuture<CacheMessage> patient =
        client.call(new Request.Write(1, Transaction.of(Key.of("{t}l"), null), deadline, false));
    world.runFor(WritePauses.TERM.multipliedBy(2));
    assertThat(last).isNotDone();

    assertThat(await(last)).isInstanceOf(Reply.Committed.class);
    assertThat(await(patient)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aSlowReaderAlsoHoldsTheWritesThatHadQueuedBeforeItsPause() {
    Runnable letCommitReturn = a.stores().writes.shut();
    CompletableFuture<CacheMessage> first = put("{t}k");
    CompletableFuture<CacheMessage> queued = put("{t}k");
    reader.call(new Request.Pause(1, 1000, new long[] {Key.of("{t}").position()}));
    settle();
    letCommitReturn.run();
    settle();

    assertThat(first).isDone();
    assertThat(queued).isNotDone();
    resume(1);
    assertThat(queued).isCompletedWithValueMatching(Reply.Committed.class::isInstance);
  }

  @Test
  void writersWhoHaveWaitedForASlowReaderGetATurnAsLong() {
    long[] position = {Key.of("{t}").position()};
    reader.call(new Request.Pause(1, 1600, position));
    settle();
    put("{t}first");
    reader.call(new Request.Pause(2, 1600, position));
    world.runFor(WritePauses.TERM);
    resume(1);

    assertThat(put("{t}second")).isDone();
    world.runFor(WritePauses.TERM);
    assertThat(put("{t}third")).isNotDone();
  }

  /** A long listing of a busy tag needs that, as does a distant read of several busy keys. */
  @Test
  void aReaderGetsItsWholeTermHoweverManyWritesWait() {
    reader.call(new Request.Pause(1, 900, new long[] {Key.of("{t}").position()}));
    settle();
    List<CompletableFuture<CacheMessage>> writes =
        Stream.generate(() -> client.put("{t}k", "v")).limit(200).toList();

    world.runFor(WritePauses.TERM.multipliedBy(2));

    assertThat(writes).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void aLinkThatClosesEndsItsPauses() {
    pause(1);
    CompletableFuture<CacheMessage> held = put("{t}k");

    reader.close();
    settle();

    assertThat(held).isDone();
  }

  @Test
  void pausesAllEndThoughTheirTimersFireOutOfOrder() {
    SimClock clock = a.clock();
    clock.drift(-0.5);
    pause(1);
    clock.drift(0);
    pause(1);
    CompletableFuture<CacheMessage> held = put("{t}k");
    world.runFor(WritePauses.TERM.multipliedBy(3));
    assertThat(held).isDone();
  }
}
