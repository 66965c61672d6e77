package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** A reply, and its form in RESP2 and RESP3. Netty's encoder knows only RESP2. */
sealed interface Resp {
  /** Room for a type, the longest number and two line ends. */
  int FRAMING_BYTES = 25;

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

  record Null() implements Resp {}

  /** What a transaction answers if a watch has stopped it. */
  record NullArray() implements Resp {}

  record Array(List<Resp> items) implements Resp {}

  /** A map, as its keys and values in turn. */
  record Pairs(List<Resp> items) implements Resp {}

  static Resp text(String text) {
    return new Bulk(Bytes.utf8(text));
  }

  /** An upper bound on the bytes that {@link #writeTo} appends. */
  default long maxBytes() {
    return FRAMING_BYTES
        + switch (this) {
          case Status(String text) -> text.length();
          case Problem(String text) -> text.length();
          case Bulk(Bytes bytes) -> bytes.length();
          case Array(List<Resp> items) -> maxBytes(items);
          case Pairs(List<Resp> items) -> maxBytes(items);
          case Count _, Null _, NullArray _ -> 0;
        };
  }

  private static long maxBytes(List<Resp> items) {
    long total = 0;
    for (Resp item : items) {
      total += item.maxBytes();
    }
    return total;
  }

  default void writeTo(ByteBuf out, boolean resp3) {
    switch (this) {
      case Status(String text) -> line(out, '+', text);
      case Problem(String text) -> line(out, '-', text);
      case Count(long value) -> line(out, ':', Long.toString(value));
      case Null _ -> line(out, resp3 ? '_' : '$', resp3 ? "" : "-1");
      case NullArray _ -> line(out, resp3 ? '_' : '*', resp3 ? "" : "-1");
      case Bulk(Bytes bytes) -> {
        line(out, '$', Integer.toString(bytes.length()));
        Raw.write(bytes, out);
        out.writeShort(CRLF);
      }
      case Array(List<Resp> items) -> {
        line(out, '*', Integer.toString(items.size()));
        items.forEach(item -> item.writeTo(out, resp3));
      }
      case Pairs(List<Resp> items) -> {
        line(out, resp3 ? '%' : '*', Integer.toString(resp3 ? items.size() / 2 : items.size()));
        items.forEach(item -> item.writeTo(out, resp3));
      }
    }
  }

  private static void line(ByteBuf out, char type, String text) {
    out.writeByte(type).writeCharSequence(text, US_ASCII);
    out.writeShort(CRLF);
  }
}
