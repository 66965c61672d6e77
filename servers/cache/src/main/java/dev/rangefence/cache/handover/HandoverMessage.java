package dev.rangefence.cache.handover;

import dev.rangefence.cache.keys.Hint;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.List;

/** What one cache server asks of another. The server that answers remembers nothing in between. */
public sealed interface HandoverMessage {
  Protocol<HandoverMessage> PROTOCOL =
      Protocol.of("handover", 2, HandoverMessage.class, Role.CACHE);

  /** Asks for the next entries of {@code interval} whose count of uses lies in the given bounds. */
  @Tag(1)
  record Fetch(Interval interval, int minUses, int maxUses, long cursor)
      implements HandoverMessage {}

  /**
   * @param cursor where to go on, or negative if that was all
   */
  @Tag(2)
  record Page(List<Hint> hints, long cursor) implements HandoverMessage {}
}
