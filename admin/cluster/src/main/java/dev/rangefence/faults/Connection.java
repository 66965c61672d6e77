package dev.rangefence.faults;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/** One relayed connection: two pipes, which live until both have delivered their end. */
final class Connection implements AutoCloseable {
  private static final int CONNECT_MILLIS = 5_000;

  private final Socket near;
  private final Socket far = new Socket();
  private final Pipe forth;
  private final Pipe back;

  Connection(Party caller, Socket accepted, Party node, Semaphore sharedRoom) {
    near = accepted;
    forth = new Pipe(caller, near, node, far, sharedRoom);
    back = new Pipe(node, far, caller, near, sharedRoom);
  }

  List<Pipe> pipes() {
    return List.of(forth, back);
  }

  /** Relays {@code head} and all that follows, and returns when both sides have finished. */
  void relay(Address target, byte[] head, BiConsumer<Pipe, byte[]> inspector)
      throws InterruptedException {
    try {
      near.setTcpNoDelay(true);
      far.setTcpNoDelay(true);
      far.connect(new InetSocketAddress(target.host(), target.port()), CONNECT_MILLIS);
    } catch (IOException nodeIsDown) {
      // The caller learns of it through the pipe, and so not across a cut.
      Sockets.close(far);
    }
    Thread.startVirtualThread(() -> forth.read(head, inspector));
    Thread.startVirtualThread(() -> back.read(new byte[0], inspector));
    Thread answers =
        Thread.startVirtualThread(() -> {
          try {
            back.deliver();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    forth.deliver();
    answers.join();
  }

  @Override
  public void close() {
    Sockets.close(near);
    Sockets.close(far);
  }
}
