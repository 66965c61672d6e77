package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.rangefence.client.LentValue;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** A reply, and its form in RESP2 and RESP3. Netty's encoder knows only RESP2. */
sealed interface Resp {
  /** Room for a type, the longest number and two line ends. */
  int FRAMING_BYTES = 25;

  /** A value of this size on the heap goes to the socket piece by piece, as that takes it. */
  int STREAMED_BYTES = 256 << 10;

  short CRLF = ('\r' << 8) | '\n';

  record Status(String text) implements Resp {
    static final Resp OK = new Status("OK");
  }

  /** An error. Its text may quote a client's words, so all but printable ASCII is replaced. */
  record Problem(String text) implements Resp {
    public Problem {
      text = text.replaceAll("[^ -~]", "?");
    }

    /** The first word, by which programs tell errors apart. */
    String code() {
      return text.substring(0, text.indexOf(' '));
    }
  }

  record Count(long value) implements Resp {}

  record Bulk(Bytes bytes) implements Resp {}

  /** Bytes that are ready for the socket. Writing the reply hands the buffer on. */
  record Encoded(ByteBuf bytes) implements Resp {
    static Encoded bulk(LentValue value, ByteBufAllocator buffers) {
      ByteBuf out = buffers.ioBuffer(value.length() + FRAMING_BYTES);
      line(out, '$', value.length());
      value.copyTo(out.nioBuffer(out.writerIndex(), value.length()));
      return new Encoded(out.writerIndex(out.writerIndex() + value.length()).writeShort(CRLF));
    }
  }

  /** A reply for which the connection's account already holds this much, and these values. */
  record Charged(Resp reply, long heldBytes, Collection<MemoryPool.SharedValue> shared)
      implements Resp {}

  record Null() implements Resp {}

  /** What a transaction answers if a watch has stopped it. */
  record NullArray() implements Resp {}

  record Array(List<Resp> items) implements Resp {}

  /** A map, as its keys and values in turn. */
  record Pairs(List<Resp> items) implements Resp {}

  static Resp text(String text) {
    return new Bulk(Bytes.utf8(text));
  }

  /** Frees what it holds, in place of {@link #writeTo}. */
  default void discard(MemoryPool.Account memory) {
    switch (this) {
      case Encoded(ByteBuf bytes) -> bytes.release();
      case Array(List<Resp> items) -> items.forEach(item -> item.discard(memory));
      case Charged charged -> {
        charged.reply.discard(memory);
        charged.shared.forEach(MemoryPool.SharedValue::leave);
        memory.release(charged.heldBytes);
      }
      default -> {}
    }
  }

  /** An upper bound on its bytes. */
  default long maxBytes() {
    return maxBytes(true);
  }

  /** The same, with or without the parts that {@link #writeTo} does not copy. */
  default long maxBytes(boolean whole) {
    return FRAMING_BYTES
        + switch (this) {
          case Encoded(ByteBuf bytes) -> whole ? bytes.readableBytes() : 0;
          case Bulk(Bytes bytes) -> whole || bytes.length() < STREAMED_BYTES ? bytes.length() : 0;
          case Array(List<Resp> items) -> maxBytes(items, whole);
          case Charged charged -> charged.reply.maxBytes(whole);
          case Status(String text) -> text.length();
          case Problem(String text) -> text.length();
          case Pairs(List<Resp> items) -> maxBytes(items, whole);
          case Count _, Null _, NullArray _ -> 0;
        };
  }

  private static long maxBytes(List<Resp> items, boolean whole) {
    long total = 0;
    for (Resp item : items) {
      total += item.maxBytes(whole);
    }
    return total;
  }

  /** Appends to {@code out}, but gives {@code insert} each {@link Encoded} or streamed part. */
  default void writeTo(ByteBuf out, Consumer<ByteBuf> insert, boolean resp3) {
    switch (this) {
      case Encoded(ByteBuf bytes) -> insert.accept(bytes);
      case Bulk(Bytes bytes) -> {
        line(out, '$', bytes.length());
        if (bytes.length() < STREAMED_BYTES) {
          Raw.write(bytes, out);
        } else {
          insert.accept(Unpooled.wrappedBuffer(Raw.array(bytes)));
        }
        out.writeShort(CRLF);
      }
      case Array(List<Resp> items) -> {
        line(out, '*', items.size());
        items.forEach(item -> item.writeTo(out, insert, resp3));
      }
      case Charged charged -> charged.reply.writeTo(out, insert, resp3);
      case Null _ -> line(out, resp3 ? '_' : '$', resp3 ? "" : "-1");
      case Status(String text) -> line(out, '+', text);
      case Problem(String text) -> line(out, '-', text);
      case Count(long value) -> line(out, ':', Long.toString(value));
      case NullArray _ -> line(out, resp3 ? '_' : '*', resp3 ? "" : "-1");
      case Pairs(List<Resp> items) -> {
        line(out, resp3 ? '%' : '*', resp3 ? items.size() / 2 : items.size());
        items.forEach(item -> item.writeTo(out, insert, resp3));
      }
    }
  }

  private static void line(ByteBuf out, char type, int length) {
    int digits = 1;
    for (int rest = length / 10; rest > 0; rest /= 10) {
      digits++;
    }
    int start = out.ensureWritable(digits + 3).writeByte(type).writerIndex();
    for (int at = start + digits - 1, rest = length; at >= start; at--, rest /= 10) {
      out.setByte(at, '0' + rest % 10);
    }
    out.writerIndex(start + digits).writeShort(CRLF);
  }

  private static void line(ByteBuf out, char type, String text) {
    out.writeByte(type).writeCharSequence(text, US_ASCII);
    out.writeShort(CRLF);
  }
}
