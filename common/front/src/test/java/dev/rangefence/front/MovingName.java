package dev.rangefence.front;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** An address that can move for new connections, as a name in DNS or a reloaded proxy does. */
final class MovingName implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener = new ServerSocket(0, 200, LOOPBACK);
  private final AtomicInteger logins = new AtomicInteger();
  private volatile int target;
  private volatile CompletableFuture<Void> thawed = CompletableFuture.completedFuture(null);

  private volatile CompletableFuture<Void> admitted = CompletableFuture.completedFuture(null);

  MovingName(int target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  int logins() {
    return logins.get();
  }

  void moveTo(int port) {
    target = port;
  }

  /** No byte passes until {@link #thaw}. */
  void freeze() {
    thawed = new CompletableFuture<>();
  }

  /** Open connections go on, and later ones hang until {@link #thaw}, as slow logins do. */
  void holdLogins() {
    admitted = new CompletableFuture<>();
  }

  void thaw() {
    thawed.complete(null);
    admitted.complete(null);
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        logins.incrementAndGet();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket client) {
    admitted.join();
    try (client;
        Socket server = new Socket(LOOPBACK, target)) {
      Thread.startVirtualThread(() -> copy(client, server));
      copy(server, client);
    } catch (IOException refused) {
      // The client sees its connection end.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try (to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        thawed.join();
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException cut) {
      // One of the ends has gone.
    }
  }

  @Override
  public void close() throws IOException {
    thaw();
    listener.close();
  }
}
