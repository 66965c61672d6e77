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
    putDigits(key, name, prefix.length);
    return name;
  }

  /** One of ten parts of a table, under the table's tag. */
  byte[] ofTable(int table, int part) {
    byte[] name = Arrays.copyOf(prefix, prefix.length + DIGITS + 3);
    name[prefix.length] = '{';
    putDigits(table, name, prefix.length + 1);
    name[name.length - 2] = '}';
    name[name.length - 1] = (byte) ('0' + part);
    return name;
  }

  private static void putDigits(int number, byte[] name, int from) {
    for (int i = 0; i < DIGITS; i++) {
      name[from + DIGITS - 1 - i] = (byte) HEX.toLowHexDigit(number >>> (4 * i));
    }
  }

  byte[] of(byte[] suffix) {
    byte[] name = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, name, prefix.length, suffix.length);
    return name;
  }
}
