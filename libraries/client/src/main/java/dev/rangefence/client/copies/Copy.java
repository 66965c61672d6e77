package dev.rangefence.client.copies;

import dev.rangefence.client.LentValue;
import dev.rangefence.client.ValueReader;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What {@link CopyTable} holds for one key: a version and its value, or its absence. The caller
 * brings one along and has it filled, so that finding a hit allocates nothing.
 *
 * <p>A small or {@linkplain ReusableValue reusable} value is only lent: it lies in the table's own
 * memory, which the loop reuses.
 */
public final class Copy {
  /** 0 if the key has no value. */
  public long version;

  /** The same, but negative for a leased absence (C12). */
  public long encodedVersion;

  /**
   * A time by which this was storage's latest: when it arrived. An absence can end and begin again,
   * so it counts from its latest lease.
   */
  public long sinceNanos;

  /** The value's own array, or null while it is lent. */
  private @Nullable Bytes own;

  private byte[] lender = Raw.array(Bytes.EMPTY);
  private int offset;
  private int length;

  private @Nullable ReusableValue reusable;

  void hold(Payload large) {
    if (large instanceof ReusableValue value) {
      borrow(value.array, 0, value.length());
      reusable = value;
    } else {
      own = (Bytes) large;
    }
  }

  void borrow(byte[] from, int at, int bytes) {
    own = null;
    reusable = null;
    lender = from;
    offset = at;
    length = bytes;
  }

  /** Null if the value is lent. */
  public @Nullable Bytes shared() {
    return own;
  }

  /** The value, for a request that offers its version. The reply must {@link #endOffer} it. */
  public Payload offer() {
    if (own != null || reusable == null) {
      return keep();
    }
    reusable.offers++;
    return reusable;
  }

  /** The value is now only lent, until the table next learns something. */
  public static void endOffer(@Nullable Payload offered) {
    if (offered instanceof ReusableValue value) {
      value.offers--;
    }
  }

  /** The value, for keeping. */
  public Bytes keep() {
    if (own == null) {
      own =
          length == 0
              ? Bytes.EMPTY
              : Bytes.wrap(Arrays.copyOfRange(lender, offset, offset + length));
    }
    return own;
  }

  /** Shows the value where it lies. */
  public void showTo(ValueReader reader, int index) {
    if (own == null) {
      LentValue.lend(reader, index, version, ByteBuffer.wrap(lender).slice(offset, length));
    } else {
      reader.foundToKeep(index, new Version(version), own);
    }
  }
}
