package dev.rangefence.core.internal;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The keys of a loader's banners, and of those that earlier gateways left. They are no part of the
 * users' data.
 */
public final class GatewayKeys {
  /** Why a user's write of one is refused. */
  public static final String RESERVED =
      "keys under a tag of the form {rangefence-gateway:UUID} are reserved, and no backup has them";

  private static final String START = "{rangefence-gateway:";
  private static final ByteBuffer START_BYTES = StandardCharsets.UTF_8.encode(START);

  /** Exactly what {@link #prefix} makes: its UUID is one of a name, not a random one. */
  private static final Pattern TAG =
      Pattern.compile(
          Pattern.quote(START)
              + "[0-9a-f]{8}-[0-9a-f]{4}-3[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\\}");

  private GatewayKeys() {}

  /** A tag of its own for each name. */
  public static Prefix prefix(String name) {
    return Prefix.of(START + UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)) + "}");
  }

  /** A user's key that only begins like one of them is not included. */
  public static boolean include(Key key) {
    int length = START_BYTES.remaining();
    return key.length() > length
        && key.bytes().asBuffer().slice(0, length).equals(START_BYTES)
        && TAG.matcher(key.toUtf8()).lookingAt();
  }
}
