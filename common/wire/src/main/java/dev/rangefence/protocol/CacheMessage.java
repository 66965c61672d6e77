package dev.rangefence.protocol;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;

/**
 * What travels between a client and a cache server. A {@link Reply} carries the call number of its
 * {@link Request}, and replies to different calls come in any order.
 */
public sealed interface CacheMessage permits Request, Reply {
  Codec<CacheMessage> CODEC = new OpenEndedCodec(Codec.of(CacheMessage.class));

  Protocol<CacheMessage> PROTOCOL =
      Protocol.of(
              "cache",
              3,
              CacheMessage.class,
              Role.CLIENT,
              Role.GATEWAY,
              Role.CACHE,
              Role.CONTROLLER)
          .servedBy(Role.CACHE);

  /** The same messages with made-up answers, on which a new client has its code compiled. */
  Protocol<CacheMessage> REHEARSAL = PROTOCOL.named("cache-rehearsal");
}
