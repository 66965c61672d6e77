package dev.rangefence.bench.workload;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;
import dev.rangefence.bench.workload.Operation.Read;
import java.util.Iterator;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * One application server of a large fleet, or the writes that it meets from all the others.
 *
 * <p>Ranks are drawn from 300 million objects, far more than one machine holds. The first ranks,
 * the <i>head</i>, are real keys. All later ones fold into a <i>pool</i> of equally popular keys.
 * The head ends where a rank is as popular as a key of the pool. So a client's best copies are the
 * ones that it would keep in the fleet, and they answer as many reads, while its room is no larger
 * than the head.
 */
public final class FleetTraffic implements Traffic {
  private static final int RANKS = 300_000_000;

  /** The fleet's 200,000 writes a second fall evenly on all ranks. */
  private static final double EVEN_WRITES_PER_RANK = 200_000.0 / RANKS;

  /** Further writes a second, whose keys are drawn as those of reads are. */
  private static final double FOLLOWING_WRITES = 15;

  private static final int SPELL_KEYS = 8;
  private static final double SPELL_WRITES = 1200;

  private final Workload workload;
  private final SyntheticTraffic objects;
  private final int head;

  public FleetTraffic(Workload workload, long seed) {
    this.workload = workload;
    objects = new SyntheticTraffic(workload, seed, 1, Share.ALL);
    double skew = workload.zipfExponent();
    int rank = SPELL_KEYS;
    while (Math.pow(rank, -skew) * (workload.objects() - rank)
        > (Math.pow(RANKS, 1 - skew) - Math.pow(rank, 1 - skew)) / (1 - skew)) {
      rank++;
    }
    head = rank;
  }

  /** How many of the most read keys have their true popularity. */
  public int head() {
    return head;
  }

  @Override
  public int keys() {
    return 2 * workload.objects();
  }

  @Override
  public int writableKeys() {
    return workload.objects();
  }

  @Override
  public int loadedBytes(int key) {
    return objects.loadedBytes(key);
  }

  @Override
  public boolean permanent(int key) {
    return key < writableKeys();
  }

  @Override
  public byte[] name(int key) {
    return objects.name(key);
  }

  @Override
  public Iterator<Operation> operations(
      int client, double queriesPerSecond, double queriesSoFar, int fromSecond) {
    return new Arrivals(queriesPerSecond, false).endless();
  }

  @Override
  public Iterator<Operation> inSpell(int client, double queriesPerSecond) {
    return new Arrivals(queriesPerSecond, true).endless();
  }

  /** Poisson streams, merged. The fields are running sums of their rates. */
  private final class Arrivals {
    private final SplittableRandom random = new SplittableRandom();
    private final RejectionInversionZipfSampler ranks =
        new RejectionInversionZipfSampler(random::nextLong, RANKS, workload.zipfExponent());
    private final double upToQueries;
    private final double upToOwnWrites;
    private final double upToEvenWrites;
    private final double upToFollowingWrites;
    private final double all;

    Arrivals(double queriesPerSecond, boolean spell) {
      boolean own = workload.shape() == Workload.Shape.APP_SERVER;
      upToQueries = own ? queriesPerSecond : 0;
      upToOwnWrites =
          upToQueries * (1 + workload.writeShare() * (1 + workload.maxKeysPerQuery()) / 2);
      upToEvenWrites = upToOwnWrites + (own ? 0 : EVEN_WRITES_PER_RANK * head);
      upToFollowingWrites = upToEvenWrites + (own ? 0 : FOLLOWING_WRITES);
      all = upToFollowingWrites + (own || !spell ? 0 : SPELL_WRITES);
    }

    Iterator<Operation> endless() {
      return Stream.generate(this::next).iterator();
    }

    private Operation next() {
      long gapNanos = (long) (random.nextExponential() * 1e9 / all);
      double stream = random.nextDouble(all);
      if (stream < upToQueries) {
        int[] keys = new int[random.nextInt(1, workload.maxKeysPerQuery() + 1)];
        for (int i = 0; i < keys.length; i++) {
          keys[i] = byRank() + (random.nextDouble() < workload.missingShare() ? writableKeys() : 0);
        }
        return new Read(gapNanos, keys, false);
      }
      int key = written(stream);
      return new Change(gapNanos, Kind.PUT, key, loadedBytes(key));
    }

    private int written(double stream) {
      if (stream < upToOwnWrites) {
        return fromPool();
      } else if (stream < upToEvenWrites) {
        return random.nextInt(head);
      }
      return stream < upToFollowingWrites ? byRank() : random.nextInt(SPELL_KEYS);
    }

    private int byRank() {
      int rank = ranks.sample();
      return rank <= head ? rank - 1 : fromPool();
    }

    private int fromPool() {
      return random.nextInt(head, workload.objects());
    }
  }
}
