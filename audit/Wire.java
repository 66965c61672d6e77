import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** One connection to the gateway. */
record Wire(Socket socket, DataInputStream in) implements AutoCloseable {
  static Wire open(int port, Access access) throws IOException {
    Socket socket = access.sockets().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    Wire wire =
        new Wire(socket, new DataInputStream(new BufferedInputStream(socket.getInputStream())));
    if (access.login() != null) {
      wire.send(Redis.encode(List.of("AUTH", access.login().user(), access.login().secret())));
      wire.reply(); // If it failed, the commands that follow say so.
    }
    return wire;
  }

  void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  /** One reply, with arrays and maps flattened and null as an underscore. */
  List<String> reply() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.readByte(); next != '\r'; next = in.readByte()) {
      line.append((char) next);
    }
    in.readByte();
    if ("*%$".indexOf(line.charAt(0)) < 0) {
      return List.of(line.toString());
    }
    int length = Integer.parseInt(line.substring(1));
    if (length < 0) {
      return List.of("_");
    } else if (line.charAt(0) == '$') {
      byte[] bytes = new byte[length + 2];
      in.readFully(bytes);
      return List.of(new String(bytes, 0, length, UTF_8));
    }
    List<String> items = new ArrayList<>();
    for (int i = 0; i < (line.charAt(0) == '%' ? 2 * length : length); i++) {
      items.addAll(reply());
    }
    return items;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
