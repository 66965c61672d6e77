package dev.rangefence.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Passes connections on to a server, and can hold back all that the open ones send to it. */
final class Relay implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener = new ServerSocket(0, 50, LOOPBACK);
  private final Duration delay;
  private volatile int serverPort;

  /** Connections share the hold that was current when they opened. */
  private volatile Hold current = new Hold();

  /** Once it is in force, what its connections send waits for the release. */
  static final class Hold {
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final CompletableFuture<Void> reached = new CompletableFuture<>();
    private volatile boolean inForce;

    void awaitFirstBytes() throws ExecutionException, InterruptedException {
      reached.get();
    }

    void release() {
      released.complete(null);
    }
  }

  Relay(int serverPort) throws IOException {
    this(serverPort, Duration.ZERO);
  }

  /** Whatever is sent takes {@code delay}, in each direction. */
  Relay(int serverPort, Duration delay) throws IOException {
    this.delay = delay;
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** As a name does that moves: the open connections stay where they are. */
  void leadNewConnectionsTo(int port) {
    serverPort = port;
  }

  /** New connections work as before. */
  Hold silenceOpenConnections() {
    Hold hold = current;
    current = new Hold();
    hold.inForce = true;
    return hold;
  }

  Hold silenceAllConnections() {
    current.inForce = true;
    return current;
  }

  private void accept() {
    try {
      while (!listener.isClosed()) {
        Socket client = listener.accept();
        Socket server = new Socket(LOOPBACK, serverPort);
        Hold hold = current;
        Thread.startVirtualThread(() -> copy(client, server, hold));
        Thread.startVirtualThread(() -> copy(server, client, new Hold()));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void copy(Socket from, Socket to, Hold hold) {
    byte[] buffer = new byte[1 << 16];
    try {
      int length = from.getInputStream().read(buffer);
      while (length >= 0) {
        if (hold.inForce) {
          hold.reached.complete(null);
          hold.released.join();
        }
        Thread.sleep(delay);
        to.getOutputStream().write(buffer, 0, length);
        length = from.getInputStream().read(buffer);
      }
      to.shutdownOutput();
    } catch (IOException | InterruptedException cut) {
      // One of the ends has gone.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
