package dev.rangefence.testkit;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. Messages cross it as bytes, through their real codec. */
final class SimLink<M> implements Link<M> {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
  private static final long WINDOW_BYTES = 4 << 20;

  private final SimWorld world;
  private final SimProcess process;
  private final String remoteName;
  private final Protocol<M> protocol;
  private final Loop loop;
  private final SimWire out;
  private final Queue<Runnable> beforeOpen = new ArrayDeque<>();
  private final Queue<Runnable> unread = new ArrayDeque<>();
  private Receiver<M> receiver = (call, message) -> {};
  private Timer handshake = Timer.NONE;
  private @Nullable SimLink<M> remote;
  private @Nullable ClusterId cluster;
  private @Nullable ClusterId remoteCluster;
  private Timer clusterWatch = Timer.NONE;
  private long backlogBytes;
  private boolean open;
  private boolean closed;
  private boolean readsPaused;

  SimLink(SimWorld world, SimProcess process, String remoteName, Protocol<M> protocol, Loop loop) {
    this.world = world;
    this.process = process;
    this.remoteName = remoteName;
    this.protocol = protocol;
    this.loop = loop;
    this.out = new SimWire(world, process.name(), remoteName);
    process.opened(this);
  }

  void dial(Address address, Receiver<M> receiver) {
    this.receiver = receiver;
    cluster = process.affiliation().id();
    handshake = loop.schedule(HANDSHAKE_TIMEOUT, () -> end(Closure.lost("no handshake in time")));
    out.carry(() -> {
      SimProcess target = world.processAt(address);
      if (target == null) {
        turnDown(Closure.lost("connection refused"));
      } else {
        target.accept(this, protocol, process.identity().in(cluster));
      }
    });
  }

  private static boolean isTooOld(SimProcess node) {
    return !node.version().isAtLeast(ClusterVersion.V0_4);
  }

  void turnDown(Closure why) {
    new SimWire(world, remoteName, process.name()).carry(() -> end(why));
  }

  void accept(SimLink<M> dialer, Function<Link<M>, Receiver<M>> accept) {
    remote = dialer;
    dialer.remote = this;
    cluster = process.affiliation().id();
    boolean adopts = dialer.cluster == null && dialer.process.affiliation().isAdopting();
    remoteCluster = adopts ? cluster : dialer.cluster;
    dialer.remoteCluster = cluster;
    arrive(() -> {
      if (isTooOld(process) != isTooOld(dialer.process)) {
        dialer.turnDown(Closure.TOO_OLD);
        return;
      }
      markOpen();
      out.carry(() -> dialer.arrive(dialer::opened));
      receiver = accept.apply(this);
      receiver.onOpen();
    });
  }

  private void opened() {
    handshake.cancel();
    Closure refusal =
        protocol.isServedBy(peer().role(), process.identity().role())
            ? process.affiliation().checkWelcome(protocol, cluster, peer())
            : Closure.rejected(peer().role() + " does not serve " + protocol.name());
    if (refusal != null) {
      end(refusal);
      return;
    }
    cluster = process.affiliation().idOfLink(cluster, peer());
    markOpen();
    beforeOpen.forEach(Runnable::run);
    beforeOpen.clear();
    receiver.onOpen();
  }

  private void markOpen() {
    open = true;
    clusterWatch = process.affiliation().watch(() -> loop.execute(this::isOver));
    isOver();
  }

  private boolean isOver() {
    if (open && !process.affiliation().permits(protocol, cluster)) {
      end(Affiliation.changed());
    }
    return closed;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Peer peer() {
    return requireNonNull(remote, "the link is not open").process.identity().in(remoteCluster);
  }

  @Override
  public ClusterVersion peerVersion() {
    ClusterVersion theirs = open ? requireNonNull(remote).process.version() : ClusterVersion.V0_3;
    return theirs.isAtLeast(process.version()) ? process.version() : theirs;
  }

  @Override
  public void send(long call, M message) {
    if (world.running() != null && !loop.inLoop()) {
      throw new AssertionError("a link was used off its loop, to send " + message);
    }
    byte[] bytes = protocol.codec().encode(message);
    if (bytes.length > protocol.maxFrameBytes()) {
      throw new IllegalArgumentException("a message of " + bytes.length + " bytes is too large");
    }
    if (isOver()) {
      return;
    }
    backlogBytes += bytes.length;
    process.core().handle(message, bytes.length);
    Runnable transmit =
        () -> out.carry(message, bytes.length, () -> requireNonNull(remote).take(call, bytes));
    if (open) {
      transmit.run();
    } else {
      beforeOpen.add(transmit);
    }
  }

  private void take(long call, byte[] bytes) {
    arrive(() -> {
      requireNonNull(remote).taken(bytes.length);
      M message = protocol.codec().decode(bytes);
      process.core().handle(message, bytes.length);
      receiver.onMessage(call, message);
    });
  }

  private void taken(int bytes) {
    boolean wasFull = !writable();
    backlogBytes -= bytes;
    if (wasFull && writable()) {
      loop.execute(() -> {
        if (!closed) {
          receiver.onWritable();
        }
      });
    }
  }

  /** Where turns cost time, a link has one at a time, or the busiest would pass all the others. */
  private void arrive(Runnable event) {
    unread.add(event);
    if (unread.size() == 1 || process.core().isFree()) {
      loop.execute(this::read);
    }
  }

  private void read() {
    while (!isOver() && !readsPaused && !unread.isEmpty()) {
      unread.remove().run();
    }
  }

  @Override
  public boolean writable() {
    return !closed && backlogBytes < WINDOW_BYTES;
  }

  @Override
  public void pauseReads(boolean paused) {
    readsPaused = paused;
    loop.execute(this::read);
  }

  @Override
  public void close() {
    end(Closure.lost("closed by this end"));
  }

  /** Breaks the connection. Each end finds out in its own time. */
  void reset() {
    out.breakOff();
    world.after(world.random().nextInt(1_000_000), () -> end(Closure.lost("connection reset")));
    SimLink<M> other = remote;
    if (other != null) {
      other.out.breakOff();
      world.after(world.random().nextInt(50_000_000), () -> other.end(Closure.lost("reset")));
    }
  }

  String remoteName() {
    return remoteName;
  }

  private void end(Closure why) {
    if (closed) {
      return;
    }
    closed = true;
    clusterWatch.cancel();
    process.closed(this);
    out.carry(() -> {
      SimLink<M> other = remote;
      if (other != null) {
        other.arrive(() -> other.end(Closure.lost("closed by the other end")));
      }
    });
    loop.execute(() -> receiver.onClosed(why));
  }
}
