package dev.rangefence.client.copies;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.protocol.LentBytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One table's values in the process's {@link Slabs}. The loop writes, and any thread reads. */
public final class StoredValues {
  private final SlabPool pool;
  private final RecentValues recent;

  /** Null until there is a value. It changes only while the table has none. */
  private volatile @Nullable Slabs slabs;

  private long lastSerial;

  /** Takes the most that the table will hold. */
  public StoredValues(SlabPool pool, long tableBytes) {
    this.pool = pool;
    this.recent = new RecentValues(tableBytes);
  }

  RecentValues recent() {
    return recent;
  }

  long nextSerial() {
    return ++lastSerial;
  }

  /** As {@link Slabs#store}. */
  int store(Payload value) {
    Slabs into = slabs;
    if (into == null) {
      into = pool.join();
      slabs = into;
    }
    return into.store(
        value instanceof LentBytes lent
            ? lent.storedView()
            : ByteBuffer.wrap(Compression.stored((Bytes) value)));
  }

  /** As {@link Slabs#read}, with null for a value that is gone. */
  byte @Nullable [] copyOut(StoredValue value) {
    byte[] bytes = new byte[value.length()];
    Slabs from = slabs;
    return from != null && from.read(value.address(), bytes) ? bytes : null;
  }

  /** Takes the address of a copy that has left its shard, which may be {@link Slabs#NONE}. */
  void release(int address) {
    Slabs from = slabs;
    if (from != null && address != Slabs.NONE) {
      from.release(address);
    }
  }

  boolean areLost() {
    Slabs now = slabs;
    return now != null && now.areLost();
  }

  /** Stops using the slabs until the next value. The table must be empty. */
  void leave() {
    if (slabs != null) {
      slabs = null;
      pool.leave();
    }
  }
}
