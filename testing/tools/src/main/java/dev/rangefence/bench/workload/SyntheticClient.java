package dev.rangefence.bench.workload;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import dev.rangefence.bench.workload.Operation.Read;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.jspecify.annotations.Nullable;

/**
 * One client's operations: Poisson streams of queries, writes, hot-key traffic and a surge's
 * writes, merged.
 */
final class SyntheticClient implements Iterator<Operation> {
  private static final double CROWD_SWEEP_SHARE = 0.1;
  private static final double COMPARE_AND_SET_SHARE = 0.1;
  private static final double HOT_WRITES_PER_SECOND = 400;
  private static final double HOT_READS_PER_SECOND = 100 * HOT_WRITES_PER_SECOND;

  /** Below the hot key's full read rate, this share of the offered queries goes to it. */
  private static final double MAX_HOT_SHARE = 0.8;

  private final SyntheticTraffic traffic;
  private final Workload workload;
  private final Share share;
  private final Queue<Integer> deleted;
  private final Queue<Integer> burst = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom();
  private final RejectionInversionZipfSampler ranks;
  private final long startMillis = System.currentTimeMillis();

  // Running sums of the five streams' rates, in events a second over all clients.
  private final double upToQueries;
  private final double upToHotReads;
  private final double upToWrites;
  private final double upToHotWrites;
  private final double upToSurgeWrites;
  private final double meanGapNanos;

  private final @Nullable Surge surge;
  private final int fromSecond;
  private final boolean crowd;
  private final int maxKeysPerQuery;
  private int swept;
  private long elapsedNanos;

  /** {@code deleted} holds the keys that this client deleted and has yet to write again. */
  SyntheticClient(
      SyntheticTraffic traffic,
      Workload workload,
      Share share,
      double clientsShare,
      double queriesPerSecond,
      int fromSecond,
      Queue<Integer> deleted) {
    this.traffic = traffic;
    this.workload = workload;
    this.share = share;
    this.deleted = deleted;
    this.fromSecond = fromSecond;
    surge = traffic.surge();
    crowd = workload.shape() == Workload.Shape.CROWD;
    maxKeysPerQuery = workload.maxKeysPerQuery();
    swept = random.nextInt(workload.objects());
    ranks =
        new RejectionInversionZipfSampler(
            random::nextLong, workload.objects(), workload.zipfExponent());
    double hotReads =
        workload.hotKey()
            ? Math.min(HOT_READS_PER_SECOND / share.generators(), MAX_HOT_SHARE * queriesPerSecond)
            : 0;
    upToQueries = queriesPerSecond - hotReads;
    upToHotReads = queriesPerSecond;
    double writes =
        workload.writesPerSecond() > 0
            ? workload.writesPerSecond()
            : upToQueries
                * ((workload.minKeysPerQuery() + maxKeysPerQuery) / 2.0)
                * workload.writeShare()
                / (1 - workload.writeShare());
    // Every generator draws the whole cluster's writes, and keeps those to its own keys.
    upToWrites = upToHotReads + writes * share.generators();
    upToHotWrites = upToWrites + (workload.hotKey() ? HOT_WRITES_PER_SECOND : 0);
    upToSurgeWrites =
        upToHotWrites + (surge == null ? 0 : surge.writesPerSecond(writes * share.generators()));
    meanGapNanos = 1e9 / clientsShare / upToSurgeWrites;
  }

  @Override
  public boolean hasNext() {
    return true;
  }

  @Override
  public Operation next() {
    if (!burst.isEmpty()) {
      return delete(0, burst.remove());
    }
    long previousNanos = elapsedNanos;
    while (true) {
      elapsedNanos += (long) (random.nextExponential() * meanGapNanos);
      long gapNanos = elapsedNanos - previousNanos;
      long wallMillis = startMillis + elapsedNanos / 1_000_000;
      double stream = random.nextDouble() * upToSurgeWrites;
      if (stream < upToQueries) {
        return query(gapNanos, wallMillis);
      }
      if (stream < upToHotReads) {
        return new Read(gapNanos, new int[] {traffic.hotKey()}, true);
      }
      if (surge != null && stream >= upToHotWrites) {
        int index = surge.keyWritten(second(), random);
        if (index != Surge.NONE && share.writes(traffic.surgeKey(index))) {
          return change(gapNanos, Kind.PUT, traffic.surgeKey(index));
        }
        continue;
      }
      boolean hot = stream >= upToWrites;
      int key = hot ? traffic.hotKey() : traffic.keyWritten(ranks.sample(), wallMillis);
      if (share.writes(key)) {
        return hot ? change(gapNanos, Kind.PUT, key) : write(gapNanos, key);
      }
    }
  }

  private Read query(long gapNanos, long wallMillis) {
    int[] keys = new int[random.nextInt(workload.minKeysPerQuery(), maxKeysPerQuery + 1)];
    boolean sweeps = crowd && random.nextDouble() < CROWD_SWEEP_SHARE;
    for (int i = 0; i < keys.length; i++) {
      keys[i] =
          sweeps
              ? Math.floorMod(swept++, workload.objects())
              : traffic.keyRead(ranks.sample(), wallMillis);
      if (random.nextDouble() < workload.missingShare()) {
        keys[i] += traffic.writableKeys();
      }
    }
    if (surge != null) {
      int[] shared = surge.keysRead(second(), random);
      for (int i = 0; i < Math.min(shared.length, keys.length); i++) {
        keys[i] = traffic.surgeKey(shared[i]);
      }
    }
    return new Read(gapNanos, keys, false);
  }

  private double second() {
    return fromSecond + elapsedNanos / 1e9;
  }

  /** Deleted keys come back first, so that the share of reads that find nothing holds steady. */
  private Change write(long gapNanos, int key) {
    if (!deleted.isEmpty()) {
      return change(gapNanos, Kind.PUT, deleted.remove());
    }
    if (random.nextDouble() < workload.deleteShare()) {
      planBurst(key);
      if (!burst.isEmpty()) {
        return delete(gapNanos, burst.remove());
      }
    }
    boolean conditional = random.nextDouble() < COMPARE_AND_SET_SHARE;
    return change(gapNanos, conditional ? Kind.COMPARE_AND_SET : Kind.PUT, key);
  }

  private void planBurst(int firstKey) {
    for (int key = firstKey;
        key < workload.objects() && burst.size() < workload.deleteBurst();
        key++) {
      if (!traffic.permanent(key) && share.writes(key)) {
        burst.add(key);
      }
    }
  }

  private Change delete(long gapNanos, int key) {
    deleted.add(key);
    return new Change(gapNanos, Kind.DELETE, key, 0);
  }

  private Change change(long gapNanos, Kind kind, int key) {
    return new Change(gapNanos, kind, key, traffic.loadedBytes(key));
  }
}
