package dev.rangefence.faults;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.codec.Tag;
import java.io.IOException;
import java.net.Socket;
import java.util.List;

/** What travels on a control connection: one request, then one reply. */
sealed interface Command {
  int VERSION = 2;
  int MAX_BYTES = 16 << 20;

  @Tag(1)
  record AddRoute(Route route) implements Command {}

  @Tag(2)
  record AddRule(Rule rule) implements Command {}

  @Tag(3)
  record Lift(Rule rule) implements Command {}

  @Tag(4)
  record Strand(Rule hold) implements Command {}

  @Tag(5)
  record Heal() implements Command {}

  @Tag(6)
  record Arm(Rule rule, Bytes marker) implements Command {}

  @Tag(7)
  record ListRules() implements Command {}

  @Tag(8)
  record InForce(List<Rule> rules) implements Command {}

  @Tag(9)
  record Failed(String reason) implements Command {}

  default void sendOn(Socket socket) throws IOException {
    socket.getOutputStream().write(VERSION);
    socket.getOutputStream().write(Codec.of(Command.class).encode(this));
    socket.shutdownOutput();
  }

  static Command receiveOn(Socket socket) throws IOException {
    if (socket.getInputStream().read() != VERSION) {
      throw new IOException("the peer does not speak version " + VERSION + " of fault control");
    }
    try {
      return Codec.of(Command.class).decode(socket.getInputStream().readNBytes(MAX_BYTES));
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
