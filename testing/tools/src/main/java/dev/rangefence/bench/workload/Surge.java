package dev.rangefence.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Traffic on a few keys that all clients share, on top of a workload's own. What it does at each
 * second of a run follows from the seed, so every process and every system meets the same surges.
 * Its keys are numbered from 0.
 */
interface Surge {
  int NONE = -1;

  int keys();

  int bytes(int key);

  /** The keys that a query reads at this time, in place of as many of its own. */
  int[] keysRead(double second, RandomGenerator random);

  /** How often all clients together ask {@link #keyWritten}, given their other writes a second. */
  double writesPerSecond(double otherWritesPerSecond);

  /** The key to write at this time, or {@link #NONE}. */
  int keyWritten(double second, RandomGenerator random);
}
