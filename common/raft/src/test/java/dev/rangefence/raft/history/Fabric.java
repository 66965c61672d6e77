package dev.rangefence.raft.history;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The network between a trial's processes. They know each other by made-up addresses, which can
 * pass from one process to another; the bytes go over real sockets. A cut holds messages back, in
 * order. Replies that it holds still arrive if their sender has died meanwhile.
 */
final class Fabric {
  private record Direction(NodeProcess from, NodeProcess to) {}

  private final Map<Address, NodeProcess> listeners = new ConcurrentHashMap<>();
  private final Set<Direction> held = ConcurrentHashMap.newKeySet();
  private final Set<String> isolated = ConcurrentHashMap.newKeySet();
  private final Set<String> outOfRaft = ConcurrentHashMap.newKeySet();
  private final Set<Connection<?>> connections = ConcurrentHashMap.newKeySet();
  private volatile Predicate<NodeProcess> side = _ -> true;

  /** New connections to the process's address reach it, whoever had that address before. */
  void listen(NodeProcess process) {
    listeners.put(process.member.address(), process);
  }

  void stopListening(NodeProcess process) {
    listeners.remove(process.member.address(), process);
  }

  /** Holds what {@code from} sends to {@code to}, but not what goes the other way. */
  void hold(NodeProcess from, NodeProcess to) {
    held.add(new Direction(from, to));
  }

  /** Cuts the processes on one side from all others, those that start later included. */
  void partition(Predicate<NodeProcess> side) {
    this.side = side;
  }

  /** Cuts off every process of this name, those that start later included. */
  void isolate(String name) {
    isolated.add(name);
  }

  /** Loses appends and requests for votes to or from {@code name}, and lets admission talk. */
  void loseRaftMessages(String name) {
    outOfRaft.add(name);
  }

  void rejoin(String name) {
    isolated.remove(name);
    connections.forEach(connection -> connection.loop.execute(connection::flow));
  }

  /** Delivers the replies that {@code process} is waiting for, and goes on holding later ones. */
  void releaseRepliesTo(NodeProcess process) {
    connections.stream()
        .filter(connection -> connection.dialer.equals(process))
        .forEach(connection -> connection.loop.execute(() -> runAll(connection.inbound)));
  }

  void heal() {
    held.clear();
    side = _ -> true;
    isolated.clear();
    outOfRaft.clear();
    connections.forEach(connection -> connection.loop.execute(connection::flow));
  }

  Network networkOf(NodeProcess dialer, Network real) {
    return new Network() {
      @Override
      public Affiliation affiliation() {
        return real.affiliation();
      }

      @Override
      public <M> Link<M> connect(
          Address address, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
        NodeProcess target = listeners.get(address);
        Connection<M> connection =
            new Connection<>(dialer, target == null ? dialer : target, loop, receiver);
        if (target == null) {
          loop.execute(() -> receiver.onClosed(Closure.lost("connection refused")));
        } else {
          connections.add(connection);
          connection.link = real.connect(target.socket(), protocol, loop, connection);
        }
        return connection;
      }
    };
  }

  private boolean passes(NodeProcess from, NodeProcess to) {
    return side.test(from) == side.test(to)
        && !isolated.contains(from.name())
        && !isolated.contains(to.name())
        && !held.contains(new Direction(from, to));
  }

  private static void runAll(Queue<Runnable> events) {
    while (!events.isEmpty()) {
      events.remove().run();
    }
  }

  /** Stands between a dialer and its real link, on the dialer's loop. */
  private final class Connection<M> implements Link<M>, Receiver<M> {
    final NodeProcess dialer;
    final NodeProcess target;
    final Loop loop;
    final Receiver<M> receiver;
    final Queue<Runnable> outbound = new ArrayDeque<>();
    final Queue<Runnable> inbound = new ArrayDeque<>();

    /** Null if nobody listened. */
    @Nullable Link<M> link;

    Connection(NodeProcess dialer, NodeProcess target, Loop loop, Receiver<M> receiver) {
      this.dialer = dialer;
      this.target = target;
      this.loop = loop;
      this.receiver = receiver;
    }

    void flow() {
      if (passes(dialer, target)) {
        runAll(outbound);
      }
      if (passes(target, dialer)) {
        runAll(inbound);
      }
    }

    @Override
    public void send(long call, M request) {
      Link<M> real = link;
      if (real != null && dialer.alive() && !isLost(request)) {
        outbound.add(() -> real.send(call, request));
        if (passes(dialer, target)) {
          runAll(outbound);
        }
      }
    }

    @Override
    public void onOpen() {
      arrive(receiver::onOpen);
    }

    @Override
    public void onMessage(long call, M reply) {
      if (target.alive()) {
        arrive(() -> receiver.onMessage(call, reply));
      }
    }

    @Override
    public void onWritable() {
      arrive(receiver::onWritable);
    }

    @Override
    public void onClosed(Closure why) {
      arrive(() -> end(why));
    }

    @Override
    public void close() {
      outbound.clear();
      inbound.clear();
      if (link != null) {
        link.close();
        loop.execute(() -> end(Closure.lost("closed by this end")));
      }
    }

    private boolean isLost(M request) {
      return request.getClass().getSimpleName().equals("Call")
          && (outOfRaft.contains(dialer.name()) || outOfRaft.contains(target.name()));
    }

    private void arrive(Runnable event) {
      inbound.add(event);
      flow();
    }

    private void end(Closure why) {
      if (connections.remove(this)) {
        receiver.onClosed(why);
      }
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public Peer peer() {
      return requireNonNull(link).peer();
    }

    @Override
    public boolean writable() {
      return link != null && link.writable();
    }

    @Override
    public void pauseReads(boolean paused) {
      if (link != null) {
        link.pauseReads(paused);
      }
    }
  }
}
