package dev.rangefence.acceptance.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Makes noise, and damages valid input. The same seed gives the same inputs. */
final class Mutator {
  /** Numbers at the edges of their types, in binary and as text, and RESP's punctuation. */
  private static final List<byte[]> EDGES =
      Stream.concat(
              Stream.of(
                      "00", "ff", "7fffffff", "ffffffff07", "7fffffffffffffff", "8000000000000000")
                  .map(HexFormat.of()::parseHex),
              Stream.of("-1", "0", "2147483647", "9223372036854775808", "\r\n", "*", "$", "*1\r\n")
                  .map(text -> text.getBytes(UTF_8)))
          .toList();

  private final Random random;

  Mutator(long seed) {
    random = new Random(seed);
  }

  byte[] noise() {
    byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(14))];
    random.nextBytes(bytes);
    return bytes;
  }

  byte[] pick(List<byte[]> inputs) {
    return inputs.get(random.nextInt(inputs.size()));
  }

  byte[] mutate(byte[] valid) {
    int at = random.nextInt(valid.length);
    byte[] edge = pick(EDGES);
    return switch (random.nextInt(6)) {
      case 0 -> Arrays.copyOf(valid, at);
      case 1 -> splice(valid, at, 1, new byte[] {(byte) (valid[at] ^ (1 << random.nextInt(8)))});
      case 2 -> splice(valid, at, edge.length, edge);
      case 3 -> splice(valid, at, 0, edge);
      case 4 -> splice(valid, at, 1 + random.nextInt(8), new byte[0]);
      default -> splice(valid, at, valid.length, noise());
    };
  }

  private static byte[] splice(byte[] input, int at, int removed, byte[] inserted) {
    int rest = Math.min(input.length, at + removed);
    return ByteBuffer.allocate(at + inserted.length + input.length - rest)
        .put(input, 0, at)
        .put(inserted)
        .put(input, rest, input.length - rest)
        .array();
  }
}
