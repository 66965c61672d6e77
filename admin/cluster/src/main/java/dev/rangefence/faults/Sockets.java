package dev.rangefence.faults;

import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.Socket;

/** Socket calls for a relay, to which a peer that has vanished is nothing unusual. */
final class Sockets {
  private static final Logger LOG = System.getLogger(Sockets.class.getName());

  private Sockets() {}

  /** Returns the number of bytes read, or 0 if there will never be more. */
  static int readOrEnd(Socket socket, byte[] buffer) {
    try {
      return Math.max(0, socket.getInputStream().read(buffer));
    } catch (IOException e) {
      return 0;
    }
  }

  /** Unlike a close, this cannot reset the connection and destroy what the peer has yet to read. */
  static void finishWriting(Socket socket) {
    close(socket::shutdownOutput);
  }

  static void close(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.log(Level.TRACE, "the peer was gone first", e);
    }
  }
}
