package dev.rangefence.cli.data;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.launcher.Exit;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a window of writes in flight, at most one for each key, so that a key's last value wins. A
 * refused write is tried again. A doubtful one could land after a later value of its key, so it is
 * tried again only if no key comes twice.
 */
public final class BulkWriter implements AutoCloseable {
  private static final int WINDOW_KEYS = 256;
  private static final int WINDOW_BYTES = 8 << 20;
  private static final Duration BACKOFF = Duration.ofMillis(100);

  /** A write has failed. All that were given before it are in, and some after it may be. */
  public static final class Stopped extends RuntimeException {
    final int exitCode;
    final int line;

    private Stopped(int exitCode, int line, String why) {
      super(why);
      this.exitCode = exitCode;
      this.line = line;
    }
  }

  private record Write(Key key, Bytes value, int line, CompletableFuture<WriteOutcome> outcome) {}

  private final RangefenceClient client;
  private final Condition condition;
  private final Progress progress;
  private final boolean distinctKeys;
  private final SequencedMap<Key, Write> window = new LinkedHashMap<>();
  private long windowBytes;
  private long leftAlone;

  private BulkWriter(
      RangefenceClient client, Condition condition, Progress progress, boolean distinctKeys) {
    this.client = client;
    this.condition = condition;
    this.progress = progress;
    this.distinctKeys = distinctKeys;
  }

  static BulkWriter ofAnyKeys(RangefenceClient client, Condition condition, Progress progress) {
    return new BulkWriter(client, condition, progress, false);
  }

  public static BulkWriter ofDistinctKeys(
      RangefenceClient client, Condition condition, Progress progress) {
    return new BulkWriter(client, condition, progress, true);
  }

  public void write(Key key, Bytes value, int line) {
    while (window.containsKey(key) || window.size() >= WINDOW_KEYS || windowBytes >= WINDOW_BYTES) {
      finishOldest();
    }
    windowBytes += value.length();
    window.put(key, new Write(key, value, line, client.write(key, value, condition)));
  }

  /** The keys whose condition failed. */
  long leftAlone() {
    return leftAlone;
  }

  /** Waits for the writes in flight. */
  @Override
  public void close() {
    while (!window.isEmpty()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    Write write = window.pollFirstEntry().getValue();
    windowBytes -= write.value().length();
    WriteOutcome outcome = write.outcome().join();
    long startNanos = System.nanoTime();
    while (mayRepeat(outcome) && System.nanoTime() - startNanos < client.writeTimeout().toNanos()) {
      Waiting.sleep(BACKOFF);
      outcome = client.write(write.key(), write.value(), condition).join();
    }
    switch (outcome) {
      case WriteOutcome.Committed _ -> progress.add(write.value().length());
      case WriteOutcome.Conflict _ -> leftAlone++;
      case WriteOutcome.Refused no -> throw stop(Exit.REFUSED, write, "refused: " + no.detail());
      case WriteOutcome.Unknown doubt ->
          throw stop(Exit.UNKNOWN, write, "outcome unknown: " + doubt.detail());
    }
  }

  private boolean mayRepeat(WriteOutcome outcome) {
    return outcome instanceof WriteOutcome.Refused refused
        ? refused.reason() != Reason.DENIED
        : distinctKeys && outcome instanceof WriteOutcome.Unknown;
  }

  private Stopped stop(int exitCode, Write write, String why) {
    window.clear();
    return new Stopped(exitCode, write.line(), why);
  }
}
