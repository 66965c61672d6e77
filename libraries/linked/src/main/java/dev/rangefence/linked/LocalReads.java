package dev.rangefence.linked;

import static dev.rangefence.cache.memory.Entries.NOWHERE;

import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers what it can from this process's memory, under the same check as any hit (C1), and asks an
 * ordinary client for the rest. That includes misses on the process's own keys: beside a read of
 * storage the detour costs little, and retries, backups and timeouts stay in one place.
 *
 * <p>A hit counts only if it has been storage's latest since the read began (S3). The client's
 * answers are as of some later instant, so the hits are looked up again once those have come. If
 * one has changed meanwhile, the client reads all the keys.
 */
final class LocalReads {
  /** Rare, because a sample is a write to memory that all threads share. */
  private static final int SAMPLE_ONE_IN = 4096;

  private static final @Nullable Versioned[] NONE_FETCHED = new Versioned[0];

  private static final int[] NONE_WANTED = {};

  private final Shared cache;
  private final RangefenceClient remote;

  LocalReads(Shared cache, RangefenceClient remote) {
    this.cache = cache;
    this.remote = remote;
  }

  boolean isOf(Shared other) {
    return cache.entries().equals(other.entries());
  }

  /** The pin is never held across a wait, since it stops the cache from taking in new entries. */
  <R extends @Nullable Object> R lend(List<Key> keys, Function<Values, R> reader) {
    long startNanos = cache.clock().nanos();
    @Nullable Versioned[] fetched = NONE_FETCHED;
    while (true) {
      int[] wanted;
      Findings local = Findings.take(keys.size());
      try (Hits hits = cache.hits()) {
        wanted = lookUp(keys, fetched, startNanos, local, hits);
        if (wanted.length == 0) {
          return apply(reader, new Values(local, fetched));
        }
      } finally {
        local.giveBack();
      }
      fetched = place(remote.getAll(select(keys, wanted)), wanted, keys.size());
    }
  }

  /** As {@link #lend}, but if it must wait, {@code reader} runs on the client's loop. */
  <R> CompletableFuture<R> lendAsync(List<Key> keys, Function<Values, R> reader, Duration timeout) {
    return lendAsync(keys, reader, NONE_FETCHED, cache.clock().nanos(), timeout);
  }

  private <R> CompletableFuture<R> lendAsync(
      List<Key> keys,
      Function<Values, R> reader,
      @Nullable Versioned[] fetched,
      long startNanos,
      Duration timeout) {
    int[] wanted;
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      wanted = lookUp(keys, fetched, startNanos, local, hits);
      if (wanted.length == 0) {
        return CompletableFuture.completedFuture(apply(reader, new Values(local, fetched)));
      }
    } catch (RuntimeException thrown) {
      return CompletableFuture.failedFuture(thrown);
    } finally {
      local.giveBack();
    }
    List<Key> own = List.copyOf(keys); // The caller may change its list once this returns.
    return remote
        .getAllAsync(select(own, wanted), timeout.minusNanos(cache.clock().nanos() - startNanos))
        .thenCompose(
            rest -> lendAsync(own, reader, place(rest, wanted, own.size()), startNanos, timeout));
  }

  long nanos() {
    return cache.clock().nanos();
  }

  /** Null unless every key is a hit, and has been as it is since {@code startNanos}. */
  @Nullable List<Versioned> copyIfHits(List<Key> keys, long startNanos) {
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      return lookUp(keys, NONE_FETCHED, startNanos, local, hits).length == 0
          ? apply(Values::copyAll, new Values(local, NONE_FETCHED))
          : null;
    } finally {
      local.giveBack();
    }
  }

  /**
   * Looks up the keys that have not been fetched.
   *
   * @return the indexes to fetch: none if the read is complete, at first those that are no hits,
   *     and after that all, since answers of two fetches are not of one instant
   */
  private int[] lookUp(
      List<Key> keys, @Nullable Versioned[] fetched, long startNanos, Findings local, Hits hits) {
    local.clear();
    int sought = 0;
    int found = 0;
    for (int i = 0; i < local.size(); i++) {
      if (i >= fetched.length || fetched[i] == null) {
        sought++;
        long place = hits.locate(keys, i);
        if (place != NOWHERE && hits.sinceNanos(keys.get(i).position(), place) - startNanos <= 0) {
          local.set(i, cache.entries().at(place));
          found++;
        }
      }
    }
    if (hits.leaseNanosLeft() <= 0) {
      local.clear();
      found = 0;
    }
    if (found == sought) {
      count(keys, local, found);
      return NONE_WANTED;
    }
    boolean wantsAll = fetched.length > 0;
    int[] wanted = new int[wantsAll ? local.size() : sought - found];
    for (int i = 0, count = 0; i < local.size(); i++) {
      if (wantsAll || !local.isHit(i)) {
        wanted[count++] = i;
      }
    }
    return wanted;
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

  private static List<Key> select(List<Key> keys, int[] indexes) {
    Key[] selected = new Key[indexes.length];
    Arrays.setAll(selected, i -> keys.get(indexes[i]));
    return Arrays.asList(selected);
  }

  private static @Nullable Versioned[] place(List<Versioned> answers, int[] indexes, int size) {
    @Nullable Versioned[] placed = new Versioned[size];
    for (int i = 0; i < indexes.length; i++) {
      placed[indexes[i]] = answers.get(i);
    }
    return placed;
  }
}
