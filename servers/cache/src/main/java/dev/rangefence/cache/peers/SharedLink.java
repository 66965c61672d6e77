package dev.rangefence.cache.peers;

import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link between two cache servers that carries many <em>channels</em>. On its loop.
 *
 * <p>Each channel is a {@link Link} of its own, in order and with its own end. So the owner keeps a
 * session for each client, with that client's roll calls (C14), share of the writes and bound on
 * pauses. But a channel costs no handshake, which an owner that is already late cannot afford.
 */
public final class SharedLink implements Receiver.Shedding<ChannelMessage> {
  private static final long NO_CHANNEL = 0;

  private final Link<ChannelMessage> link;

  /** Null at the dialer's end. */
  private final @Nullable Function<Link<CacheMessage>, Receiver<CacheMessage>> accept;

  private final SequencedMap<Long, Channel> channels = new LinkedHashMap<>();
  private long lastChannel = NO_CHANNEL;
  private long sendingOn = NO_CHANNEL;
  private long hearingOn = NO_CHANNEL;
  private boolean closed;

  /** When a channel was asked for, if nothing has been heard since. */
  private @Nullable Long askedNanos;

  /** The end that was dialled, where {@code accept} makes each channel's receiver. */
  public SharedLink(
      Link<ChannelMessage> link, Function<Link<CacheMessage>, Receiver<CacheMessage>> accept) {
    this.link = link;
    this.accept = accept;
  }

  /** The dialer's end. */
  SharedLink(Function<Receiver<ChannelMessage>, Link<ChannelMessage>> dial) {
    this.accept = null;
    this.link = dial.apply(this);
  }

  Link<CacheMessage> open(Receiver<CacheMessage> receiver) {
    Channel channel = new Channel(++lastChannel, _ -> receiver);
    channels.put(channel.number, channel);
    link.send(new ChannelMessage.Open(channel.number));
    if (askedNanos == null) {
      askedNanos = link.loop().clock().nanos();
    }
    return channel;
  }

  /** False if it has closed, or has left a request for a channel unanswered for so long. */
  boolean worksWithin(Duration patience) {
    return !closed
        && (askedNanos == null || link.loop().clock().nanos() - askedNanos < patience.toNanos());
  }

  void close() {
    link.close();
  }

  @Override
  public void onMessage(long call, ChannelMessage message) {
    askedNanos = null;
    switch (message) {
      case ChannelMessage.Open(long number) -> onOpen(number);
      case ChannelMessage.Select(long number) -> hearingOn = number;
      case ChannelMessage.Pass(CacheMessage passed) -> {
        Channel channel = channels.get(hearingOn);
        if (channel != null) {
          channel.receiver.onMessage(call, passed);
        }
      }
      case ChannelMessage.Close(long number) -> {
        Channel channel = channels.remove(number);
        if (channel != null) {
          channel.receiver.onClosed(Closure.lost("the other end closed the channel"));
        }
      }
    }
  }

  private void onOpen(long number) {
    if (accept != null && !channels.containsKey(number)) {
      link.send(new ChannelMessage.Open(number));
      channels.put(number, new Channel(number, accept));
    }
    Channel channel = channels.get(number);
    if (channel != null) {
      channel.receiver.onOpen();
    }
  }

  @Override
  public boolean wants(int bytes) {
    Channel channel = channels.get(hearingOn);
    return channel != null
        && (!(channel.receiver instanceof Shedding<CacheMessage> shedding)
            || shedding.wants(bytes));
  }

  @Override
  public void onDropped(long call) {
    Channel channel = channels.get(hearingOn);
    if (channel != null && channel.receiver instanceof Shedding<CacheMessage> shedding) {
      shedding.onDropped(call);
    } else if (channel != null) {
      channel.close();
    }
  }

  /** The channels take turns to be first, since the first may use up the room. */
  @Override
  public void onWritable() {
    Map.Entry<Long, Channel> first = channels.firstEntry();
    if (first != null) {
      channels.putLast(first.getKey(), first.getValue());
    }
    for (Channel channel : List.copyOf(channels.values())) {
      if (channel.isOpen()) {
        channel.receiver.onWritable();
      }
    }
  }

  @Override
  public void onClosed(Closure why) {
    closed = true;
    List<Channel> ended = List.copyOf(channels.values());
    channels.clear();
    ended.forEach(channel -> channel.receiver.onClosed(why));
  }

  private final class Channel implements Link<CacheMessage> {
    final long number;
    final Receiver<CacheMessage> receiver;

    Channel(long number, Function<Link<CacheMessage>, Receiver<CacheMessage>> receiverOf) {
      this.number = number;
      this.receiver = receiverOf.apply(this);
    }

    boolean isOpen() {
      return channels.containsKey(number);
    }

    @Override
    public Loop loop() {
      return link.loop();
    }

    @Override
    public Peer peer() {
      return link.peer();
    }

    @Override
    public ClusterVersion peerVersion() {
      return link.peerVersion();
    }

    @Override
    public void send(long call, CacheMessage message) {
      if (!isOpen()) {
        return;
      }
      if (sendingOn != number) {
        sendingOn = number;
        link.send(new ChannelMessage.Select(number));
      }
      link.send(call, new ChannelMessage.Pass(message));
    }

    @Override
    public boolean writable() {
      return link.writable();
    }

    @Override
    public boolean hasRoomFor(long bytes) {
      return link.hasRoomFor(bytes);
    }

    /** One channel must not hold up the others. Only reads ask for it, and none is passed on. */
    @Override
    public void pauseReads(boolean paused) {}

    @Override
    public void close() {
      if (channels.remove(number) != null) {
        link.send(new ChannelMessage.Close(number));
        loop().execute(() -> receiver.onClosed(Closure.lost("this end closed the channel")));
      }
    }
  }
}
