package dev.rangefence.faults;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.net.internal.Preamble;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/**
 * Relays one loopback port for each node of a local cluster, under the rules that {@link Faults}
 * sets. The transport's preamble says who opened a connection; all that follows is opaque here, so
 * faults work under TLS too. Its threads do not keep a process alive.
 */
public final class FaultProxy implements AutoCloseable {
  private static final Logger LOG = System.getLogger(FaultProxy.class.getName());
  private static final int MAX_KEPT_BYTES = 256 << 20;
  private static final int PREAMBLE_READ_BYTES = 512;
  private static final int GREETING_MILLIS = 30_000;
  private static final int BACKLOG = 1024;

  private interface Handler {
    void serve(Socket socket) throws IOException, InterruptedException;
  }

  private final RulesInForce inForce = new RulesInForce();
  private final Semaphore room = new Semaphore(MAX_KEPT_BYTES);
  private final Map<Address, Route> routes = new HashMap<>();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final ServerSocket control;

  private FaultProxy(int controlPort) throws IOException {
    control = listen(Address.loopback(controlPort), this::answer);
  }

  /** Starts with no routes, and takes commands on a loopback port. Port 0 picks a free one. */
  public static FaultProxy start(int controlPort) throws IOException {
    return new FaultProxy(controlPort);
  }

  public Address controlAddress() {
    return Address.loopback(control.getLocalPort());
  }

  private static ServerSocket listen(Address address, Handler handler) throws IOException {
    InetAddress host = InetAddress.ofLiteral(address.host());
    if (!host.isLoopbackAddress()) {
      throw new IllegalArgumentException("the proxy listens on loopback only");
    }
    ServerSocket server = new ServerSocket(address.port(), BACKLOG, host);
    Thread.startVirtualThread(() -> {
      while (!server.isClosed()) {
        try {
          Socket accepted = server.accept();
          Thread.startVirtualThread(() -> serve(accepted, handler));
        } catch (IOException e) {
          LOG.log(Level.DEBUG, "could not accept a connection", e);
        }
      }
    });
    return server;
  }

  private static void serve(Socket accepted, Handler handler) {
    try (accepted) {
      accepted.setSoTimeout(GREETING_MILLIS);
      handler.serve(accepted);
    } catch (IOException | MalformedException | InterruptedException e) {
      LOG.log(Level.DEBUG, "dropped a connection", e);
    }
  }

  private void answer(Socket socket) throws IOException {
    Command request = Command.receiveOn(socket);
    Command reply;
    try {
      reply = execute(request);
    } catch (IOException | IllegalArgumentException e) {
      reply = new Command.Failed("could not do " + request + ": " + e.getMessage());
    }
    reply.sendOn(socket);
  }

  private Command execute(Command request) throws IOException {
    switch (request) {
      case Command.AddRoute add -> addRoute(add.route());
      case Command.AddRule add -> inForce.add(add.rule());
      case Command.Lift lift -> inForce.lift(lift.rule());
      case Command.Strand strand -> inForce.strand(strand.hold());
      case Command.Heal _ -> inForce.heal();
      case Command.Arm arm -> inForce.arm(arm.rule(), arm.marker());
      case Command.ListRules _ -> {}
      case Command.InForce _, Command.Failed _ ->
          throw new IllegalArgumentException("it is a reply");
    }
    return new Command.InForce(inForce.rules());
  }

  private synchronized void addRoute(Route route) throws IOException {
    Address address = route.address();
    Route former = routes.get(address);
    if (former == null) {
      listeners.add(listen(address, socket -> relay(routeAt(address), socket)));
    } else if (!former.node().equals(route.node())) {
      throw new IllegalArgumentException("that address leads to " + former.node().name());
    }
    routes.put(address, route);
  }

  private synchronized Route routeAt(Address address) {
    return Objects.requireNonNull(routes.get(address));
  }

  private void relay(Route route, Socket socket) throws IOException, InterruptedException {
    Party caller = route.sender();
    ByteBuf head = Unpooled.buffer();
    while (caller == null) {
      if (head.writeBytes(socket.getInputStream(), PREAMBLE_READ_BYTES) < 0) {
        throw new EOFException("no preamble");
      }
      Preamble preamble = Preamble.read(head.duplicate());
      caller = preamble == null ? null : new Party(preamble.name(), preamble.role());
    }
    socket.setSoTimeout(0);
    Connection connection = new Connection(caller, socket, route.node(), room);
    try (connection) {
      inForce.attach(connection);
      connection.relay(route.target(), ByteBufUtil.getBytes(head), inForce::inspect);
    } finally {
      inForce.detach(connection);
    }
  }

  @Override
  public synchronized void close() {
    Sockets.close(control);
    listeners.forEach(Sockets::close);
    inForce.closeAll();
  }
}
