package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.codec.ValueCodec;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Payload;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Answers to some keys of one read, as rows of numbers. A received batch leaves its values in the
 * frame, and lends them.
 *
 * <p>Each answer was storage's latest at some moment after the request arrived. Its <em>age</em> is
 * a lower bound, on any clock, on the time since it became so (S1). If it is <em>leased</em>, the
 * client may give the same answer without asking, until the key is recalled or the link's leases
 * lapse.
 *
 * <p>On the wire it is a count, and for each answer 16 bits (kind, lease and index) and then either
 * a refusal with its cause (and for {@link Refusal#LARGE} the length), or the age in microseconds.
 * A value follows as version, {@link Compression#header} and bytes. Those three have fixed widths
 * and don't depend on who asks, so that a server can store them ready to send.
 */
public final class AnswerBatch {
  public static final Codec<AnswerBatch> CODEC =
      Codec.of(AnswerBatch::writeTo, AnswerBatch::readFrom);

  /** The order is part of the wire format. */
  public enum Kind {
    FOUND,
    /** The version that the client said it held is the latest. */
    UNCHANGED,
    ABSENT,
    DECLINED
  }

  /** Values that a server keeps in their form on the wire: version, length and bytes. */
  public interface ReadyValues {
    void writeTo(long handle, ByteBuf out);
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Refusal[] REFUSALS = Refusal.values();
  private static final Codec<Refusal> REFUSAL = Codec.of(Refusal.class);
  private static final Codec<String> CAUSE = Codec.of(String.class);
  private static final Payload[] NO_VALUES = {};

  private static final int KIND_SHIFT = 14;
  private static final int LEASED = 1 << 13;
  private static final int INDEX = LEASED - 1;

  // A row: the head above the age or the refusal; the version; the value's offset above its header,
  // or its handle among the ready values.
  private static final int HEAD = 0;
  private static final int VERSION = 1;
  private static final int PLACE = 2;
  private static final int ROW = 3;

  private final @Nullable ByteBuf frame;
  private final @Nullable ReadyValues ready;
  private long[] rows;
  private Payload[] attached = NO_VALUES;
  private int size;
  private boolean loansEnded;

  /** Grows past {@code expectedSize} as needed. */
  public AnswerBatch(int expectedSize) {
    this(expectedSize, null, null);
  }

  /** A batch to send, whose values may come from {@code ready}. */
  public AnswerBatch(ReadyValues ready) {
    this(0, null, ready);
  }

  private AnswerBatch(int expectedSize, @Nullable ByteBuf frame, @Nullable ReadyValues ready) {
    this.rows = new long[expectedSize * ROW];
    this.frame = frame;
    this.ready = ready;
  }

  /** Empties a batch that has been sent, to fill it again. */
  public AnswerBatch clear() {
    size = 0;
    attached = NO_VALUES;
    return this;
  }

  public AnswerBatch foundReady(
      int index, boolean leased, long ageNanos, long version, long handle) {
    return add(head(Kind.FOUND, leased, index), micros(ageNanos), version, handle);
  }

  public AnswerBatch found(int index, boolean leased, long ageNanos, long version, Payload value) {
    return add(head(Kind.FOUND, leased, index), micros(ageNanos), version, 0).attach(value);
  }

  /** Gives the last row a value to send, or a cause. */
  private AnswerBatch attach(Payload bytes) {
    return attach(size - 1, bytes);
  }

  private AnswerBatch attach(int row, Payload bytes) {
    if (attached.length < size) {
      attached = Arrays.copyOf(attached, rows.length / ROW);
    }
    attached[row] = bytes;
    return this;
  }

  public AnswerBatch unchanged(int index, boolean leased, long ageNanos) {
    return add(head(Kind.UNCHANGED, leased, index), micros(ageNanos), 0, 0);
  }

  public AnswerBatch absent(int index, boolean leased, long ageNanos) {
    return absent(index, leased, ageNanos, 0);
  }

  /** Takes the absence's encoded version (C12). */
  public AnswerBatch absent(int index, boolean leased, long ageNanos, long encoded) {
    return add(head(Kind.ABSENT, leased, index), micros(ageNanos), encoded, 0);
  }

  public AnswerBatch declined(int index, Refusal why) {
    return declined(index, why, "");
  }

  /**
   * @param cause in storage's own words, or empty
   */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the form on the wire.
  public AnswerBatch declined(int index, Refusal why, String cause) {
    return add(head(Kind.DECLINED, false, index), why.ordinal(), 0, 0).attach(Bytes.utf8(cause));
  }

  /** Declines a value as {@link Refusal#LARGE}. */
  public AnswerBatch large(int index, int length) {
    return declined(index, Refusal.LARGE).withLength(length);
  }

  private AnswerBatch withLength(int length) {
    rows[(size - 1) * ROW + PLACE] = length;
    return this;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the form on the wire.
  private static int head(Kind kind, boolean leased, int index) {
    return (kind.ordinal() << KIND_SHIFT) | (leased ? LEASED : 0) | (index & INDEX);
  }

  /** Rounds down, and stops at about half an hour. */
  private static int micros(long ageNanos) {
    return (int) Math.max(0, Math.min(Integer.MAX_VALUE, ageNanos / 1000));
  }

  private AnswerBatch add(int head, int detail, long version, long place) {
    int at = size++ * ROW;
    if (at == rows.length) {
      rows = Arrays.copyOf(rows, 2 * at + ROW);
    }
    rows[at + HEAD] = pair(head, detail);
    rows[at + VERSION] = version;
    rows[at + PLACE] = place;
    return this;
  }

  private static long pair(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  private int high(int row, int column) {
    return (int) (rows[row * ROW + column] >>> Integer.SIZE);
  }

  private int low(int row, int column) {
    return (int) rows[row * ROW + column];
  }

  public int size() {
    return size;
  }

  public Kind kind(int row) {
    return KINDS[high(row, HEAD) >>> KIND_SHIFT];
  }

  /** The key's index in the request. */
  public int index(int row) {
    return high(row, HEAD) & INDEX;
  }

  public boolean leased(int row) {
    return (high(row, HEAD) & LEASED) != 0;
  }

  /** For any kind but {@link Kind#DECLINED}. */
  public long ageNanos(int row) {
    return Integer.toUnsignedLong(low(row, HEAD)) * 1000;
  }

  /** For {@link Kind#DECLINED}. */
  public Refusal refusal(int row) {
    return REFUSALS[low(row, HEAD)];
  }

  /** The length of a value that was declined as {@link Refusal#LARGE}, and otherwise 0. */
  public int largeLength(int row) {
    return kind(row) == Kind.DECLINED ? low(row, PLACE) : 0;
  }

  /** For {@link Kind#DECLINED}. */
  public String cause(int row) {
    return ((Bytes) attached[row]).toUtf8();
  }

  /** 0 unless the kind is {@link Kind#FOUND}. */
  public long version(int row) {
    return Math.max(0, encodedVersion(row));
  }

  /** The same, but negative for an absence that has a bound (C12). */
  public long encodedVersion(int row) {
    return rows[row * ROW + VERSION];
  }

  /**
   * Empty unless the kind is {@link Kind#FOUND}. A received value is {@link LentBytes}, until it is
   * kept.
   */
  public Payload value(int row) {
    if (kind(row) != Kind.FOUND) {
      return Bytes.EMPTY;
    }
    return frame == null || hasAttached(row)
        ? attached[row]
        : new LentBytes(this, frame, high(row, PLACE), low(row, PLACE));
  }

  /** Copies a received batch's values to the heap, so that {@link #value} lends none. */
  public void keepValues() {
    for (int row = 0; row < size; row++) {
      if (value(row) instanceof LentBytes lent) {
        attach(row, lent.copy());
      }
    }
  }

  /** Says that the frame's memory is about to hold other bytes. It allocates nothing. */
  public void endLoans() {
    loansEnded = true;
  }

  ByteBuf lentFrame() {
    if (loansEnded || frame == null) {
      throw new IllegalStateException("a value was used after its frame");
    }
    return frame;
  }

  private void writeTo(ByteBuf out) {
    Lengths.write(size, out);
    for (int row = 0; row < size; row++) {
      out.writeShort(high(row, HEAD));
      Kind kind = kind(row);
      if (kind == Kind.DECLINED) {
        REFUSAL.write(refusal(row), out);
        CAUSE.write(cause(row), out);
        if (refusal(row) == Refusal.LARGE) {
          out.writeInt(largeLength(row));
        }
      } else {
        out.writeInt(low(row, HEAD));
      }
      if (kind == Kind.FOUND && ready != null && !hasAttached(row)) {
        ready.writeTo(rows[row * ROW + PLACE], out);
      } else if (kind == Kind.FOUND) {
        ValueCodec.write(value(row), out.writeLong(version(row)), ByteBuf::writeInt);
      }
    }
  }

  private boolean hasAttached(int row) {
    return row < attached.length && attached[row] != null;
  }

  void writeAbsences(ByteBuf out) {
    int count = countAbsences();
    if (count > 0) {
      AbsenceColumn.begin(count, out);
      for (int row = 0; row < size; row++) {
        if (kind(row) == Kind.ABSENT) {
          out.writeLong(encodedVersion(row));
        }
      }
    }
  }

  void readAbsences(ByteBuf in) {
    if (AbsenceColumn.isNext(in)) {
      AbsenceColumn.enter(countAbsences(), in);
      for (int row = 0; row < size; row++) {
        if (kind(row) == Kind.ABSENT) {
          rows[row * ROW + VERSION] = AbsenceColumn.read(in);
        }
      }
    }
  }

  private int countAbsences() {
    int count = 0;
    for (int row = 0; row < size; row++) {
      count += kind(row) == Kind.ABSENT ? 1 : 0;
    }
    return count;
  }

  private static AnswerBatch readFrom(ByteBuf in) {
    int count = Lengths.read(in, Limits.MAX_KEYS_PER_READ, Short.BYTES);
    AnswerBatch answers = new AnswerBatch(count, in, null);
    for (int row = 0; row < count; row++) {
      int head = in.readUnsignedShort();
      switch (KINDS[head >>> KIND_SHIFT]) {
        case FOUND -> answers.readFound(head, in);
        case UNCHANGED, ABSENT -> answers.add(head, in.readInt(), 0, 0);
        case DECLINED -> answers.readDeclined(head & INDEX, in);
      }
    }
    return answers;
  }

  private void readDeclined(int index, ByteBuf in) {
    Refusal why = REFUSAL.read(in);
    declined(index, why, CAUSE.read(in));
    int length = why == Refusal.LARGE ? in.readInt() : 0;
    if (length < 0 || length > Limits.MAX_VALUE_BYTES) {
      throw new MalformedException("a large value of " + length + " bytes");
    }
    withLength(length);
  }

  private void readFound(int head, ByteBuf in) {
    int ageMicros = in.readInt();
    long version = in.readLong();
    int header = in.readInt();
    int length = Compression.writtenLength(header, in, in.readerIndex());
    if (version <= 0 || length < 0 || length > Limits.MAX_VALUE_BYTES) {
      throw new MalformedException("a value of " + length + " bytes with the version " + version);
    }
    add(head, ageMicros, version, pair(in.readerIndex(), header));
    in.skipBytes(Compression.storedLength(header));
  }
}
