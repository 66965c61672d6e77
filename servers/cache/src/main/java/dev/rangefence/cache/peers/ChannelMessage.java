package dev.rangefence.cache.peers;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;

/** What travels on a {@link SharedLink}, in both directions. The dialer numbers the channels. */
public sealed interface ChannelMessage {
  Protocol<ChannelMessage> PROTOCOL =
      Protocol.of("cache-channels", 1, ChannelMessage.class, Role.CACHE)
          .withMaxFrameBytes(CacheMessage.PROTOCOL.maxFrameBytes() + 1);

  /** From the dialer, a request for a new channel. From the other end, its answer. */
  @Tag(1)
  record Open(long channel) implements ChannelMessage {}

  /**
   * What is passed from now on belongs to this channel. That is not said in each message, since a
   * large one can be dropped unread, and its channel must then hear of it.
   */
  @Tag(2)
  record Select(long channel) implements ChannelMessage {}

  /** It keeps its call number. */
  @Tag(3)
  record Pass(CacheMessage message) implements ChannelMessage {}

  @Tag(4)
  record Close(long channel) implements ChannelMessage {}
}
