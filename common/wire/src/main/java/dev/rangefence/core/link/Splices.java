package dev.rangefence.core.link;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The long values of one frame, which its codec leaves out, and which the socket takes from where
 * they lie. A link {@linkplain #open opens} this only while it encodes a frame that will leave
 * before {@link Link#send(long, Object, Splices)} returns. One thread may use it again and again.
 */
public final class Splices {
  /** Anything shorter is copied in less time than the kernel takes for one more piece. */
  public static final int MIN_BYTES = 8 << 10;

  private int[] places = new int[1];
  private ByteBuffer[] values = new ByteBuffer[1];
  private int count;
  private int bytes;
  private boolean open;

  /** Whether the codec may {@link #add} so many bytes now. Otherwise it must copy them. */
  public boolean takes(int length) {
    return open && length >= MIN_BYTES;
  }

  /** In place of appending {@code value}, which is direct, to {@code out}. */
  public void add(ByteBuffer value, ByteBuf out) {
    if (count == values.length) {
      places = Arrays.copyOf(places, 2 * count);
      values = Arrays.copyOf(values, 2 * count);
    }
    places[count] = out.writerIndex();
    values[count++] = value;
    bytes += value.remaining();
  }

  public void open() {
    open = true;
  }

  /** Forgets the values, whose memory may then change. */
  public void close() {
    Arrays.fill(values, 0, count, null);
    count = 0;
    bytes = 0;
    open = false;
  }

  /** How much the codec has left out. */
  public int bytes() {
    return bytes;
  }

  /** What {@code out} would hold if the values had been copied into it, as pieces in order. */
  public ByteBuffer[] splicedInto(ByteBuf out) {
    ByteBuffer[] pieces = new ByteBuffer[2 * count + 1];
    int from = out.readerIndex();
    for (int i = 0; i < count; i++) {
      pieces[2 * i] = out.nioBuffer(from, places[i] - from);
      pieces[2 * i + 1] = values[i];
      from = places[i];
    }
    pieces[2 * count] = out.nioBuffer(from, out.writerIndex() - from);
    return pieces;
  }
}
