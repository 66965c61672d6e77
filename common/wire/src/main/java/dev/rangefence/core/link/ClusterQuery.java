package dev.rangefence.core.link;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.time.Loop;
import org.jspecify.annotations.Nullable;

/** Asks a node which cluster it belongs to. It is the only thing that two clusters may say. */
public sealed interface ClusterQuery {
  Protocol<ClusterQuery> PROTOCOL =
      Protocol.of("cluster", 1, ClusterQuery.class, Role.values())
          .servedBy(Role.CONTROLLER, Role.CACHE)
          .openTo(Protocol.Audience.ANYONE)
          .withMaxFrameBytes(16 << 10);

  static void serve(Server server, Loop loop, Affiliation affiliation) {
    server.answer(PROTOCOL, loop, (caller, request) -> completedFuture(affiliation.describe()));
  }

  @Tag(1)
  record Ask() implements ClusterQuery {}

  @Tag(2)
  record Member(@Nullable ClusterId cluster, Affiliation.SignOfLife alive)
      implements ClusterQuery {}
}
