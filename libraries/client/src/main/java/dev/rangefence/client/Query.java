package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.protocol.LentBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read of some keys. Leased copies answer what they can first, before it is handed in. */
abstract class Query<T> extends Operation<T> {
  private final Reads reads;

  /** The keys that have no answer yet. */
  private final @Nullable Key[] open;

  private int missing;

  private Query(Reads reads, Key[] keys, long deadlineNanos) {
    super(deadlineNanos, (long) keys.length * BASE_WEIGHT_BYTES);
    this.reads = reads;
    this.open = keys;
    this.missing = keys.length;
  }

  @Override
  final void start() {
    if (missing == 0) {
      finish(result());
    }
    for (int index = 0; index < open.length; index++) {
      reads.route(this, index, 0, false);
    }
  }

  /** The key at {@code index}, or null if its answer is no longer needed. */
  final @Nullable Key needed(int index) {
    return done() ? null : open[index];
  }

  /** Takes an answer that is {@link #needed}. The value may be lent, and is empty for no value. */
  final void answer(int index, Version version, Payload value) {
    open[index] = null;
    take(index, version, value);
    if (--missing == 0) {
      finish(result());
    }
  }

  abstract void take(int index, Version version, Payload value);

  abstract T result();

  static Bytes keep(Payload value) {
    return value instanceof LentBytes lent ? lent.copy() : (Bytes) value;
  }

  /** Gathers values that the caller may keep. */
  static final class Keeping extends Query<List<Versioned>> {
    private final Versioned[] answers;

    Keeping(Reads reads, Key[] keys, long deadlineNanos) {
      super(reads, keys, deadlineNanos);
      this.answers = new Versioned[keys.length];
    }

    @Override
    void take(int index, Version version, Payload value) {
      answers[index] = version.isAbsent() ? Versioned.ABSENT : new Versioned(keep(value), version);
      gather(value.length());
    }

    @Override
    List<Versioned> result() {
      return Arrays.asList(answers);
    }
  }

  /** Shows each value to a reader where it lies. */
  static final class Lending extends Query<Integer> {
    private final ValueReader reader;
    private int found;

    Lending(Reads reads, Key[] keys, ValueReader reader, long deadlineNanos) {
      super(reads, keys, deadlineNanos);
      this.reader = reader;
    }

    @Override
    void take(int index, Version version, Payload value) {
      try {
        if (version.isAbsent()) {
          reader.missing(index);
        } else {
          found++;
          reader.found(index, version, view(value));
        }
      } catch (RuntimeException | Error thrown) {
        // As with any callback of a future. It must not break the link that others share.
        future.completeExceptionally(thrown);
      }
    }

    private static ByteBuffer view(Payload value) {
      return value instanceof LentBytes lent
          ? lent.view()
          : ByteBuffer.wrap(((Bytes) value).unsafeArray());
    }

    @Override
    Integer result() {
      return found;
    }
  }
}
