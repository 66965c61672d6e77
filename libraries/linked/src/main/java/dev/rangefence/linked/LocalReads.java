package dev.rangefence.linked;

import static dev.rangefence.cache.memory.Entries.NOWHERE;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Openness;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  private final Shared cache;
  private final Shards shards;
  private final OwnReads own;
  private final OpenCalls calls;
  private final RangefenceClient remote;
  private final long maxCopiedBytes;
  private final Supplier<RandomGenerator> dice;

  /** Takes dice that the calling thread may use. */
  LocalReads(
      Cache server,
      OwnReads own,
      OpenCalls calls,
      RangefenceClient remote,
      long maxCopiedBytes,
      Supplier<RandomGenerator> dice) {
    this.maxCopiedBytes = maxCopiedBytes;
    this.dice = dice;
    this.cache = server.shared();
    this.shards = server.shards();
    this.own = own;
    this.calls = calls;
    this.remote = remote;
  }

  /** The pin is never held across a wait, since it stops the cache from taking in new entries. */
  <R extends @Nullable Object> R lend(List<Key> keys, Function<Values, R> reader) {
    long calledNanos = nanos();
    long startNanos = calledNanos;
    Fetched fetched = null;
    OpenCalls.Cohort cohort = null;
    try {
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
        if (fetched == null) {
          fetched = new Fetched(keys, startNanos);
          cohort = calls.enter();
        }
        Duration left = remote.readTimeout().minusNanos(nanos() - calledNanos);
        Fetched.Ask ask = next(fetched, wanted, left);
        if (ask.own()) {
          remote.requireMayBlock();
          fetched.takeOwn(ask, own.await(shards, cache.ownership(), ask.keys()), nanos());
        } else {
          fetched.take(ask, remote.getAll(ask.keys(), left));
        }
        startNanos = fetched.startNanos();
      }
    } finally {
      if (cohort != null) {
        cohort.leave();
      }
    }
  }

  /** As {@link #lend}, but if it must wait, {@code reader} runs on the client's loop. */
  <R> CompletableFuture<R> lendAsync(List<Key> keys, Function<Values, R> reader, Duration timeout) {
    return calls.track(lendAsync(keys, reader, null, nanos(), timeout));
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
    } catch (Throwable thrown) {
      return CompletableFuture.failedFuture(thrown);
    } finally {
      local.giveBack();
    }
    // The caller may change its list once this returns.
    Fetched fetched = earlier == null ? new Fetched(List.copyOf(keys), calledNanos) : earlier;
    Duration left = timeout.minusNanos(nanos() - calledNanos);
    Fetched.Ask ask = next(fetched, wanted, left);
    CompletableFuture<Void> taken =
        ask.own()
            ? own.readInTime(shards, cache.ownership(), ask.keys())
                .thenAccept(all -> fetched.takeOwn(ask, all, nanos()))
            : remote.getAllAsync(ask.keys(), left).thenAccept(all -> fetched.take(ask, all));
    return taken.thenCompose(_ -> lendAsync(fetched.keys(), reader, fetched, calledNanos, timeout));
  }

  private Fetched.Ask next(Fetched fetched, int[] wanted, Duration left) {
    boolean hasTime = left.compareTo(TIME_FOR_OWN_READ) > 0;
    return fetched.next(wanted, key -> hasTime && isOwn(key));
  }

  CompletableFuture<List<Versioned>> copyAsync(List<Key> keys, Duration timeout) {
    return lendAsync(keys, values -> values.copyAll(maxCopiedBytes), timeout);
  }

  private boolean isOwn(Key key) {
    return cache.ownership().tenureAt(key.position()) != null
        && cache.ownership().lease().nanosLeft() > 0
        && isOpen();
  }

  /** Until then the client has every key, and passes on the refusal. */
  private boolean isOpen() {
    return cache.ownership().openness() == Openness.OPEN;
  }

  long nanos() {
    return cache.clock().nanos();
  }

  /**
   * Null unless every key is a hit, has been as it is since {@code startNanos}, and fits the memory
   * of a read that holds {@code heldBytes} already.
   */
  @Nullable List<Versioned> copyIfHits(List<Key> keys, long startNanos, long heldBytes) {
    long roomBytes = maxCopiedBytes - heldBytes;
    Findings local = Findings.take(keys.size());
    try (Hits hits = cache.hits()) {
      return lookUp(keys, Fetched.NONE, startNanos, local, hits).length == 0
          ? apply(
              values -> values.bytes() > roomBytes ? null : values.copyAll(roomBytes),
              new Values(local, Fetched.NONE))
          : null;
    } finally {
      local.giveBack();
    }
  }

  /** A compressed value cannot be read where it lies, so it is fetched. */
  private boolean isReadableAt(long place) {
    return place != NOWHERE && !Compression.isFlagged(cache.entries().at(place).header());
  }

  /**
   * Looks up the keys that have not been fetched.
   *
   * @return the indexes of those that are no hits
   */
  private int[] lookUp(
      List<Key> keys, @Nullable Versioned[] fetched, long startNanos, Findings local, Hits hits) {
    boolean open = isOpen(); // First, or a lookup from half a load could count (I9).
    local.clear();
    int sought = 0;
    int found = 0;
    for (int i = 0; i < local.size(); i++) {
      if (i >= fetched.length || fetched[i] == null) {
        sought++;
        long place = hits.locate(keys, i);
        long sinceNanos = place == NOWHERE ? 0 : hits.sinceNanos(keys.get(i).position(), place);
        if (isReadableAt(place) && Fetched.heldAt(startNanos, sinceNanos)) {
          Entry entry = cache.entries().at(place);
          long version = entry.versionValue();
          local.set(i, entry, version == 0 ? hits.absence(keys.get(i), sinceNanos) : version);
          found++;
        }
      }
    }
    if (hits.leaseNanosLeft() <= 0 || !open) {
      local.clear();
      found = 0;
    }
    if (found == sought) {
      count(keys, local, found);
      return NONE_WANTED;
    }
    int[] wanted = new int[sought - found];
    for (int i = 0, count = 0; i < local.size(); i++) {
      if (!local.isHit(i) && (i >= fetched.length || fetched[i] == null)) {
        wanted[count++] = i;
      }
    }
    return wanted;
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
