package dev.rangefence.verify.scenario;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Timer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Peak traffic: reads at a rate that warm caches take easily and storage should never see. There
 * are too many to record, so they ask for keys that nobody writes, and any value is a wrong answer.
 */
final class PeakLoad implements AutoCloseable {
  static final int KEYS_PER_SECOND = 200_000;
  private static final int KEYS = 200_000;
  private static final int KEYS_PER_QUERY = 50;

  private final Run run;
  private final RangefenceClient client;
  private final List<Key> keys;
  private final Timer stream;
  private final Map<Reason, Long> failures = new ConcurrentSkipListMap<>();
  private final AtomicLong wrong = new AtomicLong();
  private final AtomicLong answeredInARow = new AtomicLong();
  private int next;

  PeakLoad(Run run) {
    this.run = run;
    client = run.cluster().clientBuilder().name("peak").copies(Copies.NONE).build();
    keys = run.newKeys("peak").limit(KEYS).toList();
    stream = run.load().stream(KEYS_PER_SECOND / (double) KEYS_PER_QUERY, _ -> query());
  }

  private void query() {
    next = (next + KEYS_PER_QUERY) % KEYS;
    client
        .getAllAsync(keys.subList(next, next + KEYS_PER_QUERY))
        .whenComplete((answers, failure) -> {
          if (failure instanceof ReadException refusal) {
            failures.merge(refusal.reason(), 1L, Long::sum);
            answeredInARow.set(0);
          } else {
            wrong.addAndGet(
                failure != null ? 1 : answers.stream().filter(Versioned::found).count());
            answeredInARow.addAndGet(KEYS_PER_QUERY);
          }
        });
  }

  /** Waits until every key has been answered twice, from now on, with no failure in between. */
  void awaitCalm() {
    answeredInARow.set(0);
    run.await("the peak load is served in full", () -> answeredInARow.get() >= 2 * KEYS);
  }

  /** The queries that failed since the last call, by reason. */
  Map<Reason, Long> takeFailures() {
    Map<Reason, Long> taken = new TreeMap<>(failures);
    taken.forEach((reason, count) -> failures.merge(reason, -count, Long::sum));
    taken.values().removeIf(count -> count == 0);
    return taken;
  }

  @Override
  public void close() {
    run.load().cancel(stream);
    client.close();
    run.expect("the peak load gets no wrong answer", wrong.get() == 0, wrong + " wrong");
  }
}
