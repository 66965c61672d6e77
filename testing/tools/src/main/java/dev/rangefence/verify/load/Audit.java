package dev.rangefence.verify.load;

import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Operation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads back from storage itself, past every cache, each key that a history mentions. */
public final class Audit {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Audit() {}

  /** Adds what it finds to the reader's history, and returns it. */
  public static Map<Key, Versioned> by(RecordedClient reader) {
    Map<Key, Versioned> stored = new LinkedHashMap<>();
    for (Operation operation : reader.recorder().history().operations()) {
      stored.put(operation.key(), Versioned.ABSENT);
    }
    long startNanos = reader.recorder().nanos();
    scan(reader.client(), stored::replace);
    reader
        .recorder()
        .audited(List.copyOf(stored.keySet()), List.copyOf(stored.values()), startNanos);
    return stored;
  }

  /** All that storage holds. */
  public static Map<Key, Versioned> everything(RangefenceClient client) {
    Map<Key, Versioned> stored = new LinkedHashMap<>();
    scan(client, stored::put);
    return stored;
  }

  /** Holds one page at a time, since a cluster may have far more data than this process memory. */
  private static void scan(RangefenceClient client, BiConsumer<Key, Versioned> each) {
    Key after = null;
    do {
      Page page = pageAfter(after, client);
      page.items()
          .forEach(item -> each.accept(item.key(), new Versioned(item.value(), item.version())));
      after = page.resumeAfter();
    } while (after != null);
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
