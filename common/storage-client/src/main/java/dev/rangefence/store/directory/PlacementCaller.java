package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.KnownControllers;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.PlacementMessage.Duties;
import dev.rangefence.store.directory.PlacementMessage.NotLeader;
import dev.rangefence.store.directory.PlacementMessage.Routes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls one of the controllers, and learns from each result which to call next. One loop only. */
public final class PlacementCaller implements AutoCloseable {
  private final Caller<PlacementMessage> caller;
  private final List<Address> seeds;
  private final KnownControllers known;
  private Address next;

  public PlacementCaller(Network network, Loop loop, List<Address> controllers) {
    if (controllers.isEmpty()) {
      throw new IllegalArgumentException("at least one controller's address is needed");
    }
    caller = new Caller<>(network, PlacementMessage.PROTOCOL, loop);
    seeds = List.copyOf(controllers);
    known = network.controllers();
    next = seeds.getFirst();
  }

  /** Makes one attempt. */
  public CompletableFuture<PlacementMessage> call(PlacementMessage request, Duration timeout) {
    Address asked = next;
    return caller
        .call(asked, request, timeout)
        .whenComplete((reply, _) -> {
          switch (reply) {
            case null -> passOver(asked);
            case NotLeader(Address leader, List<Address> controllers) -> {
              known.add(controllers);
              passOver(asked);
              next = leader == null || leader.equals(asked) ? next : leader;
            }
            case Routes routes -> {
              known.add(routes.controllers());
              // Any replica answers a lookup, even one that is cut off and hears nothing new.
              passOver(asked);
            }
            case Duties duties -> known.replace(duties.controllers());
            default -> {}
          }
        });
  }

  /** The controllers last heard of, and those known from the start. */
  public List<Address> controllers() {
    return known.and(seeds);
  }

  private void passOver(Address asked) {
    if (next.equals(asked)) {
      List<Address> candidates = controllers();
      next = candidates.get((candidates.indexOf(asked) + 1) % candidates.size());
    }
  }

  @Override
  public void close() {
    caller.close();
  }
}
