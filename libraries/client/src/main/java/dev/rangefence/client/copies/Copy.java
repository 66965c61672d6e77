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
 * <p>A small value is only lent: it lies in the table's own memory, which the loop reuses. A large
 * one is only named, unless it was found leased.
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

  /** Null if the value is small. */
  @Nullable StoredValue stored;

  /** Of its lease. Set only by a lookup that counts no read. */
  @Nullable LeaseTerm term;

  void hold(Bytes value) {
    own = value;
  }

  void borrow(byte[] from, int at, int bytes) {
    own = null;
    stored = null;
    lender = from;
    offset = at;
    length = bytes;
  }

  /** The bytes of a value that was found leased. */
  public int length() {
    return own == null ? length : own.length();
  }

  /** The value, for a request that offers its version. See {@link CopyTable#confirmed}. */
  public Payload offer() {
    return stored != null ? stored : keep();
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
