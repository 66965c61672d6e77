package dev.rangefence.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;

/** What a fuzzer must know of one port's protocol. */
interface Wire {
  /** A wait this long for a node on loopback means that it hangs. */
  int PATIENCE_MILLIS = 30_000;

  Address address();

  /** A valid opening of a connection. */
  byte[] handshake();

  /** Reads the node's answer to {@link #handshake}, which must be a welcome. */
  void awaitWelcome(Socket socket) throws IOException;

  /** Valid requests of every kind, as they are before {@link #frame}. */
  List<byte[]> requests();

  /** Wraps a request, so that a garbled one still gets past the outer layer of the parser. */
  byte[] frame(byte[] request);

  /** The start of a request that says that {@code bytes} more will follow. */
  byte[] claim(long bytes);

  default Socket connect() throws IOException {
    Socket socket = new Socket(address().host(), address().port());
    socket.setSoTimeout(PATIENCE_MILLIS);
    socket.setTcpNoDelay(true);
    return socket;
  }

  default Socket connectAndGreet() throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(handshake());
    awaitWelcome(socket);
    return socket;
  }

  /** Sends all that the node will take: it may hang up on bad input at any point. */
  static void offer(Socket socket, byte[] input) throws IOException {
    try {
      socket.getOutputStream().write(input);
    } catch (SocketException e) {
      assertHungUp(e);
    }
  }

  /** Ends the input, and waits until the node has dealt with it and closed its end too. */
  static void finish(Socket socket) throws IOException {
    try (socket) {
      socket.shutdownOutput();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException e) {
      assertHungUp(e);
    }
  }

  private static void assertHungUp(SocketException e) {
    assertThat(e.getMessage()).containsAnyOf("reset", "Broken pipe", "not connected");
  }
}
