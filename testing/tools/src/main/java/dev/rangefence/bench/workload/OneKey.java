package dev.rangefence.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Nearly all queries read one key. It is left alone for its first second, and rewritten from then
 * on, until the next key takes its place. So the figures include the onset of both.
 */
final class OneKey implements Surge {
  private static final int KEYS = 512;
  private static final double QUIET_SECONDS = 1;

  private final Workload.Rush rush;
  private final int bytes;

  OneKey(Workload.Rush rush, int bytes) {
    this.rush = rush;
    this.bytes = bytes;
  }

  @Override
  public int keys() {
    return KEYS;
  }

  @Override
  public int bytes(int key) {
    return bytes;
  }

  @Override
  public int[] keysRead(double second, RandomGenerator random) {
    return random.nextDouble() < rush.queryShare() ? new int[] {hottest(second)} : new int[0];
  }

  @Override
  public double writesPerSecond(double otherWritesPerSecond) {
    return rush.writesPerSecond();
  }

  @Override
  public int keyWritten(double second, RandomGenerator random) {
    return second % rush.seconds() < QUIET_SECONDS ? NONE : hottest(second);
  }

  private int hottest(double second) {
    return (int) (second / rush.seconds()) % KEYS;
  }
}
