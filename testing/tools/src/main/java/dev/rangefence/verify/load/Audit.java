package dev.rangefence.verify.load;

import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads back from storage itself, past every cache, each key that a history mentions. */
public final class Audit {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** One scan asks one storage group at a time, and took ten minutes for 10 GB. */
  private static final int SCANS = 16;

  private Audit() {}

  /** Adds what it finds to the reader's history, and returns it. */
  public static Map<Key, Versioned> by(RecordedClient reader) {
    Map<Key, Versioned> stored = new ConcurrentSkipListMap<>();
    for (Operation operation : reader.recorder().history().operations()) {
      stored.put(operation.key(), Versioned.ABSENT);
    }
    long startNanos = reader.recorder().nanos();
    List<Key> keys = List.copyOf(stored.keySet());
    int share = Math.ceilDiv(keys.size(), SCANS);
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    for (int from = 0; from < keys.size(); from += share) {
      Key after = from == 0 ? null : keys.get(from - 1);
      Key last = keys.get(Math.min(from + share, keys.size()) - 1);
      scans.add(
          CompletableFuture.runAsync(
              () -> scan(reader.client(), after, last, stored::replace),
              Thread::startVirtualThread));
    }
    scans.forEach(CompletableFuture::join);
    reader.recorder().audited(keys, List.copyOf(stored.values()), startNanos);
    return stored;
  }

  /** All that storage holds. */
  public static Map<Key, Versioned> everything(RangefenceClient client) {
    Map<Key, Versioned> stored = new LinkedHashMap<>();
    scan(client, null, null, stored::put);
    return stored;
  }

  /**
   * Reads from behind {@code start} at least up to {@code last}, where null is no bound. It holds
   * one page at a time, since a cluster may have far more data than this process memory.
   */
  private static void scan(
      RangefenceClient client,
      @Nullable Key start,
      @Nullable Key last,
      BiConsumer<Key, Versioned> each) {
    Key after = start;
    do {
      Page page = pageAfter(after, client);
      page.items()
          .forEach(item -> each.accept(item.key(), new Versioned(item.value(), item.version())));
      after = page.resumeAfter();
    } while (after != null && (last == null || after.compareTo(last) < 0));
  }

  private static Page pageAfter(@Nullable Key after, RangefenceClient client) {
    AtomicReference<@Nullable Page> answer = new AtomicReference<>();
    Waiting.until(
        PATIENCE,
        () ->
            client
                .scan(after)
                .handle((page, _) -> {
                  answer.set(page);
                  return page != null;
                })
                .join());
    Page page = answer.get();
    if (page == null) {
      throw new ClusterException("storage could not be read back");
    }
    return page;
  }
}
