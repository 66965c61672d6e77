package dev.rangefence.linked;

import static java.util.Objects.checkIndex;
import static java.util.Objects.requireNonNull;

import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Version;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one {@link LinkedCache#read}, in the order of its keys. They are lent: use them on
 * the calling thread, until your function returns. Any later use throws.
 */
public final class Values {
  private final Findings local;
  private final int size;
  private final @Nullable Versioned[] fetched;
  private final Arena loan = Arena.ofConfined();

  /** Each key is a hit, or else has been fetched. */
  Values(Findings local, @Nullable Versioned[] fetched) {
    this.local = local;
    this.size = local.size();
    this.fetched = fetched;
  }

  /** The number of keys that were read. */
  public int size() {
    return size;
  }

  /**
   * Whether the key has a value. An empty value is a value. The key of a fronted table has one only
   * if it has rows.
   */
  public boolean found(int index) {
    return !version(index).isAbsent();
  }

  /** The value's version, which equals {@link Version#ABSENT} if the key has none. */
  public Version version(int index) {
    return isLocal(index) ? local.version(index) : requireNonNull(fetched[index]).version();
  }

  /**
   * The value where it lies in the cache, read-only. Its scope ends with the loan.
   *
   * @throws NoSuchElementException if the key has no value
   */
  public MemorySegment value(int index) {
    if (!isLocal(index)) {
      return MemorySegment.ofBuffer(requireNonNull(fetched[index]).value().asBuffer());
    } else if (local.version(index).isAbsent()) {
      throw new NoSuchElementException("the key has no value");
    }
    return local.value(index).reinterpret(loan, null);
  }

  /** A copy of the answer, which may be kept. */
  public Versioned copy(int index) {
    return isLocal(index) ? local.copy(index) : requireNonNull(fetched[index]);
  }

  /** The bytes of all the values. */
  long bytes() {
    long bytes = 0;
    for (int index = 0; index < size; index++) {
      bytes +=
          isLocal(index) ? local.value(index).byteSize() : requireNonNull(fetched[index]).length();
    }
    return bytes;
  }

  /** Copies nothing if the values have more than {@code maxBytes}. */
  List<Versioned> copyAll(long maxBytes) {
    if (bytes() > maxBytes) {
      throw new ReadException(
          Reason.TOO_LARGE, "the values of one read have more than " + maxBytes + " bytes");
    }
    Versioned[] all = new Versioned[size];
    Arrays.setAll(all, this::copy);
    return List.of(all);
  }

  /** Returns how many keys have a value. */
  int showTo(ValueReader reader) {
    int found = 0;
    for (int index = 0; index < size; index++) {
      Version version = version(index);
      if (version.isAbsent()) {
        reader.missing(index);
      } else if (isLocal(index)) {
        found++;
        reader.found(index, version, value(index).asByteBuffer());
      } else {
        found++;
        reader.foundToKeep(index, version, requireNonNull(fetched[index]).value());
      }
    }
    return found;
  }

  void endLoan() {
    loan.close();
  }

  private boolean isLocal(int index) {
    if (!loan.scope().isAlive() || !local.onOwnThread()) {
      throw new IllegalStateException("values may be used only inside the function that got them");
    }
    return local.isHit(checkIndex(index, size));
  }
}
