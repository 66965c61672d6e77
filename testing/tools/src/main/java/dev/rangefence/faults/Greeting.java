package dev.rangefence.faults;

import dev.rangefence.net.internal.Preamble;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Consumer;

/** Learns from the preamble who has opened a connection, and then passes all bytes on. */
final class Greeting extends ByteToMessageDecoder {
  private final Consumer<Party> onCaller;

  Greeting(Consumer<Party> onCaller) {
    this.onCaller = onCaller;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf head, List<Object> unused) {
    Preamble preamble = Preamble.read(head.duplicate());
    if (preamble != null) {
      onCaller.accept(new Party(preamble.name(), preamble.role()));
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable noPreamble) {
    context.close();
  }
}
