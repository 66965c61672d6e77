package dev.rangefence.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.NameQuery;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.NettyServer;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.node.security.UsersQuery;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Host} of real threads and sockets. Close it after its role. */
public final class NodeHost implements Host, AutoCloseable {
  private static final long WATCH_NANOS = 100_000_000;

  private final HostSettings settings;
  private final MeterRegistry meters;
  private final Network network;
  private final List<Loops> threads = new CopyOnWriteArrayList<>();
  private final Loops own;
  private final Map<String, HealthCheck> checks = new ConcurrentSkipListMap<>();
  private final Map<String, HealthCheck> notes = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile Supplier<List<Address>> cacheServers = List::of;
  private volatile BooleanSupplier takesUsers = () -> true;
  private volatile boolean started;
  private volatile boolean everReady;
  private volatile boolean draining;
  private volatile boolean closing;
  private volatile @Nullable Throwable uncaught;
  private @Nullable NettyServer server;

  public NodeHost(HostSettings settings, MeterRegistry meters) {
    this.settings = settings;
    this.meters = meters;
    this.network = new NettyNetwork(settings.identity(), settings.security());
    network.affiliation().stopAdopting();
    this.own = new Loops("host", 1);
    threads.add(own);
    Gauge.builder("rangefence.node.ready", () -> about().state() == About.State.UP ? 1 : 0)
        .description("1 while the node passes its health checks")
        .register(meters);
    // The cluster still needs a controller or a storage node that admits no user.
    boolean servesUsers = identity().role() == Role.CACHE || identity().role() == Role.GATEWAY;
    (servesUsers ? checks : notes).put("logins", Tls.of(security()).fence()::problem);
  }

  @Override
  public Identity identity() {
    return settings.identity();
  }

  @Override
  public Security security() {
    return settings.security();
  }

  @Override
  public String zone() {
    return settings.zone();
  }

  @Override
  public Address address() {
    return settings.advertise();
  }

  @Override
  public Address listenAddress() {
    return settings.listen();
  }

  @Override
  public List<Address> controllers() {
    return settings.controllers();
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public synchronized Server server() {
    if (server == null) {
      server =
          NettyServer.bind(
              settings.listen(),
              identity(),
              network.affiliation(),
              security(),
              this::takesUsersOf,
              own);
      long files =
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount();
      server.limitConnectionsTo(files - files / 4); // The rest is for files, and for dialling.
      server.answer(About.PROTOCOL, loop(), (_, _) -> CompletableFuture.completedFuture(about()));
      server.answer(NameQuery.PROTOCOL, loop(), new ServerNames(() -> cacheServers.get()));
      server.answer(
          UsersQuery.PROTOCOL,
          loop(),
          (caller, question) ->
              CompletableFuture.completedFuture(UsersQuery.answer(security(), caller, question)));
    }
    return server;
  }

  /**
   * A storage node may have been down during a withdrawal, and can give a backup by itself. A cache
   * server needs no such rule, since it serves no key before the controllers have welcomed it.
   */
  private boolean takesUsersOf(Protocol<?> protocol) {
    boolean mayHaveMissedOne =
        identity().role() == Role.STORAGE
            && protocol.audience() == Protocol.Audience.MEMBERS
            && !Tls.of(security()).fence().hasHeardController();
    return !mayHaveMissedOne && takesUsers.getAsBoolean();
  }

  /** The host's own thread, for light work that belongs to no role. */
  public Loop loop() {
    return own.list().getFirst();
  }

  @Override
  public List<Loop> newLoops(String name, int count) {
    Loops loops = new Loops(name, count);
    threads.add(loops);
    loops.list().forEach(loop -> loop.execute(this::failOnUncaught));
    return loops.list();
  }

  /** Thread by thread, since a node may be linked into a process that is not ours. */
  private void failOnUncaught() {
    Thread.currentThread()
        .setUncaughtExceptionHandler((thread, bug) -> {
          uncaught = bug; // First, since the rest needs memory.
          fail(new IllegalStateException(thread.getName() + ": " + bug, bug));
        });
  }

  @Override
  public MeterRegistry meters() {
    return meters;
  }

  @Override
  public void addHealthCheck(String name, HealthCheck check) {
    checks.put(name, check);
  }

  @Override
  public void addHealthNote(String name, HealthCheck note) {
    notes.put(name, note);
  }

  @Override
  public void advertiseCacheServers(Supplier<List<Address>> cacheServers) {
    this.cacheServers = cacheServers;
  }

  @Override
  public void fail(Throwable cause) {
    failure.complete(cause);
  }

  /** Completes with the first cause that was given to {@link #fail}. */
  public CompletableFuture<Throwable> failure() {
    return failure;
  }

  /**
   * Waits until the node has failed, also if there was no memory to say so, or a loop has died.
   *
   * @return the cause, or null if the host was closed first
   */
  public @Nullable Throwable awaitFailure() {
    while (!failure.isDone()) {
      boolean loopEnded = threads.stream().anyMatch(Loops::hasEndedLoop);
      Throwable bug = uncaught;
      if (closing) {
        return null;
      } else if (bug != null || loopEnded) {
        fail(bug != null ? bug : new IllegalStateException("an event loop has ended"));
      } else {
        LockSupport.parkNanos(WATCH_NANOS);
      }
    }
    return failure.join();
  }

  /** Says that the role has added all its health checks. Until then the node is not ready. */
  public void markStarted() {
    started = true;
  }

  public void markDraining() {
    draining = true;
  }

  /**
   * For a server that the controllers do not always know, so that it could miss a withdrawal. If
   * the condition is false now, the links of clients and gateways end. It holds only under TLS.
   */
  public synchronized void takeUsersWhile(BooleanSupplier condition) {
    takesUsers = condition;
    if (server != null && security().enabled() && !condition.getAsBoolean()) {
      server.closeLinksOfUsers();
    }
  }

  /** Runs the health checks, and describes the node. */
  public About.Answer about() {
    boolean checksAreIn = started;
    List<String> problems = lines(checks).toList();
    return new About.Answer(
        clusterName(),
        name(),
        identity().role(),
        zone(),
        ProcessHandle.current().pid(),
        state(checksAreIn && problems.isEmpty()),
        some(Stream.concat(problems.stream(), lines(notes)).toList()),
        some(network.controllers().and(controllers())),
        some(cacheServers.get()));
  }

  private static Stream<String> lines(Map<String, HealthCheck> named) {
    return named.entrySet().stream()
        .flatMap(c -> c.getValue().problem().map(why -> c.getKey() + ": " + why).stream());
  }

  private About.State state(boolean ready) {
    if (draining) {
      return About.State.DRAINING;
    } else if (ready) {
      everReady = true;
      return About.State.UP;
    }
    return everReady ? About.State.UNHEALTHY : About.State.STARTING;
  }

  private static <T> List<T> some(List<T> all) {
    return all.stream().limit(About.MOST_LISTED).toList();
  }

  @Override
  public synchronized void close() {
    closing = true;
    if (server != null) {
      server.close();
    }
    threads.reversed().forEach(Loops::close);
  }
}
