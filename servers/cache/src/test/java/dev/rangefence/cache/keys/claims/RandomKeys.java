package dev.rangefence.cache.keys.claims;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.Random;

/** Short keys that often begin with each other, made of the bytes at which an order goes wrong. */
public final class RandomKeys {
  private static final byte[] ALPHABET = {0, 0x7f, (byte) 0x80, (byte) 0xff};

  private RandomKeys() {}

  public static Key under(String tag, Random random, int maxLength) {
    byte[] key = Arrays.copyOf(tag.getBytes(UTF_8), tag.length() + random.nextInt(maxLength + 1));
    for (int i = tag.length(); i < key.length; i++) {
      key[i] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return Key.wrap(key);
  }
}
