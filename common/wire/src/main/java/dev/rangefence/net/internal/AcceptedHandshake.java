package dev.rangefence.net.internal;

import dev.rangefence.core.link.Closure;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The accepting end's handshake: preamble, TLS, hello. A stranger gets 4 KiB and 10 seconds. */
final class AcceptedHandshake extends Handshake {
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;

  private final AccessCheck access;
  private final Map<String, Offer<?>> offers;
  private final Connections connections;
  private final Future<?> deadline;

  private AcceptedHandshake(
      Channel channel, AccessCheck access, Map<String, Offer<?>> offers, Connections connections) {
    super(channel);
    this.connections = connections;
    this.access = access;
    this.offers = offers;
    this.deadline =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  static void receive(
      Channel channel, AccessCheck access, Map<String, Offer<?>> offers, Connections connections) {
    AcceptedHandshake handshake = new AcceptedHandshake(channel, access, offers, connections);
    channel.pipeline().addLast(handshake.new PreambleReader(), handshake);
  }

  @Override
  void onControl(Control message) {
    if (!(message instanceof Control.Hello hello)) {
      throw outOfTurn();
    } else if (peerIsTooOld()) {
      ending.dismiss(Closure.TOO_OLD);
      return;
    }
    Offer<?> offer = offers.get(hello.protocol());
    boolean certified = access.security().enabled() && Certified.as(hello.caller().role(), channel);
    AccessCheck.Verdict verdict =
        access.judge(
            hello, offer == null ? null : offer.protocol(), certified, Sockets.remoteHost(channel));
    if (verdict instanceof AccessCheck.TurnedAway turnedAway) {
      ending.dismiss(turnedAway.why());
    } else if (!connections.admit(channel, hello.caller().role())) {
      ending.dismiss(Closure.lost(access.node().name() + " has no room for more connections"));
    } else if (offer != null && verdict instanceof AccessCheck.Admitted admit) {
      deadline.cancel(false);
      channel
          .eventLoop()
          .execute(() -> {
            if (!ending.ended()) {
              offer.adopt(this, admit, access);
            }
          });
    }
  }

  @Override
  void onEnd(Closure why) {
    deadline.cancel(false);
  }

  /** Reads the preamble, then makes way for TLS or for plain frames. */
  private final class PreambleReader extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (ending.ended()) {
        in.skipBytes(in.readableBytes());
        return;
      }
      Preamble preamble = Preamble.read(in);
      if (preamble == null) {
        return;
      }
      SslContext tls = Tls.of(access.security()).accepting(preamble.encryption());
      if ((preamble.encryption() == Preamble.Encryption.NONE) != (tls == null)) {
        String needs = tls == null ? " does not use TLS" : " requires TLS and credentials";
        ending.dismiss(Closure.rejected(access.node().name() + needs));
      } else if (tls == null) {
        context.pipeline().remove(this);
      } else {
        context.pipeline().replace(this, "tls", Tls.newHandler(tls, channel));
      }
    }
  }
}
