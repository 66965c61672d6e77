package dev.rangefence.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Who is at the other end, as far as that lasts from one connection to the next. */
final class Caller {
  /** Lettuce's attempts to reconnect are up to 30 s apart. */
  static final Duration RECONNECT_TIME = Duration.ofMinutes(1);

  private static final String THIS_MACHINE = thisMachine();

  private final String host;
  private String user = "";
  private String library = "";
  private boolean greeted;

  Caller(SocketAddress address) {
    host =
        address instanceof InetSocketAddress remote && !remote.getAddress().isLoopbackAddress()
            ? remote.getHostString()
            : THIS_MACHINE;
  }

  /** The JDK would ask DNS. Machines that share a name only wait for each other's transactions. */
  private static String thisMachine() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return "localhost";
    }
  }

  void setUser(String name) {
    user = name;
  }

  /** Takes the library's name in capitals. */
  void setLibrary(String name) {
    library = name;
  }

  /** Libraries too old to give their name begin with {@code HELLO} or {@code INFO}. */
  void noticeGreeting() {
    greeted = true;
  }

  /** The same at every gateway. */
  String identity() {
    return host + " " + user + " " + library;
  }

  /** These throw if a {@code WATCH} fails, or if the connection breaks in a transaction. */
  boolean throwsOnFailure() {
    return library.startsWith("JEDIS") || library.startsWith("REDIS-PY");
  }

  boolean mayGoOnAfterABreak() {
    return !throwsOnFailure();
  }

  /** Scripts and {@code redis-cli} send nothing again, and often leave a transaction open. */
  private boolean isLibrary() {
    return greeted || !library.isEmpty();
  }

  boolean mayResend() {
    return isLibrary() && !library.startsWith("JEDIS");
  }

  /** Whether a resend has every command that followed it, even those that have timed out. */
  boolean resendsAll() {
    return library.startsWith("IOREDIS");
  }

  boolean isLibraryThatMayGoOn() {
    return isLibrary() && mayGoOnAfterABreak();
  }
}
