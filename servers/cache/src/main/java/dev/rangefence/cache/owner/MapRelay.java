package dev.rangefence.cache.owner;

import static java.util.stream.Collectors.toCollection;

import dev.rangefence.control.lease.MapHistory;
import dev.rangefence.core.Address;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Passes large map updates from server to server, so that the controller does not send a whole map
 * to each of a thousand. Updates are committed facts, so any source is as good as any other.
 */
final class MapRelay {
  static final Protocol<Message> PROTOCOL = Protocol.of("map-relay", 1, Message.class, Role.CACHE);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A range is out while a poll waits for a dead peer. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(300);

  /** Each costs the lease's loop a handshake, and renewals must get their turn in between. */
  private static final int POLLED_AT_ONCE = 32;

  sealed interface Message {}

  @Tag(1)
  record Since(long epoch) implements Message {}

  @Tag(2)
  record Update(MapUpdate update) implements Message {}

  private final MapHistory history;
  private final Caller<Message> caller;
  private boolean fetching;

  MapRelay(MapHistory history, Network network, Server server, Loop loop) {
    this.history = history;
    this.caller = new Caller<>(network, PROTOCOL, loop);
    server.answer(
        PROTOCOL,
        loop,
        (peer, request) ->
            request instanceof Since(long epoch)
                ? CompletableFuture.completedFuture(new Update(history.since(epoch)))
                : CompletableFuture.failedFuture(new IllegalArgumentException("not a request")));
  }

  /** If this fails, the controller names another peer with its next renewal. */
  void fetch(Address peer, Consumer<MapUpdate> onUpdate) {
    if (fetching) {
      return;
    }
    fetching = true;
    ask(peer, TIMEOUT, onUpdate).whenComplete((_, _) -> fetching = false);
  }

  /** Catches up with what any peer has heard. It completes normally, whoever is silent. */
  CompletableFuture<Void> poll(CacheServer self, Consumer<MapUpdate> onUpdate) {
    Queue<Address> peers =
        history.map().servers().stream()
            .map(CacheServer::address)
            .filter(peer -> !peer.equals(self.address()))
            .distinct()
            .collect(toCollection(ArrayDeque::new));
    return CompletableFuture.allOf(
        Stream.generate(() -> pollInTurn(peers, onUpdate))
            .limit(POLLED_AT_ONCE)
            .toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> pollInTurn(Queue<Address> peers, Consumer<MapUpdate> onUpdate) {
    Address peer = peers.poll();
    return peer == null
        ? CompletableFuture.completedFuture(null)
        : ask(peer, POLL_TIMEOUT, onUpdate).thenCompose(_ -> pollInTurn(peers, onUpdate));
  }

  private CompletableFuture<Void> ask(
      Address peer, Duration timeout, Consumer<MapUpdate> onUpdate) {
    return caller
        .call(peer, new Since(history.map().epoch()), timeout)
        .handle((reply, _) -> {
          caller.disconnect(peer);
          if (reply instanceof Update(MapUpdate update)) {
            onUpdate.accept(update);
          }
          return null;
        });
  }

  void close() {
    caller.close();
  }
}
