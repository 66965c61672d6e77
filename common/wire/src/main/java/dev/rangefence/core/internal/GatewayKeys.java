package dev.rangefence.core.internal;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The keys under which gateways mark open transactions. They are no part of the users' data. */
public final class GatewayKeys {
  private static final String START = "{rangefence-gateway:";
  private static final ByteBuffer START_BYTES = StandardCharsets.UTF_8.encode(START);

  private GatewayKeys() {}

  /** A tag of its own for each name. */
  public static Prefix prefix(String name) {
    return Prefix.of(START + UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)) + "}");
  }

  public static boolean include(Key key) {
    int length = START_BYTES.remaining();
    return key.length() > length && key.bytes().asBuffer().slice(0, length).equals(START_BYTES);
  }
}
