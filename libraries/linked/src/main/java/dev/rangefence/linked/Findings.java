package dev.rangefence.linked;

import dev.rangefence.cache.memory.Entry;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * The hits of one query, by the index of their keys, good while the query is pinned. They are bare
 * numbers in an array that the thread's next query uses again, so that a hit makes no garbage. For
 * the same reason {@link #value} must stay small: once inlined, its segment is never allocated.
 */
final class Findings {
  private static final ThreadLocal<Findings> OF_THREAD = ThreadLocal.withInitial(Findings::new);
  private static final MemorySegment ALL_MEMORY =
      MemorySegment.NULL.reinterpret(Long.MAX_VALUE).asReadOnly();

  private static final int ADDRESS = 0;
  private static final int LENGTH = 1;
  private static final int VERSION = 2;
  private static final int STRIDE = 3;

  private final Thread thread = Thread.currentThread();
  private long[] numbers = {};
  private int size;
  private boolean taken;

  private Findings() {}

  /** Room for a query of {@code size} keys, until {@link #giveBack}. */
  static Findings take(int size) {
    Findings own = OF_THREAD.get();
    Findings findings = own.taken ? new Findings() : own; // A reader may itself read.
    if (findings.numbers.length < size * STRIDE) {
      findings.numbers = new long[size * STRIDE];
    }
    findings.taken = true;
    findings.size = size;
    return findings;
  }

  void giveBack() {
    taken = false;
  }

  boolean onOwnThread() {
    return thread.equals(Thread.currentThread());
  }

  int size() {
    return size;
  }

  void clear() {
    Arrays.fill(numbers, 0, size * STRIDE, 0);
  }

  void set(int index, Entry entry, long encodedVersion) {
    numbers[index * STRIDE + ADDRESS] = entry.valueAddress();
    numbers[index * STRIDE + LENGTH] = entry.length();
    numbers[index * STRIDE + VERSION] = encodedVersion;
  }

  boolean isHit(int index) {
    return numbers[index * STRIDE + ADDRESS] != 0;
  }

  Version version(int index) {
    return Version.decode(numbers[index * STRIDE + VERSION]);
  }

  MemorySegment value(int index) {
    return ALL_MEMORY.asSlice(numbers[index * STRIDE + ADDRESS], numbers[index * STRIDE + LENGTH]);
  }

  Versioned copy(int index) {
    return version(index).isAbsent()
        ? new Versioned(Bytes.EMPTY, version(index))
        : new Versioned(Bytes.wrap(value(index).toArray(ValueLayout.JAVA_BYTE)), version(index));
  }
}
