package dev.rangefence.net.internal;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux wake a loop only once the rest of a large frame has arrived, and not for every 64 KiB
 * of it. Each wake-up costs both machines more than the copy of those bytes.
 */
final class LowWater {
  private static final int LEAST_BYTES = 32 << 10;
  private static final int MOST_BYTES = 512 << 10;
  private static final int ANY_BYTE = 1;

  /** An older kernel does not widen its window to fit, so the bytes might never come. */
  private static final int FIRST_KERNEL = 5;

  private static final boolean SUPPORTED = kernelVersion() >= FIRST_KERNEL;

  /** Apart, so that it is loaded only where epoll is. */
  private static final class Option {
    private static final int SOL_SOCKET = 1;
    private static final int NUMBER = 18;
    static final ChannelOption<Integer> SO_RCVLOWAT =
        new IntegerUnixChannelOption("dev.rangefence.SO_RCVLOWAT", SOL_SOCKET, NUMBER);
  }

  private final Channel channel;
  private int markBytes = ANY_BYTE;

  LowWater(Channel channel) {
    this.channel = channel;
  }

  /** Call it after every turn of reads, with a number of bytes that are certain to come. */
  void await(int bytes) {
    int wanted = bytes < LEAST_BYTES ? ANY_BYTE : Math.min(bytes, MOST_BYTES);
    if (wanted != markBytes
        && SUPPORTED
        && channel instanceof EpollSocketChannel
        && channel.isActive()) {
      markBytes = wanted;
      channel.config().setOption(Option.SO_RCVLOWAT, wanted);
    }
  }

  /** Gives 0 on processors for which Linux numbers its options otherwise. */
  private static int kernelVersion() {
    Matcher major = Pattern.compile("\\d+").matcher(System.getProperty("os.version", ""));
    boolean usual = System.getProperty("os.arch", "").matches("amd64|aarch64");
    return usual && major.lookingAt() ? Integer.parseInt(major.group()) : 0;
  }
}
