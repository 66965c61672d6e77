package dev.rangefence.client.routing;

import dev.rangefence.client.links.Connection;
import dev.rangefence.client.links.ConnectionListener;
import dev.rangefence.client.links.Connections;
import dev.rangefence.client.links.RelayedLink;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes writes round a cut link, through another cache server (C11). A detour is a {@link
 * Connection} to the owner like any other, but over a {@link RelayedLink}. So a write has the same
 * outcomes and the same deadline on it, and none is sent before the owner has answered that way.
 *
 * <p>Most silences are short, or are the owner's own, so a detour is tried only after a while. Each
 * try goes through the next server, since a relay may be cut off too.
 */
public final class Detours implements ConnectionListener {
  private static final long PATIENCE_NANOS = 500_000_000;

  /** From when a write finds an owner out of reach, until one finds that it is not. */
  private final class Cut {
    final long sinceNanos = loop.clock().nanos();
    int nextRelay = loop.random().nextInt();
  }

  private final Network network;
  private final Loop loop;
  private final Router router;
  private final Retries retries;
  private final Ticker ticker;
  private final Connections connections;

  private final Map<Address, Cut> cuts = new HashMap<>();

  public Detours(Network network, Loop loop, Router router, Retries retries, Ticker ticker) {
    this.network = network;
    this.loop = loop;
    this.router = router;
    this.retries = retries;
    this.ticker = ticker;
    this.connections = new Connections(this::dial, loop, this);
  }

  /**
   * Returns the direct connection unless it has a problem, or else a detour that works, or null.
   */
  public @Nullable Connection wayTo(Connection direct) {
    Address owner = direct.address();
    if (direct.problem() == null) {
      if (cuts.containsKey(owner) && connections.forgetIfIdle(owner)) {
        cuts.remove(owner);
      }
      return direct;
    }
    direct.watch();
    Cut cut = cuts.computeIfAbsent(owner, out -> new Cut());
    if (loop.clock().nanos() - cut.sinceNanos < PATIENCE_NANOS
        || router.map().servers().size() < 2) {
      return null;
    }
    Connection detour = connections.to(owner);
    if (detour.works()) {
      return detour;
    }
    detour.watch();
    return null;
  }

  private Link<CacheMessage> dial(Address owner, Receiver<CacheMessage> receiver) {
    List<CacheServer> servers = router.map().servers();
    Cut cut = Objects.requireNonNull(cuts.get(owner));
    Address relay = owner;
    for (int i = 0; i < servers.size() && relay.equals(owner); i++) {
      relay = servers.get(Math.floorMod(cut.nextRelay++, servers.size())).address();
    }
    return new RelayedLink(network, loop, relay, owner, receiver);
  }

  /** Says whether it needs another tick. */
  public boolean tick() {
    return !cuts.isEmpty() && connections.tick();
  }

  public void close() {
    connections.closeAll(Closure.lost(Failure.CLOSED.detail()));
  }

  @Override
  public void onAvailabilityChanged(Connection detour) {
    if (detour.closed()) {
      connections.onClosed(detour);
    } else {
      retries.release();
    }
  }

  @Override
  public void onBusy(Connection detour) {
    connections.onBusy(detour);
    ticker.wake();
  }

  // Maps and read leases come by the direct links.

  @Override
  public int numberOpening() {
    return 0;
  }

  @Override
  public void onSending(Connection detour) {}

  @Override
  public void onEpochSeen(Connection detour, long mapEpoch) {}

  @Override
  public void onMapUpdate(Connection detour, MapUpdate update) {}

  @Override
  public void onRecall(int[] keyHashes) {}

  @Override
  public boolean mayPingForLeases() {
    return false;
  }

  @Override
  public void onAllAnswered() {}
}
