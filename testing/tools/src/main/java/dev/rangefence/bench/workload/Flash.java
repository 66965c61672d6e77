package dev.rangefence.bench.workload;

import java.util.random.RandomGenerator;

/** About once a second a new key is in most queries. Some are rewritten while they are hot. */
final class Flash implements Surge {
  /** A key comes round again after minutes, long after the last copy of it was evicted. */
  private static final int KEYS = 512;

  private final Draws draws;
  private final double periodSeconds;
  private final double queryShare;
  private final double rewrittenShare;
  private final double writesPerSecond;

  Flash(Draws draws) {
    this.draws = draws;
    periodSeconds = draws.between("period", 0, 0.7, 1.4);
    queryShare = draws.between("queries", 0, 0.6, 0.95);
    rewrittenShare = draws.between("rewritten share", 0, 0.2, 0.5);
    writesPerSecond = draws.inRatio("writes", 0, 5, 50);
  }

  @Override
  public int keys() {
    return KEYS;
  }

  @Override
  public int bytes(int key) {
    return (int) draws.inRatio("size", key, 1_000, 200_000);
  }

  @Override
  public int[] keysRead(double second, RandomGenerator random) {
    return random.nextDouble() < queryShare ? new int[] {hottest(second)} : new int[0];
  }

  @Override
  public double writesPerSecond(double otherWritesPerSecond) {
    return writesPerSecond;
  }

  @Override
  public int keyWritten(double second, RandomGenerator random) {
    int key = hottest(second);
    return draws.between("rewritten", key, 0, 1) < rewrittenShare ? key : NONE;
  }

  private int hottest(double second) {
    double periods = second / periodSeconds;
    long period = (long) periods;
    boolean begun = periods - period >= draws.between("start", period, 0, 0.5);
    return Math.floorMod(begun ? period : period - 1, KEYS);
  }
}
