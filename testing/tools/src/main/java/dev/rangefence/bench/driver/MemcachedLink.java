package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** memcached's meta commands. */
final class MemcachedLink extends PeerLink {
  private static final byte[] GET = "mg ".getBytes(US_ASCII);
  private static final byte[] WITH_VALUE = " v\r\n".getBytes(US_ASCII);
  private static final byte[] SET = "ms ".getBytes(US_ASCII);
  private static final byte[] DELETE = "md ".getBytes(US_ASCII);

  private static final int VALUE = 'V' << Byte.SIZE | 'A';
  private static final int MISS = 'E' << Byte.SIZE | 'N';
  private static final int DONE = 'H' << Byte.SIZE | 'D';
  private static final int NOTHING_DELETED = 'N' << Byte.SIZE | 'F';

  private final boolean namesFit;

  /** {@code namesFit} is what {@link MemcachedClient#takesNamesOf} says. */
  MemcachedLink(Channel channel, boolean namesFit) {
    super(channel);
    this.namesFit = namesFit;
  }

  @Override
  void get(byte[][] names) {
    for (byte[] name : names) {
      command(GET, name).writeBytes(WITH_VALUE);
    }
  }

  @Override
  void put(byte[] name, byte @Nullable [] body) {
    if (body == null) {
      command(DELETE, name).writeShort(LINE_END);
      return;
    }
    writeNumberLine(command(SET, name).writeByte(' '), body.length)
        .writeBytes(body)
        .writeShort(LINE_END);
    flush(); // memcached 1.6.18 never reads what follows a value in the same TLS record.
  }

  private ByteBuf command(byte[] verb, byte[] name) {
    return out().writeBytes(verb).writeBytes(MemcachedClient.legal(name, namesFit));
  }

  @Override
  void onLine(byte first, byte second, int digits) throws IOException {
    switch (first << Byte.SIZE | second) {
      case VALUE -> readValue(digits);
      case MISS, DONE, NOTHING_DELETED -> answer(null);
      default -> throw new IOException("memcached answered with an error");
    }
  }
}
