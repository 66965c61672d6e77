package dev.rangefence.gateway;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.Native;
import java.lang.reflect.Method;

/**
 * Keeps a connection usable after its client has closed the sending side.
 *
 * <p>Netty 4.2.21 is left with no event to wait for if reading is off then. It takes the socket out
 * of epoll, forgets that it has, and closes the connection when it next wants to read, or to wait
 * for room. A flag that names no event keeps the socket in. Netty has no public way to set one.
 */
final class HalfClose {
  private HalfClose() {}

  /** Call it while the end of the input is being announced. */
  @SuppressWarnings("PMD.AvoidAccessibilityAlteration")
  static void keepOpen(Channel channel) throws ReflectiveOperationException {
    if (channel instanceof EpollSocketChannel && channel.isOpen()) {
      Method setFlag =
          Class.forName("io.netty.channel.epoll.AbstractEpollChannel")
              .getDeclaredMethod("setFlag", int.class);
      setFlag.setAccessible(true);
      setFlag.invoke(channel, Native.EPOLLET);
    }
  }
}
