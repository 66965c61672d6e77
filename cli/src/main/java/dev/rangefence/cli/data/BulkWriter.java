package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a window of writes in flight, at most one for each key, so that a key's last line wins. A
 * refused write is tried again. A doubtful one is not, since it could land after a later line.
 */
final class BulkWriter implements AutoCloseable {
  private static final int WINDOW_KEYS = 256;
  private static final int WINDOW_BYTES = 8 << 20;
  private static final Duration BACKOFF = Duration.ofMillis(100);

  private record Write(Entry entry, CompletableFuture<WriteOutcome> outcome) {}

  private final RangefenceClient client;
  private final Condition condition;
  private final Progress progress;
  private final SequencedMap<Key, Write> window = new LinkedHashMap<>();
  private long windowBytes;
  private long leftAlone;

  BulkWriter(RangefenceClient client, Condition condition, long totalKeys) {
    this.client = client;
    this.condition = condition;
    this.progress = new Progress("imported", totalKeys);
  }

  void write(Entry entry) {
    while (window.containsKey(entry.key())
        || window.size() >= WINDOW_KEYS
        || windowBytes >= WINDOW_BYTES) {
      finishOldest();
    }
    windowBytes += entry.value().length();
    window.put(entry.key(), new Write(entry, send(entry)));
  }

  private CompletableFuture<WriteOutcome> send(Entry entry) {
    return client.write(entry.key(), entry.value(), condition);
  }

  private void finishOldest() {
    Write write = window.pollFirstEntry().getValue();
    Entry entry = write.entry();
    windowBytes -= entry.value().length();
    WriteOutcome outcome = write.outcome().join();
    long startNanos = System.nanoTime();
    while (outcome instanceof WriteOutcome.Refused refused
        && refused.reason() != Reason.DENIED
        && System.nanoTime() - startNanos < client.writeTimeout().toNanos()) {
      Waiting.sleep(BACKOFF);
      outcome = send(entry).join();
    }
    switch (outcome) {
      case WriteOutcome.Committed _ -> progress.add(entry.value().length());
      case WriteOutcome.Conflict _ -> leftAlone++;
      case WriteOutcome.Refused no -> throw stop(Exit.REFUSED, entry, "refused: " + no.detail());
      case WriteOutcome.Unknown doubt ->
          throw stop(Exit.UNKNOWN, entry, "outcome unknown: " + doubt.detail());
    }
  }

  private CommandFailure stop(int exitCode, Entry entry, String why) {
    window.clear();
    return new CommandFailure(
        exitCode,
        "line %d: %s. All lines before it are in, and some after it may be."
            .formatted(entry.line(), why));
  }

  /** Waits for the writes in flight, and reports the total. */
  @Override
  public void close() {
    while (!window.isEmpty()) {
      finishOldest();
    }
    progress.report();
    if (leftAlone > 0) {
      System.err.println("left alone " + leftAlone + " keys that had a value");
    }
  }
}
