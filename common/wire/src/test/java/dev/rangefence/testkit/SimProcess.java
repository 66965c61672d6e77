package dev.rangefence.testkit;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** One run of one program, on a machine of its own. To restart it, ask the world for a new one. */
public final class SimProcess implements Network, Server {
  private record Served<M>(List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {}

  private final SimWorld world;
  private final SimClock clock;
  private final SimCore core;
  private final List<SimLoop> loops = new ArrayList<>();
  private final Map<String, Served<?>> served = new HashMap<>();
  private final Set<SimLink<?>> links = new LinkedHashSet<>();
  private final Affiliation affiliation = new Affiliation();
  private ClusterVersion version = ClusterVersion.CURRENT;
  private Peer identity;
  private int accepted;
  private int dials;
  private boolean crashed;
  private boolean paused;
  private long suspendedAtNanos = -1;

  SimProcess(SimWorld world, String name, Role role) {
    this.world = world;
    this.identity = Peer.trusted("simulated", name, role);
    this.clock = new SimClock(world);
    this.core = new SimCore(world);
    loops.add(new SimLoop(world, this));
  }

  public String name() {
    return identity.name();
  }

  public Peer identity() {
    return identity.in(affiliation.id());
  }

  @Override
  public Affiliation affiliation() {
    return affiliation;
  }

  /** Changes what later links learn about this process, such as its cluster or its rights. */
  public void appearAs(Peer peer) {
    identity = peer;
  }

  /** Makes this process's links agree on nothing newer than {@code release}. */
  public SimProcess runRelease(ClusterVersion release) {
    version = release;
    return this;
  }

  ClusterVersion version() {
    return version;
  }

  public Address address() {
    return SimWorld.addressOf(name());
  }

  public SimClock clock() {
    return clock;
  }

  public SimCore core() {
    return core;
  }

  /** The process's first loop. */
  public Loop loop() {
    return loops.get(0);
  }

  public Loop newLoop() {
    SimLoop loop = new SimLoop(world, this);
    loops.add(loop);
    return loop;
  }

  /** Runs {@code task} right now, as if it were a task of the first loop. */
  public void run(Runnable task) {
    world.runOn(loops.get(0), task);
  }

  /** Like {@link #run}, with a result. */
  @SuppressWarnings("NullAway") // The task has run by the time the result is read.
  public <T> T call(Supplier<T> task) {
    AtomicReference<T> result = new AtomicReference<>();
    run(() -> result.set(task.get()));
    return result.get();
  }

  /** Stops all tasks, as SIGSTOP does. Clocks run on, and messages pile up. */
  public void pause() {
    paused = true;
  }

  /** Like {@link #pause}, but the monotonic clock misses the time, as on a suspended machine. */
  public void suspend() {
    if (!paused) {
      paused = true;
      suspendedAtNanos = world.nowNanos();
    }
  }

  public void resume() {
    if (suspendedAtNanos >= 0) {
      clock.forget(world.nowNanos() - suspendedAtNanos);
      suspendedAtNanos = -1;
    }
    paused = false;
    loops.forEach(SimLoop::wake);
  }

  /** Ends the process, as SIGKILL does. What it had sent is still delivered. */
  public void crash() {
    crashed = true;
    links().forEach(SimLink::close);
  }

  public boolean crashed() {
    return crashed;
  }

  public boolean running() {
    return !crashed && !paused;
  }

  @Override
  public <M> Link<M> connect(
      Address address, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    SimLink<M> link = new SimLink<>(world, this, address.host(), protocol, loop);
    link.dial(address, receiver);
    dials++;
    return link;
  }

  /** How many links it has tried to open. */
  public int dials() {
    return dials;
  }

  @Override
  public <M> void serve(
      Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {
    served.put(protocol.name(), new Served<>(loops, accept));
  }

  /** Turns new links of this protocol down, as a process of a release without it does. */
  public void stopServing(Protocol<?> protocol) {
    served.remove(protocol.name());
  }

  @SuppressWarnings("unchecked") // A protocol's name decides its type of message.
  <M> void accept(SimLink<M> dialer, Protocol<M> protocol, Peer caller) {
    Served<M> service = (Served<M>) served.get(protocol.name());
    Closure mismatch = Affiliation.mismatch(protocol, caller.clusterId(), name(), affiliation.id());
    if (crashed || service == null) {
      dialer.turnDown(Closure.lost("connection refused"));
    } else if (!protocol.callers().contains(caller.role())) {
      dialer.turnDown(Closure.rejected(caller.role() + " may not speak " + protocol.name()));
    } else if (mismatch != null) {
      dialer.turnDown(mismatch);
    } else {
      Loop loop = service.loops().get(accepted++ % service.loops().size());
      new SimLink<>(world, this, caller.name(), protocol, loop).accept(dialer, service.accept());
    }
  }

  List<SimLoop> loops() {
    return loops;
  }

  List<SimLink<?>> links() {
    return List.copyOf(links);
  }

  void opened(SimLink<?> link) {
    links.add(link);
  }

  void closed(SimLink<?> link) {
    links.remove(link);
  }
}
