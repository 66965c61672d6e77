package dev.rangefence.cache.front;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.List;

/** From the relay to an owner (F3). A server that fronts nothing does not speak it. */
public sealed interface DropMessage {
  Protocol<DropMessage> PROTOCOL = Protocol.of("drop", 1, DropMessage.class, Role.CACHE);

  /** With no keys, it asks whether the server takes drops. */
  @Tag(1)
  record Drop(@AtMost(Limits.MAX_KEYS_PER_READ) List<Key> keys) implements DropMessage {}

  /**
   * @param unowned the keys that this server cannot answer for
   */
  @Tag(2)
  record Dropped(@AtMost(Limits.MAX_KEYS_PER_READ) List<Key> unowned) implements DropMessage {}
}
