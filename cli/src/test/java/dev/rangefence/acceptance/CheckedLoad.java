package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes and reads 20 KB values through two clients until it is stopped, and checks every answer:
 * intact, never refused, and no older than the last write acknowledged before the read began.
 */
final class CheckedLoad implements AutoCloseable {
  private static final int KEYS = 48;
  private static final int VALUE_BYTES = 20_000;
  private static final Duration WRITE_PAUSE = Duration.ofMillis(200);
  private static final Duration READ_PAUSE = Duration.ofMillis(25);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private record Acknowledged(Version version, long stamp, long begunNanos, long endedNanos) {}

  private static final class Slot {
    final Key key;
    final List<Acknowledged> writes = new ArrayList<>();

    Slot(Key key) {
      this.key = key;
    }

    synchronized void add(Acknowledged write) {
      writes.add(write);
    }

    synchronized Acknowledged last() {
      return writes.isEmpty() ? new Acknowledged(Version.ABSENT, 0, 0, 0) : writes.getLast();
    }

    synchronized List<Acknowledged> begunAfter(long nanos) {
      return writes.stream().filter(write -> write.begunNanos() - nanos > 0).toList();
    }
  }

  private final List<Slot> slots = new ArrayList<>();
  private final RangefenceClient writer;
  private final RangefenceClient reader;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong stamps = new AtomicLong();
  private final Set<Long> refused = ConcurrentHashMap.newKeySet();
  private final Set<Long> seen = ConcurrentHashMap.newKeySet();
  private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();
  private final Queue<String> failedReads = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  /** Returns once every key has a value. */
  CheckedLoad(LocalCluster cluster) {
    writer = cluster.newClient();
    reader = cluster.newClient();
    long startNanos = System.nanoTime();
    for (int i = 0; i < KEYS; i++) {
      Slot slot = new Slot(Key.of("load:" + i));
      slots.add(slot);
      repeat(WRITE_PAUSE, () -> write(slot));
      repeat(READ_PAUSE, () -> read(reader, slot));
    }
    timeUntilEveryKeyIsWritten(startNanos);
  }

  private void repeat(Duration pause, Runnable step) {
    threads.execute(() -> {
      try {
        while (!stopped) {
          step.run();
          Waiting.sleep(pause);
        }
      } catch (RuntimeException e) {
        wrongAnswers.add("the client threw " + e);
      }
    });
  }

  private void write(Slot slot) {
    long stamp = stamps.incrementAndGet();
    long begunNanos = System.nanoTime();
    switch (writer.write(slot.key, value(slot.key, stamp), Condition.always()).join()) {
      case WriteOutcome.Committed done ->
          slot.add(new Acknowledged(done.version(), stamp, begunNanos, System.nanoTime()));
      case WriteOutcome.Refused _ -> refused.add(stamp);
      case WriteOutcome.Conflict _ -> wrongAnswers.add("a plain write conflicted");
      case WriteOutcome.Unknown _ -> {}
    }
  }

  private static Bytes value(Key key, long stamp) {
    byte[] bytes = new byte[VALUE_BYTES];
    new SplittableRandom(key.position() + stamp).nextBytes(bytes);
    return Bytes.wrap(ByteBuffer.wrap(bytes).putLong(stamp).array());
  }

  private void read(RangefenceClient client, Slot slot) {
    Acknowledged before = slot.last();
    Versioned answer;
    try {
      answer = client.get(slot.key);
    } catch (ReadException e) {
      failedReads.add(slot.key + ": " + e.getMessage());
      return;
    }
    if (before.version().isAbove(answer.version())) {
      wrongAnswers.add(slot.key + " had version " + answer.version() + " after " + before);
    } else if (answer.found()) {
      long stamp = answer.value().asBuffer().getLong();
      seen.add(stamp);
      if (!answer.value().equals(value(slot.key, stamp))
          || (answer.version().equals(before.version()) && stamp != before.stamp())) {
        wrongAnswers.add(slot.key + " had the wrong bytes for version " + answer.version());
      }
    }
  }

  /** Waits until each key has committed a write that began after {@code nanos}. */
  Duration timeUntilEveryKeyIsWritten(long nanos) {
    assertThat(
            Waiting.until(
                PATIENCE, () -> slots.stream().noneMatch(s -> s.begunAfter(nanos).isEmpty())))
        .as("every key takes writes")
        .isTrue();
    return Duration.ofNanos(
        slots.stream()
            .mapToLong(s -> s.begunAfter(nanos).getFirst().endedNanos() - nanos)
            .max()
            .orElseThrow());
  }

  /** Ends the load, and waits for the outcomes of the operations under way. */
  void stop() {
    stopped = true;
    threads.close();
  }

  /** Reads every key once more, through {@code client}. None of these reads may fail. */
  void readEveryKey(RangefenceClient client) {
    failedReads.clear();
    slots.forEach(slot -> read(client, slot));
    assertNoFailedRead();
  }

  void assertNoFailedRead() {
    assertThat(failedReads).as("failed reads").isEmpty();
  }

  void assertNoWrongAnswer() {
    assertThat(wrongAnswers).as("wrong answers").isEmpty();
    assertThat(seen)
        .as("writes that were read")
        .hasSizeGreaterThanOrEqualTo(KEYS)
        .noneMatch(refused::contains);
  }

  @Override
  public void close() {
    stop();
    writer.close();
    reader.close();
  }
}
