package dev.rangefence.core.codec;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.util.function.ObjIntConsumer;

/** A value, as its {@link Compression#header} and what is stored under that. */
public final class ValueCodec {
  private ValueCodec() {}

  public static void write(Payload value, ByteBuf out) {
    write(value, out, (to, header) -> Lengths.write(header, to));
  }

  /** For a format that has its own way to write the header. */
  public static void write(Payload value, ByteBuf out, ObjIntConsumer<ByteBuf> writeHeader) {
    int header = Compression.header(value);
    if (!Compression.isFlagged(header)) {
      writeHeader.accept(out, value.length());
      Raw.write(value, out);
    } else if (value instanceof Payload.OffHeap offHeap) {
      writeHeader.accept(out, header);
      offHeap.writeStoredTo(out);
    } else {
      writeHeader.accept(out, header);
      out.writeBytes(Compression.stored((Bytes) value));
    }
  }

  /** The limit is on the value as it was written. Nothing is expanded. */
  public static Bytes read(ByteBuf in, int limit) {
    int header = Lengths.read(in, Integer.MAX_VALUE, 0);
    int storedLength = Lengths.check(Compression.storedLength(header), in, limit, 1);
    Lengths.check(Compression.writtenLength(header, in, in.readerIndex()), in, limit, 0);
    byte[] stored = new byte[storedLength];
    in.readBytes(stored);
    return Compression.restore(header, stored);
  }
}
