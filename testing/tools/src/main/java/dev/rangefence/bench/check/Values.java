package dev.rangefence.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/**
 * Values that say what they are: a CRC-32C of all that follows, the key's number, the generator
 * that wrote the value, the write's number there, and random bytes, JSON or a file.
 */
final class Values {
  private static final int KEY_AT = 4;
  private static final int WRITER_AT = 8;
  private static final int WRITE_AT = 12;
  private static final int HEADER_BYTES = 16;
  private static final int NOISE_BYTES = 32 << 20;
  private static final String[] TYPES = {
    "string", "bigint", "timestamp", "decimal(18,2)", "boolean"
  };
  private static final String[] WORDS =
      "order customer item price total region created updated status account event source"
          .split(" ", -1);

  private final int writer;
  private final byte[] noise = new byte[NOISE_BYTES];

  Values(boolean json, int writer) {
    this.writer = writer;
    SplittableRandom random = new SplittableRandom();
    if (json) {
      ByteBuffer text = ByteBuffer.wrap(noise);
      for (byte[] column = column(random);
          column.length <= text.remaining();
          column = column(random)) {
        text.put(column);
      }
    } else {
      random.nextBytes(noise);
    }
  }

  /** A column as a table's metadata describes it. A run of them deflates about fivefold. */
  private static byte[] column(SplittableRandom random) {
    return ("{\"id\":"
            + random.nextInt(2000)
            + ",\"name\":\""
            + WORDS[random.nextInt(WORDS.length)]
            + "_"
            + WORDS[random.nextInt(WORDS.length)]
            + "\",\"type\":\""
            + TYPES[random.nextInt(TYPES.length)]
            + "\",\"nullable\":"
            + random.nextBoolean()
            + ",\"comment\":null,\"statistics\":{\"nulls\":"
            + random.nextInt(1 << random.nextInt(20))
            + ",\"distinct\":"
            + random.nextInt(1 << random.nextInt(30))
            + ",\"updated\":"
            + (1_790_000_000L + random.nextInt(10_000_000))
            + "}},")
        .getBytes(US_ASCII);
  }

  byte[] make(int key, int write, int bytes) {
    byte[] value = new byte[Math.max(bytes, HEADER_BYTES)];
    int from = ThreadLocalRandom.current().nextInt(NOISE_BYTES - value.length);
    System.arraycopy(noise, from, value, 0, value.length);
    return stamp(key, write, value);
  }

  /** A value that is {@code content}, but for the header at its start. */
  byte[] make(int key, int write, byte[] content) {
    return stamp(key, write, Arrays.copyOf(content, Math.max(content.length, HEADER_BYTES)));
  }

  private byte[] stamp(int key, int write, byte[] value) {
    var buffer = ByteBuffer.wrap(value);
    buffer.putInt(KEY_AT, key).putInt(WRITER_AT, writer).putInt(WRITE_AT, write);
    buffer.putInt(0, checksum(buffer));
    return value;
  }

  /** Whether this is a value of the key, with every byte as it was written. */
  static boolean intact(int key, ByteBuffer value) {
    int start = value.position();
    return value.remaining() >= HEADER_BYTES
        && value.getInt(start + KEY_AT) == key
        && value.getInt(start) == checksum(value);
  }

  /** The number of the write that made an intact value, or 0 if another generator made it. */
  int write(ByteBuffer value) {
    int start = value.position();
    return value.getInt(start + WRITER_AT) == writer ? value.getInt(start + WRITE_AT) : 0;
  }

  private static int checksum(ByteBuffer value) {
    int start = value.position();
    var crc = new CRC32C();
    crc.update(value.position(start + KEY_AT));
    value.position(start);
    return (int) crc.getValue();
  }
}
