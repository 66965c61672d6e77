package dev.rangefence.bench.workload;

/**
 * One generator's place among those that load a cluster together. All of them read every key, but
 * each key has a single writer, which therefore knows the key's history by its own clock alone.
 *
 * @param index counted from 0
 */
public record Share(int index, int generators) {
  public static final Share ALL = new Share(0, 1);

  public boolean writes(int key) {
    return generators == 1 || key % generators == index;
  }
}
