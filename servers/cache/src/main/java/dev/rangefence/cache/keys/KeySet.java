package dev.rangefence.cache.keys;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The hashes of all keys that may have a value, in one part of one slice, in one tenure. One thread
 * adds to it, and any thread asks. Nothing is ever taken out, and a table that is replaced stays as
 * it was, so an answer was true at some moment during the call.
 */
final class KeySet {
  private static final int MIN_SLOTS = 8;
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);

  // Bare numbers, since each further object would be one more miss in the processor's cache.
  private final long first;
  private final long last;
  private final long tenureId;

  private final Tenure tenure;
  private volatile int[] hashes = new int[MIN_SLOTS];
  private volatile boolean complete;
  private int size;

  KeySet(Interval part, Tenure tenure) {
    this.first = part.first();
    this.last = part.last();
    this.tenureId = tenure.id();
    this.tenure = tenure;
  }

  Interval part() {
    return new Interval(first, last);
  }

  Tenure tenure() {
    return tenure;
  }

  boolean covers(KeySet other) {
    return tenureId == other.tenureId && part().contains(other.part());
  }

  /** Whether {@code key} certainly has no value, given that {@code current} is its tenure. */
  boolean rulesOut(Key key, Tenure current) {
    if (!complete || current.id() != tenureId || !part().contains(key.position())) {
      return false;
    }
    int[] table = hashes;
    int hash = hashOf(key.hashCode());
    int mask = table.length - 1;
    for (int at = hash & mask; ; at = (at + 1) & mask) {
      int found = (int) SLOT.getVolatile(table, at);
      if (found == 0 || found == hash) {
        return found == 0;
      }
    }
  }

  /** Loads the slot at which the search for {@code key} would start. */
  int touch(Key key) {
    int[] table = hashes;
    return table[hashOf(key.hashCode()) & (table.length - 1)];
  }

  void add(Key key) {
    add(key.hashCode());
  }

  /** Takes a key's {@link Key#hashCode}. */
  void add(int keyHash) {
    int[] table = hashes;
    if (insert(table, hashOf(keyHash)) && ++size * 4L > table.length * 3L) {
      int[] larger = new int[table.length * 2];
      for (int hash : table) {
        if (hash != 0) {
          insert(larger, hash);
        }
      }
      hashes = larger;
    }
  }

  /** A copy of the table, for {@link #inherit}. Any thread. */
  int[] export() {
    int[] table = hashes;
    VarHandle.acquireFence();
    return table.clone();
  }

  /** Whether another server's {@link #export} is one in which every search ends. */
  static boolean isTable(int[] table) {
    return table.length >= MIN_SLOTS
        && Integer.bitCount(table.length) == 1
        && sizeOf(table) * 4L <= table.length * 3L;
  }

  /** Takes over {@code table}, which it will change, and adds its own keys to it. */
  void inherit(int[] table) {
    int[] own = hashes;
    hashes = table;
    size = sizeOf(table);
    for (int hash : own) {
      if (hash != 0) {
        add(hash);
      }
    }
  }

  private static int sizeOf(int[] table) {
    int count = 0;
    for (int hash : table) {
      count += hash == 0 ? 0 : 1;
    }
    return count;
  }

  /** The scan of storage has ended, or the last owner's set has been inherited. */
  void complete() {
    complete = true;
  }

  boolean isComplete() {
    return complete;
  }

  /** The heap that it takes beyond that of an empty set. */
  long bytes() {
    return (long) Integer.BYTES * (hashes.length - MIN_SLOTS);
  }

  private static boolean insert(int[] table, int hash) {
    int mask = table.length - 1;
    int at = hash & mask;
    while (table[at] != 0 && table[at] != hash) {
      at = (at + 1) & mask;
    }
    return (int) SLOT.getAndSet(table, at, hash) == 0;
  }

  /** Never 0, which is an empty slot. */
  private static int hashOf(int keyHash) {
    return keyHash | Integer.MIN_VALUE;
  }
}
