package dev.rangefence.linked;

import static dev.rangefence.cache.memory.Entries.NOWHERE;

import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers what it can from this process's memory, under the same check as any hit (C1), and asks an
 * ordinary client for the rest. That includes misses on the process's own keys: beside a read of
 * storage the detour costs little, and retries, backups and timeouts stay in one place.
 */
final class LocalReads {
  /** Rare, because a sample is a write to memory that all threads share. */
  private static final int SAMPLE_ONE_IN = 4096;

  private static final @Nullable Versioned[] NONE_FETCHED = new Versioned[0];

  private final Shared cache;
  private final RangefenceClient remote;

  LocalReads(Shared cache, RangefenceClient remote) {
    this.cache = cache;
    this.remote = remote;
  }

  /**
   * The pin is never held across a wait, since it stops the cache from taking in new entries. So
   * after a fetch the other keys are looked up again. Each round leaves fewer of them.
   */
  <R extends @Nullable Object> R lend(List<Key> keys, Function<Values, R> reader) {
    @Nullable Versioned[] fetched = NONE_FETCHED;
    while (true) {
      List<Integer> missing;
      Findings local = Findings.take(keys.size());
      try (Hits hits = cache.hits()) {
        int found = lookUp(keys, local, hits);
        missing = found == keys.size() ? List.of() : missing(local, fetched);
        if (missing.isEmpty()) {
          count(keys, local, found);
          return apply(reader, new Values(local, fetched));
        }
      } finally {
        local.giveBack();
      }
      fetched = Arrays.copyOf(fetched, keys.size());
      place(remote.getAll(missing.stream().map(keys::get).toList()), missing, fetched);
    }
  }

  CompletableFuture<List<Versioned>> copy(List<Key> keys, Duration timeout) {
    @Nullable Versioned[] answers = new Versioned[keys.size()];
    List<Integer> missing;
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      count(keys, local, lookUp(keys, local, hits));
      Arrays.setAll(answers, i -> local.isHit(i) ? local.copy(i) : null);
      missing = missing(local, NONE_FETCHED);
    } finally {
      local.giveBack();
    }
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(complete(answers));
    }
    return remote
        .getAllAsync(missing.stream().map(keys::get).toList(), timeout)
        .thenApply(rest -> {
          place(rest, missing, answers);
          return complete(answers);
        });
  }

  private int lookUp(List<Key> keys, Findings local, Hits hits) {
    local.clear();
    hits.prefetch(keys, key -> key);
    int found = 0;
    for (int i = 0; i < local.size(); i++) {
      long place = hits.locate(keys.get(i));
      if (place != NOWHERE) {
        local.set(i, cache.entries().at(place));
        found++;
      }
    }
    if (hits.leaseNanosLeft() <= 0) {
      local.clear();
      return 0;
    }
    return found;
  }

  private void count(List<Key> keys, Findings local, int found) {
    cache.counters().add(Count.READS, found);
    cache.counters().add(Count.HITS, found);
    int pick = ThreadLocalRandom.current().nextInt(SAMPLE_ONE_IN);
    if (pick < local.size() && local.isHit(pick)) {
      cache.samples().record(keys.get(pick), SAMPLE_ONE_IN);
    }
  }

  private static <R extends @Nullable Object> R apply(Function<Values, R> reader, Values values) {
    try {
      return reader.apply(values);
    } finally {
      values.endLoan();
    }
  }

  private static List<Integer> missing(Findings local, @Nullable Versioned[] fetched) {
    List<Integer> missing = new ArrayList<>();
    for (int i = 0; i < local.size(); i++) {
      if (!local.isHit(i) && (i >= fetched.length || fetched[i] == null)) {
        missing.add(i);
      }
    }
    return missing;
  }

  private static void place(
      List<Versioned> answers, List<Integer> indexes, @Nullable Versioned[] into) {
    for (int i = 0; i < indexes.size(); i++) {
      into[indexes.get(i)] = answers.get(i);
    }
  }

  private static List<Versioned> complete(@Nullable Versioned[] answers) {
    List<Versioned> all = new ArrayList<>(answers.length);
    for (Versioned answer : answers) {
      all.add(Objects.requireNonNull(answer));
    }
    return List.copyOf(all);
  }
}
