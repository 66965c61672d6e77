package dev.rangefence.client;

import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key's copy. A bucket has eight places, and one word with a byte of each occupant's hash,
 * so a key that is not held costs one cache line. That matters because the values that stream
 * through the processor's cache keep pushing the index out of it.
 *
 * <p>The loop writes, and any thread reads, with no synchronisation. A reader may then miss a copy,
 * which is always safe, or find one that has been removed, which has lost its lease by then. It
 * never finds the wrong key's, because it compares the key, and a copy's key and value are final.
 */
final class CopyIndex {
  private static final int PLACES = 8;

  /** At this mean, one bucket in eighty is full. */
  private static final int MAX_MEAN_OCCUPANTS = 3;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private record Table(long[] tags, @Nullable Copy[] copies) {
    Table(int buckets) {
      this(new long[buckets], new Copy[buckets * PLACES]);
    }

    int bucketOf(int hash) {
      return hash & (tags.length - 1);
    }

    /** Marks the places of its bucket that may hold a key with this hash. */
    long matches(int hash) {
      return zeroBytes(tags[bucketOf(hash)] ^ (tagOf(hash) * LOW_BITS));
    }

    @Nullable Copy first(int hash, long matches) {
      return copies[bucketOf(hash) * PLACES + (Long.numberOfTrailingZeros(matches) >>> 3 & 7)];
    }

    /** Sets the first place of the bucket that holds {@code old}, which may be nothing. */
    void replace(int hash, @Nullable Copy old, @Nullable Copy next) {
      int bucket = bucketOf(hash);
      int place = 0;
      while (!Objects.equals(copies[bucket * PLACES + place], old)) {
        place++;
      }
      copies[bucket * PLACES + place] = next;
      long tag = next == null ? 0 : tagOf(hash);
      tags[bucket] = (tags[bucket] & ~(0xffL << (8 * place))) | (tag << (8 * place));
    }
  }

  private volatile Table table = new Table(16);
  private int size;

  /** Never 0, which marks a free place. */
  private static long tagOf(int hash) {
    return Math.max(1, hash >>> 24);
  }

  /** Marks each byte of {@code word} that is 0, and now and then one above such a byte. */
  private static long zeroBytes(long word) {
    return (word - LOW_BITS) & ~word & HIGH_BITS;
  }

  @Nullable Copy find(Key key) {
    Table now = table;
    int hash = key.hashCode();
    for (long matches = now.matches(hash); matches != 0; matches &= matches - 1) {
      Copy copy = now.first(hash, matches);
      if (copy != null && copy.isOf(key)) {
        return copy;
      }
    }
    return null;
  }

  /** Takes the lease off every copy with this hash, and returns how many had one. */
  int endLeases(int hash) {
    Table now = table;
    int ended = 0;
    for (long matches = now.matches(hash); matches != 0; matches &= matches - 1) {
      Copy copy = now.first(hash, matches);
      if (copy != null && copy.hash == hash && copy.term != null) {
        copy.term = null;
        ended++;
      }
    }
    return ended;
  }

  /** The first step of a lookup that is staged: loads both lines of the key's bucket. */
  long touch(int hash) {
    Table now = table;
    int bucket = now.bucketOf(hash);
    return now.tags[bucket] + (now.copies[bucket * PLACES] == null ? 0 : 1);
  }

  /** The second step: the copy that is nearly always the key's if it has one. It is not loaded. */
  @Nullable Copy likely(int hash) {
    Table now = table;
    long matches = now.matches(hash);
    return matches == 0 ? null : now.first(hash, matches);
  }

  /** The copies of which one must go before a key with this hash can come in: usually none. */
  List<Copy> rivals(int hash) {
    Table now = table;
    int bucket = now.bucketOf(hash);
    return zeroBytes(now.tags[bucket]) != 0
        ? List.of()
        : Arrays.stream(now.copies, bucket * PLACES, (bucket + 1) * PLACES)
            .map(Objects::requireNonNull)
            .toList();
  }

  /** Takes a copy that has no {@link #rivals}, of a key that has no other. */
  void add(Copy copy) {
    Table now = table;
    now.replace(copy.hash, null, copy);
    if (++size > MAX_MEAN_OCCUPANTS * now.tags.length) {
      Table doubled = new Table(2 * now.tags.length);
      for (Copy moved : now.copies) {
        if (moved != null) {
          doubled.replace(moved.hash, null, moved);
        }
      }
      table = doubled;
    }
  }

  void remove(Copy copy) {
    table.replace(copy.hash, copy, null);
    size--;
  }
}
