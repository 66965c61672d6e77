package dev.rangefence.client.routing;

import dev.rangefence.client.links.Connections;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.NameQuery;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks a server that works where one that does not answer has gone. */
final class NameAsker {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Caller<NameQuery> caller;
  private final Loop loop;
  private final Connections connections;

  NameAsker(Network network, Loop loop, Connections connections) {
    this.caller = new Caller<>(network, NameQuery.PROTOCOL, loop);
    this.loop = loop;
    this.connections = connections;
  }

  /** For any thread. The future fails if no other server answers. */
  CompletableFuture<List<String>> ask(Address lost) {
    return CompletableFuture.supplyAsync(() -> connections.workingOtherThan(lost), loop)
        .thenCompose(other -> caller.call(other.orElseThrow(), new NameQuery.Ask(lost), TIMEOUT))
        .thenApply(reply -> ((NameQuery.Found) reply).ipAddresses());
  }

  void close() {
    caller.close();
  }
}
