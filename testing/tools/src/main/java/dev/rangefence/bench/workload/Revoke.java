package dev.rangefence.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Every query reads some of a few permission objects. They are left alone but for spells of some
 * seconds, in which rewriting them multiplies the workload's writes.
 */
final class Revoke implements Surge {
  private final Draws draws;
  private final int keys;
  private final Spells spells;
  private final double writeFactor;

  Revoke(Draws draws) {
    this.draws = draws;
    keys = (int) draws.inRatio("permissions", 0, 20, 200);
    spells = new Spells(draws, draws.between("cycle", 0, 6, 10), 2, 4);
    writeFactor = draws.between("writes", 0, 3, 6);
  }

  @Override
  public int keys() {
    return keys;
  }

  @Override
  public int bytes(int key) {
    return (int) draws.inRatio("size", key, 200, 8_000);
  }

  @Override
  public int[] keysRead(double second, RandomGenerator random) {
    int[] read = new int[random.nextInt(1, 4)];
    for (int i = 0; i < read.length; i++) {
      read[i] = random.nextInt(keys);
    }
    return read;
  }

  @Override
  public double writesPerSecond(double otherWritesPerSecond) {
    return (writeFactor - 1) * otherWritesPerSecond;
  }

  @Override
  public int keyWritten(double second, RandomGenerator random) {
    return spells.contains(second) ? random.nextInt(keys) : NONE;
  }
}
