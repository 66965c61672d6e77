package dev.rangefence.postgres.internal;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Gives the driver a {@link TimedSocket} for each connection. The driver connects it itself. */
public final class TimedSockets extends SocketFactory {
  @Override
  public Socket createSocket() {
    return new TimedSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw onlyUnconnected();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw onlyUnconnected();
  }

  private static UnsupportedOperationException onlyUnconnected() {
    return new UnsupportedOperationException("these sockets are made unconnected");
  }
}
