package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;

/**
 * Keeps Linux from pacing replies that never leave the machine. Where BBR is the default, it sends
 * a large reply in pieces on a timer, and each piece wakes the reader. Loopback has no queue that
 * this could protect.
 */
final class Pacing {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /** Every kernel has it, and lets every user choose it. */
  private static final byte[] RENO = "reno".getBytes(US_ASCII);

  private Pacing() {}

  /** Connections inherit this from the socket that accepts them. */
  static void turnOffOnLoopback(Channel listener) {
    if (listener instanceof EpollServerSocketChannel socket
        && socket.localAddress().getAddress().isLoopbackAddress()) {
      var option =
          new RawUnixChannelOption(
              "dev.rangefence.TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, RENO.length);
      try {
        socket.config().setOption(option, ByteBuffer.wrap(RENO));
      } catch (ChannelException refused) {
        System.getLogger(Pacing.class.getName())
            .log(Level.DEBUG, "replies keep the kernel's default pacing", refused);
      }
    }
  }
}
