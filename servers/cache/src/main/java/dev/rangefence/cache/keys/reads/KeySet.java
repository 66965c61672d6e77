package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.CharterKeys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of all keys that may have a value, in one part of one slice, in one tenure. One thread
 * adds to it, and any thread asks. Nothing is ever taken out, and a table that is replaced stays as
 * it was, so an answer was true at some moment during the call.
 */
public final class KeySet {
  private static final int MIN_SLOTS = 8;
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);

  private final Interval part;
  private final Tenure tenure;
  private volatile int[] hashes = new int[MIN_SLOTS];
  private volatile boolean complete;
  private int size;
  private Runnable onNewTable = () -> {};

  public KeySet(Interval part, Tenure tenure) {
    this.part = part;
    this.tenure = tenure;
    // The controllers may write these at any time, so no set rules them out (I12).
    for (Key key : CharterKeys.ALL) {
      if (part.contains(key.position())) {
        add(key);
      }
    }
  }

  public Interval part() {
    return part;
  }

  public Tenure tenure() {
    return tenure;
  }

  boolean covers(KeySet other) {
    return tenure.id() == other.tenure.id() && part.contains(other.part);
  }

  /** Tells {@code listener} whenever {@link #completeTable} has changed. */
  void watch(Runnable listener) {
    onNewTable = listener;
  }

  /** Null until the set is complete. The caller must not change it. */
  int @Nullable [] completeTable() {
    return complete ? hashes : null;
  }

  /** Whether a key certainly has no value, given the id of its tenure. */
  public boolean rulesOut(long position, int keyHash, long tenureId) {
    return complete && tenure.id() == tenureId && part.contains(position) && lacks(hashes, keyHash);
  }

  static boolean lacks(int[] table, int keyHash) {
    int hash = hashOf(keyHash);
    int mask = table.length - 1;
    for (int at = hash & mask; ; at = (at + 1) & mask) {
      int found = (int) SLOT.getVolatile(table, at);
      if (found == 0 || found == hash) {
        return found == 0;
      }
    }
  }

  /** Loads the slot at which the search for a key would start. */
  static int touch(int[] table, int keyHash) {
    return table[hashOf(keyHash) & (table.length - 1)];
  }

  void add(Key key) {
    add(key.hashCode());
  }

  /** Takes a key's {@link Key#hashCode}. */
  public void add(int keyHash) {
    int[] table = hashes;
    if (!lacks(table, keyHash)) {
      return;
    }
    if (++size * 4L <= table.length * 3L) {
      insert(table, hashOf(keyHash));
      return;
    }
    // The old table is left as it is, since an export may be copying it, and must not be too full.
    int[] larger = new int[table.length * 2];
    for (int hash : table) {
      if (hash != 0) {
        insert(larger, hash);
      }
    }
    insert(larger, hashOf(keyHash));
    hashes = larger;
    onNewTable.run();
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
  public void inherit(int[] table) {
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
  public void complete() {
    complete = true;
    onNewTable.run();
  }

  boolean isComplete() {
    return complete;
  }

  /** The heap that it takes beyond that of an empty set. */
  long bytes() {
    return (long) Integer.BYTES * (hashes.length - MIN_SLOTS);
  }

  private static void insert(int[] table, int hash) {
    int mask = table.length - 1;
    int at = hash & mask;
    while (table[at] != 0 && table[at] != hash) {
      at = (at + 1) & mask;
    }
    SLOT.setVolatile(table, at, hash);
  }

  /** Never 0, which is an empty slot. */
  private static int hashOf(int keyHash) {
    return keyHash | Integer.MIN_VALUE;
  }
}
