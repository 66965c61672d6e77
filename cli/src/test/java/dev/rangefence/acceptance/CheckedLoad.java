package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.verify.check.NothingLateOrTwice;
import dev.rangefence.verify.check.NothingStale;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Recorder;
import dev.rangefence.verify.load.RecordedClient;
import dev.rangefence.verify.scenario.RecentOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Has one client write 20 KB values and another read them, for {@code verify}'s checkers to judge.
 * Unlike the load of the scenarios it retries nothing, so it can be stopped while the cluster is
 * down.
 */
final class CheckedLoad implements AutoCloseable {
  private static final List<Key> KEYS =
      IntStream.range(0, 48).mapToObj(i -> Key.of("load:" + i)).toList();
  private static final int VALUE_BYTES = 20_000;
  private static final Duration WRITE_PAUSE = Duration.ofMillis(200);
  private static final Duration READ_PAUSE = Duration.ofMillis(25);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Recorder recorder = new Recorder(SystemClock.INSTANCE, 0);
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();
  private final RecordedClient writer;
  private final RecordedClient reader;
  private volatile boolean stopped;

  /** Returns once every key has a value. */
  CheckedLoad(LocalCluster cluster) {
    writer = new RecordedClient("writer", cluster.newClient(), recorder);
    reader = new RecordedClient("reader", cluster.newClient(), recorder);
    for (Key key : KEYS) {
      repeat(WRITE_PAUSE, () -> writer.put(key, VALUE_BYTES, Condition.always()).join());
      repeat(READ_PAUSE, () -> readOrFail(key));
    }
    timeUntilEveryKeyIsWritten();
  }

  private void repeat(Duration pause, Runnable step) {
    Runnable loop =
        () -> {
          while (!stopped) {
            step.run();
            Waiting.sleep(pause);
          }
        };
    loops.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
  }

  /** A read that fails in the proper way is in the history as such. */
  private void readOrFail(Key key) {
    try {
      reader.read(List.of(key)).join();
    } catch (CompletionException e) {
      assertThat(e).hasCauseInstanceOf(ReadException.class);
    }
  }

  /** Waits until each key has committed a write that began after this call. */
  Duration timeUntilEveryKeyIsWritten() {
    long startNanos = recorder.nanos();
    LongSupplier lastNanos =
        () ->
            RecentOperations.since(recorder, startNanos)
                .where(Operation::isCommit)
                .allAnsweredNanos(KEYS);
    assertThat(Waiting.until(PATIENCE, () -> lastNanos.getAsLong() != Long.MAX_VALUE))
        .as("every key takes writes")
        .isTrue();
    return Duration.ofNanos(lastNanos.getAsLong() - startNanos);
  }

  /** Ends the load, and waits for the outcomes of the operations under way. */
  void stop() {
    stopped = true;
    loops.forEach(CompletableFuture::join);
  }

  /** Reads every key once more, through {@code client}. None of these reads may fail. */
  void readEveryKey(RangefenceClient client) {
    RecordedClient last = new RecordedClient("last reader", client, recorder);
    KEYS.forEach(key -> last.read(List.of(key)).join());
  }

  void assertNoFailedRead() {
    assertThat(RecentOperations.since(recorder, 0).reads().operations())
        .allMatch(Operation::wasAnswered);
  }

  void assertNoWrongAnswer() {
    History history = recorder.history();
    assertThat(new NothingStale().check(history).violations()).isEmpty();
    assertThat(new NothingLateOrTwice().check(history).violations()).isEmpty();
    assertThat(
            history.operations().stream()
                .filter(read -> read.isRead() && read.version() > 0)
                .map(Operation::value)
                .distinct())
        .as("writes that were read")
        .hasSizeGreaterThanOrEqualTo(KEYS.size());
  }

  @Override
  public void close() {
    try {
      stop();
    } finally {
      writer.client().close();
      reader.client().close();
    }
  }
}
