package dev.rangefence.bench.workload;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.apache.commons.statistics.distribution.ContinuousDistribution;
import org.apache.commons.statistics.distribution.LogNormalDistribution;
import org.apache.commons.statistics.distribution.LogUniformDistribution;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a {@link Workload}: first its objects, then the hot key, then those of its {@link
 * Surge}, then keys that are never written. A rank maps to a key by an offset that moves with time,
 * which is the hot set's drift.
 */
public final class SyntheticTraffic implements Traffic {
  private static final double GOLDEN_RATIO = 0.6180339887498949;
  private static final int SIZE_QUANTILES = 4096;
  private static final int DRIFT_MILLIS_PER_RANK = 500;

  /** Only every fourth object is ever deleted, so that any generator can check the others exist. */
  private static final int DELETABLE_STRIDE = 4;

  private final Workload workload;
  private final Share share;
  private final int clients;
  private final KeyNames names;
  private final @Nullable Surge surge;
  private final int writableKeys;
  private final int[] sizes = new int[SIZE_QUANTILES];
  private final double sizePhase;
  private final long writeOffset;
  private final long writeStride;
  private final List<Queue<Integer>> deletedByClient = new ArrayList<>();

  public SyntheticTraffic(Workload workload, long seed, int clients, Share share) {
    this.workload = workload;
    this.share = share;
    this.clients = clients;
    names = new KeyNames(seed);
    surge =
        switch (workload.shape()) {
          case FLASH -> new Flash(new Draws(seed));
          case REVOKE -> new Revoke(new Draws(seed));
          case ONE_KEY -> new OneKey(workload.rush(), workload.meanBytes());
          case UNEVEN -> new Giants(new Draws(seed));
          case RANKED, CROWD, TABLES, APP_SERVER, REST_OF_FLEET -> null;
        };
    writableKeys = workload.objects() + 1 + (surge == null ? 0 : surge.keys());
    ContinuousDistribution law = sizesOf(workload);
    for (int i = 0; i < SIZE_QUANTILES; i++) {
      sizes[i] = (int) Math.ceil(law.inverseCumulativeProbability((i + 0.5) / SIZE_QUANTILES));
    }
    var random = new SplittableRandom(seed);
    sizePhase = random.nextDouble();
    writeOffset = random.nextInt(workload.objects());
    // A prime above any key count, so that multiplying by it permutes the keys.
    writeStride =
        BigInteger.valueOf(random.nextLong(1L << 31, 1L << 32)).nextProbablePrime().longValue();
    for (int client = 0; client < clients; client++) {
      deletedByClient.add(new ArrayDeque<>());
    }
  }

  private static ContinuousDistribution sizesOf(Workload workload) {
    if (workload.shape() == Workload.Shape.CROWD) {
      // From an 80th of the mean to 500 times that: 100 B to 50 KB by default.
      return LogUniformDistribution.of(workload.meanBytes() / 80.0, workload.meanBytes() * 6.25);
    }
    double sigma = workload.sizeSigma();
    return LogNormalDistribution.of(Math.log(workload.meanBytes()) - sigma * sigma / 2, sigma);
  }

  @Override
  public int keys() {
    return writableKeys() + workload.objects();
  }

  @Override
  public int writableKeys() {
    return writableKeys;
  }

  /**
   * Neighbouring keys step through the quantiles by the golden ratio, so any run of them, the
   * hottest included, has close to the whole distribution's mean.
   */
  @Override
  public int loadedBytes(int key) {
    if (key == hotKey()) {
      return workload.meanBytes();
    } else if (surge != null && key > hotKey()) {
      return surge.bytes(key - surgeKey(0));
    }
    return sizes[(int) ((sizePhase + key * GOLDEN_RATIO) % 1 * SIZE_QUANTILES)];
  }

  @Override
  public boolean permanent(int key) {
    return key < writableKeys() && key % DELETABLE_STRIDE != 0;
  }

  @Override
  public byte[] name(int key) {
    return names.of(key);
  }

  @Override
  public Iterator<Operation> operations(
      int client, double queriesPerSecond, double queriesSoFar, int fromSecond) {
    return new SyntheticClient(
        this,
        workload,
        share,
        workload.shareOf(client, clients),
        queriesPerSecond,
        fromSecond,
        deletedByClient.get(client));
  }

  @Nullable Surge surge() {
    return surge;
  }

  int surgeKey(int index) {
    return hotKey() + 1 + index;
  }

  int hotKey() {
    return workload.objects();
  }

  /** New keys enter at the top of the ranking and cool from there. Ranks count from 1. */
  int keyRead(int rank, long wallMillis) {
    return Math.floorMod(rank - wallMillis / DRIFT_MILLIS_PER_RANK, workload.objects());
  }

  int keyWritten(int rank, long wallMillis) {
    return workload.writesFollowReads()
        ? keyRead(rank, wallMillis)
        : Math.floorMod(writeOffset + rank * writeStride, workload.objects());
  }
}
