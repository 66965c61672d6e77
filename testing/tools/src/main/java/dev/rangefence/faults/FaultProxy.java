package dev.rangefence.faults;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.MalformedException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Relays one loopback port for each node of a local cluster, under the rules that {@link Faults}
 * sets. The transport's preamble says who opened a connection; all that follows is opaque here, so
 * faults work under TLS too. Its threads do not keep a process alive.
 *
 * <p>Event loops serve every ready socket in turn, so no connection waits for long behind others.
 * Virtual threads do not: while their carriers are busy, a new one may not start for seconds.
 */
public final class FaultProxy implements AutoCloseable {
  private static final Logger LOG = System.getLogger(FaultProxy.class.getName());
  private static final int LOOPS = 2;
  private static final int BACKLOG = 1024;

  private final RulesInForce inForce = new RulesInForce();
  private final AtomicLong queuedInAllBytes = new AtomicLong();
  private final Map<Address, AtomicReference<Route>> routes = new HashMap<>();
  private final ThreadFactory threads = new DefaultThreadFactory("fault-proxy", true);
  private final ServerSocket control;
  private final EventLoopGroup loops;

  private FaultProxy(int controlPort) throws IOException {
    control = new ServerSocket(controlPort, BACKLOG, hostOf(Address.loopback(controlPort)));
    loops = new MultiThreadIoEventLoopGroup(LOOPS, threads, NioIoHandler.newFactory());
    threads.newThread(this::takeCommands).start();
  }

  /** Starts with no routes, and takes commands on a loopback port. Port 0 picks a free one. */
  public static FaultProxy start(int controlPort) throws IOException {
    return new FaultProxy(controlPort);
  }

  public Address controlAddress() {
    return Address.loopback(control.getLocalPort());
  }

  private static InetAddress hostOf(Address address) {
    InetAddress host = InetAddress.ofLiteral(address.host());
    if (!host.isLoopbackAddress()) {
      throw new IllegalArgumentException("the proxy listens on loopback only");
    }
    return host;
  }

  private void takeCommands() {
    while (!control.isClosed()) {
      try {
        Socket accepted = control.accept();
        threads.newThread(() -> serve(accepted)).start();
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "could not accept a connection", e);
      }
    }
  }

  private void serve(Socket accepted) {
    try (accepted) {
      answer(accepted);
    } catch (IOException | MalformedException e) {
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
    AtomicReference<Route> current = routes.get(route.address());
    if (current == null) {
      current = new AtomicReference<>(route);
      listen(route.address(), current::get);
      routes.put(route.address(), current);
    }
    Party node = Objects.requireNonNull(current.get()).node();
    if (!node.equals(route.node())) {
      throw new IllegalArgumentException("that address leads to " + node.name());
    }
    current.set(route);
  }

  private void listen(Address address, Supplier<Route> route) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel accepted) {
                    greet(route.get(), accepted);
                  }
                })
            .bind(hostOf(address), address.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
  }

  private void greet(Route route, SocketChannel accepted) {
    Connection.fixReadSize(accepted);
    Party sender = route.sender();
    if (sender == null) {
      accepted.pipeline().addLast(new Greeting(caller -> relay(route, caller, accepted)));
    } else {
      relay(route, sender, accepted);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  private void relay(Route route, Party caller, SocketChannel accepted) {
    Connection connection = new Connection(caller, accepted, route.node(), queuedInAllBytes);
    inForce.attach(connection);
    connection.relay(route.target(), inForce::inspect).thenRun(() -> inForce.detach(connection));
  }

  /** Closes every connection too. */
  @Override
  public void close() throws IOException {
    control.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
