package dev.rangefence.client.links;

import dev.rangefence.client.operations.Failure;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** At most one connection to each server, opened when first needed and again after a loss. */
public final class Connections {

  private static final class Slot {
    Connection connection;
    final Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500));
    long reopenAtNanos;

    Slot(Connection connection, long nowNanos) {
      this.reopenAtNanos = nowNanos;
      this.connection = connection;
    }
  }

  private static final int RECENT = 64;

  private final @Nullable Connection[] recent = new Connection[RECENT];
  private final @Nullable CacheServer[] recentServers = new CacheServer[RECENT];
  private final Connection.Dialer dialer;
  private final Loop loop;
  private final ConnectionListener listener;
  private final Map<Address, Slot> slots = new LinkedHashMap<>();
  private final Queue<Connection> busy = new ArrayDeque<>();

  public Connections(Connection.Dialer dialer, Loop loop, ConnectionListener listener) {
    this.dialer = dialer;
    this.loop = loop;
    this.listener = listener;
  }

  /** As {@link #to(Address)}, but with no hashing of the address, since each key comes this way. */
  @SuppressWarnings({"ReferenceEquality", "PMD.CompareObjectsWithEquals"}) // Only a shortcut.
  public Connection to(CacheServer server) {
    int at = (int) server.id() & (RECENT - 1);
    Connection connection = recent[at];
    if (connection == null || connection.closed() || recentServers[at] != server) {
      connection = to(server.address());
      recentServers[at] = server;
      recent[at] = connection;
    }
    return connection;
  }

  /** The result has a {@link Connection#problem} from a loss until a new link has opened. */
  public Connection to(Address address) {
    Slot slot = slots.get(address);
    if (slot == null) {
      slot = new Slot(open(address, null), loop.clock().nanos());
      slots.put(address, slot);
    } else if (slot.connection.closed() && loop.clock().nanos() - slot.reopenAtNanos >= 0) {
      slot.connection = open(address, slot.connection.problem());
    }
    return slot.connection;
  }

  /** Returns the first of the servers with no problem, counting round from {@code start}. */
  public @Nullable Connection firstUsable(List<CacheServer> servers, long start) {
    for (int i = 0; i < servers.size(); i++) {
      Connection connection = usable(servers.get(Math.floorMod(start + i, servers.size())));
      if (connection != null) {
        return connection;
      }
    }
    return null;
  }

  public @Nullable Connection usable(CacheServer server) {
    Connection connection = to(server.address());
    return connection.problem() == null ? connection : null;
  }

  /** The address of the oldest link that works. It opens nothing. */
  public Optional<Address> workingOtherThan(Address address) {
    return slots.values().stream()
        .map(slot -> slot.connection)
        .filter(connection -> connection.works() && !connection.address().equals(address))
        .map(Connection::address)
        .findFirst();
  }

  private Connection open(Address address, @Nullable Failure lastProblem) {
    return new Connection(address, dialer, loop, listener, lastProblem);
  }

  /** Why {@code address} last failed, if it has and still stands so. It opens nothing. */
  public @Nullable Failure problemAt(Address address) {
    Slot slot = slots.get(address);
    return slot == null ? null : slot.connection.problem();
  }

  /** A link that worked is reopened at once. Otherwise the pause doubles, with jitter. */
  public void onClosed(Connection connection) {
    Slot slot = slots.get(connection.address());
    if (slot != null) {
      slot.reopenAtNanos = loop.clock().nanos();
      if (connection.worked()) {
        slot.backoff.reset();
      } else {
        slot.reopenAtNanos += slot.backoff.nextNanos(loop.random());
      }
    }
  }

  public void onBusy(Connection connection) {
    busy.add(connection);
  }

  /** Ticks only the connections with work, and says whether any has some left. */
  public boolean tick() {
    for (int due = busy.size(); due > 0 && !busy.isEmpty(); due--) {
      Connection connection = busy.remove();
      boolean again = true; // Also if its tick throws.
      try {
        again = connection.tick();
      } finally {
        if (again) {
          busy.add(connection);
        }
      }
    }
    return !busy.isEmpty();
  }

  /** Says whether it could: that no connection needs the next tick. */
  public boolean stopTicking() {
    for (Connection connection : busy) {
      if (connection.isExpecting()) {
        return false;
      }
    }
    busy.forEach(Connection::stopTicking);
    busy.clear();
    return true;
  }

  /** Forgets the idle connections to all but {@code wanted}. */
  public void retain(Set<Address> wanted) {
    for (Slot slot : List.copyOf(slots.values())) {
      if (slot.connection.idle() && !wanted.contains(slot.connection.address())) {
        slots.remove(slot.connection.address());
        slot.connection.close(Closure.lost("the server has left the cluster"));
      }
    }
  }

  /** Closes the connection to {@code address} unless it has work, and says whether none is left. */
  public boolean forgetIfIdle(Address address) {
    Slot slot = slots.get(address);
    if (slot != null && mayYetBeAnswered(slot.connection)) {
      return false;
    } else if (slot != null) {
      slots.remove(address);
      slot.connection.close(Closure.lost("the link is no longer needed"));
    }
    return true;
  }

  /** A silent one too: to close it would leave its writes unknown. */
  private static boolean mayYetBeAnswered(Connection connection) {
    return !connection.closed() && connection.worked() && connection.isExpecting();
  }

  /** Lets the next use of each closed connection's address open a new one at once. */
  public void forgetClosed() {
    slots.values().removeIf(slot -> slot.connection.closed());
  }

  public void closeAll(Closure why) {
    for (Slot slot : List.copyOf(slots.values())) {
      slot.connection.close(why);
    }
  }
}
