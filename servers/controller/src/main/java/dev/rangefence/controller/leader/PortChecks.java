package dev.rangefence.controller.leader;

import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Dials cache servers as a new client would (L8). A server's own links, and its old ones, may work
 * while its port is closed.
 */
final class PortChecks {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Network network;
  private final Loop loop;

  PortChecks(Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
  }

  /** If {@code other} does not answer either, the fault may be this controller's. */
  CompletableFuture<Boolean> isClosed(ServerRecord suspect, ServerRecord other) {
    return answers(suspect).thenCombine(answers(other), (own, others) -> others && !own);
  }

  private CompletableFuture<Boolean> answers(ServerRecord server) {
    Caller<ClusterQuery> caller = new Caller<>(network, ClusterQuery.PROTOCOL, loop);
    return caller
        .call(server.address(), new ClusterQuery.Ask(), PATIENCE)
        .handle((_, failure) -> {
          caller.close();
          return failure == null;
        });
  }
}
