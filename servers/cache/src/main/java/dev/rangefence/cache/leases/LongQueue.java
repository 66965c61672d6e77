package dev.rangefence.cache.leases;

import java.util.Arrays;

/** Numbers in the order of their arrival, with no object for each. */
final class LongQueue {
  private long[] numbers = {};
  private int head;
  private int tail;

  int size() {
    return tail - head;
  }

  void add(long number) {
    if (tail == numbers.length) {
      repack();
    }
    numbers[tail++] = number;
  }

  /** Takes out the first {@code count}. */
  long[] take(int count) {
    long[] taken = Arrays.copyOfRange(numbers, head, head + count);
    head += count;
    if (head > numbers.length / 2) {
      repack();
    }
    return taken;
  }

  private void repack() {
    int size = size();
    numbers = Arrays.copyOfRange(numbers, head, head + size + size / 2 + 4);
    head = 0;
    tail = size;
  }
}
