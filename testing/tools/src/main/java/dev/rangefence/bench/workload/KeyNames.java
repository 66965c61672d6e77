package dev.rangefence.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;

/** Printable key names that are new for each seed, built afresh as an application builds them. */
public final class KeyNames {
  private static final HexFormat HEX = HexFormat.of();
  private static final int DIGITS = 8;

  private final byte[] prefix;

  public KeyNames(long seed) {
    prefix = ("bench:" + HEX.toHexDigits(Long.hashCode(seed)) + ":").getBytes(US_ASCII);
  }

  public byte[] of(int key) {
    byte[] name = Arrays.copyOf(prefix, prefix.length + DIGITS);
    for (int i = 0; i < DIGITS; i++) {
      name[name.length - 1 - i] = (byte) HEX.toLowHexDigit(key >>> (4 * i));
    }
    return name;
  }

  byte[] of(byte[] suffix) {
    byte[] name = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, name, prefix.length, suffix.length);
    return name;
  }
}
