package dev.rangefence.linked;

import static dev.rangefence.cache.memory.Entries.NOWHERE;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Answers what it can from this process's memory, under the same check as any hit (C1). It asks an
 * ordinary client for other servers' keys, and {@link OwnReads} for the rest.
 *
 * <p>A hit counts only if it has been storage's latest since the read began (S3). What is {@link
 * Fetched} is as of some later instant, so the hits are looked up again once that has come.
 */
final class LocalReads {
  /** Rare, because a sample is a write to memory that all threads share. */
  private static final int SAMPLE_ONE_IN = 4096;

  /** An attempt at the own server must leave the client most of the time. */
  private static final Duration TIME_FOR_OWN_READ = OwnReads.PATIENCE.multipliedBy(5);

  private static final int[] NONE_WANTED = {};

  final SeenVersions seen = new SeenVersions(this::nanos);
  private final Shared cache;
  private final Shards shards;
  private final OwnReads own;
  private final RangefenceClient remote;
  private final Supplier<RandomGenerator> dice;
  private final LongAdder keysLeft = new LongAdder();

  /** Takes dice that the calling thread may use. */
  LocalReads(Cache server, OwnReads own, RangefenceClient remote, Supplier<RandomGenerator> dice) {
    this.dice = dice;
    this.cache = server.shared();
    this.shards = server.shards();
    this.own = own;
    this.remote = remote;
  }

  boolean isOf(Shared other) {
    return cache.entries().equals(other.entries());
  }

  /** The pin is never held across a wait, since it stops the cache from taking in new entries. */
  <R extends @Nullable Object> R lend(List<Key> keys, Function<Values, R> reader) {
    long calledNanos = nanos();
    long startNanos = calledNanos;
    Fetched fetched = null;
    while (true) {
      int[] wanted;
      @Nullable Versioned[] answers = fetched == null ? Fetched.NONE : fetched.answers();
      Findings local = Findings.take(keys.size());
      try (Hits hits = cache.hits()) {
        wanted = lookUp(keys, answers, startNanos, local, hits);
        if (wanted.length == 0) {
          return apply(reader, new Values(local, answers));
        }
      } finally {
        local.giveBack();
      }
      fetched = fetched == null ? new Fetched(keys, startNanos) : fetched;
      Fetched.Ask ask = fetched.next(wanted, this::isOwn);
      if (ask.own()) {
        remote.requireMayBlock();
        fetched.takeOwn(ask, own.await(shards, ask.keys()), nanos());
      } else {
        countLeft(ask.keys().size());
        Duration left = remote.readTimeout().minusNanos(nanos() - calledNanos);
        fetched.take(ask, remote.getAll(ask.keys(), left));
      }
      startNanos = fetched.startNanos();
    }
  }

  /** As {@link #lend}, but if it must wait, {@code reader} runs on the client's loop. */
  <R> CompletableFuture<R> lendAsync(List<Key> keys, Function<Values, R> reader, Duration timeout) {
    return lendAsync(keys, reader, null, nanos(), timeout);
  }

  private <R> CompletableFuture<R> lendAsync(
      List<Key> keys,
      Function<Values, R> reader,
      @Nullable Fetched earlier,
      long calledNanos,
      Duration timeout) {
    int[] wanted;
    @Nullable Versioned[] answers = earlier == null ? Fetched.NONE : earlier.answers();
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      wanted =
          lookUp(keys, answers, earlier == null ? calledNanos : earlier.startNanos(), local, hits);
      if (wanted.length == 0) {
        return CompletableFuture.completedFuture(apply(reader, new Values(local, answers)));
      }
    } catch (RuntimeException thrown) {
      return CompletableFuture.failedFuture(thrown);
    } finally {
      local.giveBack();
    }
    // The caller may change its list once this returns.
    Fetched fetched = earlier == null ? new Fetched(List.copyOf(keys), calledNanos) : earlier;
    Duration left = timeout.minusNanos(nanos() - calledNanos);
    boolean hasTime = left.compareTo(TIME_FOR_OWN_READ) > 0;
    Fetched.Ask ask = fetched.next(wanted, key -> hasTime && isOwn(key));
    countLeft(ask.own() ? 0 : ask.keys().size());
    CompletableFuture<Void> taken =
        ask.own()
            ? own.read(shards, ask.keys()).thenAccept(all -> fetched.takeOwn(ask, all, nanos()))
            : remote.getAllAsync(ask.keys(), left).thenAccept(all -> fetched.take(ask, all));
    return taken.thenCompose(_ -> lendAsync(fetched.keys(), reader, fetched, calledNanos, timeout));
  }

  private boolean isOwn(Key key) {
    return cache.ownership().tenureAt(key.position()) != null
        && cache.ownership().lease().nanosLeft() > 0;
  }

  long keysLeft() {
    return keysLeft.sum();
  }

  long nanos() {
    return cache.clock().nanos();
  }

  /** By index, the keys that have been hits since {@code startNanos}, and null for the others. */
  @Nullable Versioned[] copyHits(List<Key> keys, long startNanos) {
    @Nullable Versioned[] copies = new Versioned[keys.size()];
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      count(keys, local, find(keys, Fetched.NONE, startNanos, local, hits));
      for (int i = 0; i < copies.length; i++) {
        copies[i] = local.isHit(i) ? local.copy(i) : null;
      }
      return copies;
    } finally {
      local.giveBack();
    }
  }

  /** Whether every key is a hit, and has been as it is since {@code startNanos}. */
  boolean areHits(List<Key> keys, long startNanos) {
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      return find(keys, Fetched.NONE, startNanos, local, hits) == keys.size();
    } finally {
      local.giveBack();
    }
  }

  void countLeft(int keys) {
    if (keys > 0) {
      keysLeft.add(keys);
    }
  }

  /**
   * Looks up the keys that have not been fetched.
   *
   * @return the indexes of those that are no hits
   */
  private int[] lookUp(
      List<Key> keys, @Nullable Versioned[] fetched, long startNanos, Findings local, Hits hits) {
    int found = find(keys, fetched, startNanos, local, hits);
    int missing = keys.size() - found;
    for (Versioned answer : fetched) {
      missing -= answer == null ? 0 : 1;
    }
    if (missing == 0) {
      count(keys, local, found);
      return NONE_WANTED;
    }
    int[] wanted = new int[missing];
    for (int i = 0, count = 0; i < local.size(); i++) {
      if (!local.isHit(i) && (i >= fetched.length || fetched[i] == null)) {
        wanted[count++] = i;
      }
    }
    return wanted;
  }

  /** Puts the hits among the keys that have not been fetched in {@code local}, and counts them. */
  private int find(
      List<Key> keys, @Nullable Versioned[] fetched, long startNanos, Findings local, Hits hits) {
    local.clear();
    int found = 0;
    for (int i = 0; i < local.size(); i++) {
      if (i >= fetched.length || fetched[i] == null) {
        long place = hits.locate(keys, i);
        if (place != NOWHERE
            && Fetched.heldAt(startNanos, hits.sinceNanos(keys.get(i).position(), place))) {
          local.set(i, cache.entries().at(place));
          found++;
        }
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
    int pick = dice.get().nextInt(SAMPLE_ONE_IN);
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
}
