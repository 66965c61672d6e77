package dev.rangefence.bench.workload;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * The keys of {@code tables}: five for each table, and after those the ones that tables share, such
 * as a schema's grants. The busiest tables are also the most written.
 */
final class TableTraffic implements Traffic {
  private static final int PARTS = 5;
  private static final int OBJECTS_PER_SHARED_KEY = 200;
  private static final double MEAN_KEYS_PER_QUERY = 3 + 2.5;
  private static final double MEAN_KEYS_PER_WRITE = 2.5;
  private static final double SHARED_WRITE_SHARE = 0.02;
  private static final long READ_BACK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private record Written(int table, int client, long readAtNanos) {}

  private final Workload workload;
  private final Share share;
  private final int clients;
  private final int tables;
  private final int sharedKeys;
  private final KeyNames names;
  private final SyntheticTraffic sizes;

  /** Tables that another client is to read soon. One that does not fit is left to chance. */
  private final Queue<Written> written = new ArrayBlockingQueue<>(1024);

  TableTraffic(Workload workload, long seed, int clients, Share share) {
    this.workload = workload;
    this.share = share;
    this.clients = clients;
    tables = Math.max(1, workload.objects() / PARTS);
    sharedKeys = Math.max(1, workload.objects() / OBJECTS_PER_SHARED_KEY);
    names = new KeyNames(seed);
    sizes = new SyntheticTraffic(workload, seed, 0, share);
  }

  @Override
  public int keys() {
    return tables * PARTS + sharedKeys;
  }

  @Override
  public int writableKeys() {
    return keys();
  }

  @Override
  public int loadedBytes(int key) {
    return sizes.loadedBytes(key);
  }

  @Override
  public boolean permanent(int key) {
    return true;
  }

  @Override
  public boolean hasJsonValues() {
    return true;
  }

  /** A table's keys are numbered far apart, so that one generator writes them all if it can. */
  @Override
  public byte[] name(int key) {
    return key < tables * PARTS ? names.ofTable(key % tables, key / tables) : names.of(key);
  }

  @Override
  public Iterator<Operation> operations(
      int client, double queriesPerSecond, double queriesSoFar, int fromSecond) {
    return new Client(client, queriesPerSecond);
  }

  private final class Client implements Iterator<Operation> {
    private final SplittableRandom random = new SplittableRandom();
    private final RejectionInversionZipfSampler tableRanks = ranks(tables);
    private final RejectionInversionZipfSampler sharedRanks = ranks(sharedKeys);
    private final int number;
    private final double queryShare;
    private final double meanGapNanos;

    Client(int number, double queriesPerSecond) {
      this.number = number;
      double writtenKeys =
          workload.writesPerSecond() > 0
              ? workload.writesPerSecond()
              : queriesPerSecond
                  * MEAN_KEYS_PER_QUERY
                  * workload.writeShare()
                  / (1 - workload.writeShare());
      // Every generator draws the whole cluster's writes, and keeps those to its own keys.
      double events = queriesPerSecond + writtenKeys / MEAN_KEYS_PER_WRITE * share.generators();
      queryShare = queriesPerSecond / events;
      meanGapNanos = 1e9 * clients / events;
    }

    private RejectionInversionZipfSampler ranks(int count) {
      return new RejectionInversionZipfSampler(random::nextLong, count, workload.zipfExponent());
    }

    @Override
    public boolean hasNext() {
      return true;
    }

    @Override
    public Operation next() {
      long gapNanos = 0;
      while (true) {
        gapNanos += (long) (random.nextExponential() * meanGapNanos);
        if (random.nextDouble() < queryShare) {
          return query(gapNanos);
        }
        int table = tableRanks.sample() - 1;
        boolean shared = random.nextDouble() < SHARED_WRITE_SHARE;
        List<Change> changes =
            (shared ? IntStream.of(sharedKey()) : partsOf(table, random.nextInt(2, 4)))
                .filter(share::writes)
                .mapToObj(key -> new Change(0, Kind.PUT, key, loadedBytes(key)))
                .toList();
        if (!changes.isEmpty()) {
          if (!shared && clients > 1) {
            written.offer(
                new Written(table, number, System.nanoTime() + gapNanos + READ_BACK_NANOS));
          }
          return new Operation.Changes(gapNanos, changes);
        }
      }
    }

    private Operation query(long gapNanos) {
      Written lately = written.peek();
      boolean readsBack =
          lately != null
              && lately.client != number
              && System.nanoTime() - lately.readAtNanos >= 0
              && written.remove(lately);
      int table = readsBack && lately != null ? lately.table : tableRanks.sample() - 1;
      int own = random.nextInt(2, PARTS);
      int first = random.nextInt(PARTS);
      int[] keys = new int[own + random.nextInt(2, 4)];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = i < own ? part(table, first + i) : sharedKey();
      }
      return new Operation.Read(gapNanos, keys, false);
    }

    private IntStream partsOf(int table, int count) {
      int first = random.nextInt(PARTS);
      return IntStream.range(first, first + count).map(part -> part(table, part));
    }

    private int part(int table, int part) {
      return part % PARTS * tables + table;
    }

    private int sharedKey() {
      return tables * PARTS + sharedRanks.sample() - 1;
    }
  }
}
