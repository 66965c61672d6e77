package dev.rangefence.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * Ends a connection whose replies are all with the kernel. A closed socket answers further input
 * with a reset, which discards the replies not yet delivered, and the client would send those
 * writes again. So this ends the output first, and throws input away until the client closes too.
 */
final class Farewell extends ChannelInboundHandlerAdapter {
  private static final int PATIENCE_SECONDS = 2;

  private Farewell() {}

  static void begin(Channel channel) {
    if (!(channel instanceof DuplexChannel socket) || socket.isInputShutdown()) {
      channel.close();
      return;
    }
    channel.pipeline().addFirst(new Farewell());
    channel.config().setAutoRead(true);
    channel.eventLoop().schedule(() -> channel.close(), PATIENCE_SECONDS, TimeUnit.SECONDS);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> socket.shutdownOutput());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    ReferenceCountUtil.release(input);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      context.close();
    }
  }
}
