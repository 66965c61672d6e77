package dev.rangefence.controller.leader;

import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.List;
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

  /** If none of {@code others} answers either, the fault may be this controller's. */
  CompletableFuture<Boolean> isClosed(ServerRecord suspect, List<ServerRecord> others) {
    return answers(suspect).thenCombine(anyAnswers(others), (own, any) -> any && !own);
  }

  private CompletableFuture<Boolean> anyAnswers(List<ServerRecord> servers) {
    return servers.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : answers(servers.getFirst())
            .thenCompose(answered ->
                answered
                    ? CompletableFuture.completedFuture(true)
                    : anyAnswers(servers.subList(1, servers.size())));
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
