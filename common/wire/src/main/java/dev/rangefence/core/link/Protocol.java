package dev.rangefence.core.link;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Limits;
import java.util.Set;

/**
 * What one connection speaks, in both directions. The handshake refuses another version, and a
 * caller of any other role, before a single message is parsed.
 */
public record Protocol<M>(
    String name, int version, Codec<M> codec, Set<Role> callers, int maxFrameBytes) {

  public static <M> Protocol<M> of(String name, int version, Class<M> messages, Role... callers) {
    return new Protocol<>(
        name, version, Codec.of(messages), Set.of(callers), Limits.MAX_FRAME_BYTES);
  }

  public Protocol<M> withMaxFrameBytes(int bytes) {
    return new Protocol<>(name, version, codec, callers, bytes);
  }
}
