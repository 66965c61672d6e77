package dev.rangefence.node;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive loopback ports that no other reservation on this machine overlaps.
 *
 * <p>Testing that ports are free is not enough: two clusters may test at once, and a killed node's
 * port is free but spoken for. So each block of 100 has a marker port, which its holder binds. The
 * kernel makes that atomic, and ends it with the process. All lie below the ports that it hands to
 * outgoing connections, one of which could otherwise take a killed node's port.
 */
public final class ReservedPorts implements AutoCloseable {
  private static final int FIRST_PORT = 7400;
  private static final int BLOCK_SIZE = 100;
  private static final int FIRST_MARKER = Math.clamp(firstOutgoingPort() - 384, 16_000, 32_000);
  private static final int BLOCKS = (FIRST_MARKER - FIRST_PORT) / BLOCK_SIZE;

  /** Short-lived clusters keep away from the first blocks, where a user's own may be stopped. */
  private static final int LASTING_BLOCKS = 36;

  private final int firstPort;
  private final int count;
  private final AtomicInteger handedOut = new AtomicInteger();
  private final List<ServerSocket> markers = new ArrayList<>();

  private ReservedPorts(int firstPort, int count) {
    this.firstPort = firstPort;
    this.count = count;
  }

  /** Reserves at least {@code count} ports anywhere, for as long as this stays open. */
  public static ReservedPorts any(int count) {
    int start = ThreadLocalRandom.current().nextInt(LASTING_BLOCKS, BLOCKS);
    return first(
        count,
        IntStream.concat(IntStream.range(start, BLOCKS), IntStream.range(LASTING_BLOCKS, start)));
  }

  /** Reserves the lowest free ports, so that a machine's only cluster always has the same ones. */
  public static ReservedPorts lowest(int count) {
    return first(count, IntStream.range(0, BLOCKS));
  }

  private static ReservedPorts first(int count, IntStream candidates) {
    int blocks = Math.ceilDiv(count, BLOCK_SIZE);
    for (int block : candidates.filter(b -> b + blocks <= BLOCKS).toArray()) {
      ReservedPorts reserved = new ReservedPorts(FIRST_PORT + block * BLOCK_SIZE, count);
      if (IntStream.range(block, block + blocks).allMatch(reserved::mark)
          && IntStream.range(0, count).allMatch(i -> isFree(reserved.port(i)))) {
        return reserved;
      }
      reserved.close();
    }
    throw new StartupException("found no " + count + " free ports in a row from " + FIRST_PORT);
  }

  private static int firstOutgoingPort() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      return Integer.parseInt(range.split("\\s+", 2)[0]);
    } catch (IOException notLinux) {
      return 32_768;
    }
  }

  /** Its port number {@code index}, counted from 0. */
  public int port(int index) {
    return firstPort + index;
  }

  /** Each of its ports in turn, and then the first again. */
  public int nextPort() {
    return port(handedOut.getAndIncrement() % count);
  }

  public static void requireFree(int port) {
    if (port > 65_535 || !isFree(port)) {
      throw new StartupException(
          "port " + port + " is in use or not allowed: choose another --port");
    }
  }

  public static boolean isFree(int port) {
    return isFree(Address.loopback(port));
  }

  public static boolean isFree(Address address) {
    ServerSocket socket = bind(address);
    if (socket == null) {
      return false;
    }
    release(socket);
    return true;
  }

  private boolean mark(int block) {
    ServerSocket marker = bind(Address.loopback(FIRST_MARKER + block));
    return marker != null && markers.add(marker);
  }

  private static @Nullable ServerSocket bind(Address address) {
    try {
      return new ServerSocket(address.port(), 1, InetAddress.ofLiteral(address.host()));
    } catch (IOException busy) {
      return null;
    }
  }

  private static void release(ServerSocket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new StartupException("cannot release port " + socket.getLocalPort(), e);
    }
  }

  @Override
  public void close() {
    markers.forEach(ReservedPorts::release);
  }
}
