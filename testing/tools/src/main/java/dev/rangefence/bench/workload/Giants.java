package dev.rangefence.bench.workload;

import java.util.random.RandomGenerator;

/**
 * A few values of several MB, which are read and rewritten now and then. Far fewer than one query
 * in a hundred has one, so the p99 shows what they do to the others.
 */
final class Giants implements Surge {
  private static final int KEYS = 32;
  private static final double QUERY_SHARE = 0.002;
  private static final double WRITES_PER_SECOND = 1;

  private final Draws draws;

  Giants(Draws draws) {
    this.draws = draws;
  }

  @Override
  public int keys() {
    return KEYS;
  }

  @Override
  public int bytes(int key) {
    return (int) draws.inRatio("size", key, 1_000_000, 8_000_000);
  }

  @Override
  public int[] keysRead(double second, RandomGenerator random) {
    return random.nextDouble() < QUERY_SHARE ? new int[] {random.nextInt(KEYS)} : new int[0];
  }

  @Override
  public double writesPerSecond(double otherWritesPerSecond) {
    return WRITES_PER_SECOND;
  }

  @Override
  public int keyWritten(double second, RandomGenerator random) {
    return random.nextInt(KEYS);
  }
}
