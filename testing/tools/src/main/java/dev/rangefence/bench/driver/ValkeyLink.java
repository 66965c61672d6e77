package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The Redis protocol in version 3, with one MGET for the keys of a query. */
final class ValkeyLink extends PeerLink {
  private static final byte[] MGET = "MGET".getBytes(US_ASCII);
  private static final byte[] SET = "SET".getBytes(US_ASCII);
  private static final byte[] DEL = "DEL".getBytes(US_ASCII);

  private final @Nullable TrackedCopies copies;

  /** What is left of the greeting, or of an invalidation. */
  private int unaskedParts;

  ValkeyLink(Channel channel, @Nullable TrackedCopies copies) {
    super(channel);
    this.copies = copies;
  }

  /** The last of its commands is answered like a write. */
  void greet() {
    out()
        .writeCharSequence(
            "HELLO 3\r\nCLIENT TRACKING " + (copies == null ? "OFF" : "ON") + "\r\n", US_ASCII);
  }

  @Override
  void get(byte[][] names) {
    send(MGET, names);
  }

  @Override
  void put(byte[] name, byte @Nullable [] body) {
    if (body == null) {
      send(DEL, name);
    } else {
      send(SET, name, body);
    }
  }

  private void send(byte[] verb, byte[]... arguments) {
    ByteBuf out = writeNumberLine(out().writeByte('*'), 1 + arguments.length);
    writeString(out, verb);
    for (byte[] argument : arguments) {
      writeString(out, argument);
    }
  }

  private static void writeString(ByteBuf out, byte[] string) {
    writeNumberLine(out.writeByte('$'), string.length).writeBytes(string).writeShort(LINE_END);
  }

  @Override
  void onLine(byte first, byte second, int digits) throws IOException {
    boolean unasked = unaskedParts > 0;
    switch (first) {
      case '$' -> readValue(digits);
      case '%' -> unaskedParts += 2 * digits - (unasked ? 1 : 0);
      case '>' -> unaskedParts = digits;
      case '*' -> unaskedParts += unasked ? digits - 1 : 0;
      case '_', '+', ':' -> {
        if (unasked) {
          unaskedParts--;
        } else {
          answer(null);
        }
      }
      default -> throw new IOException("Valkey answered with an error");
    }
  }

  @Override
  void onValue(byte[] whole) {
    if (unaskedParts == 0) {
      answer(whole);
      return;
    }
    unaskedParts--;
    if (copies != null) {
      copies.drop(ByteBuffer.wrap(whole));
    }
  }
}
