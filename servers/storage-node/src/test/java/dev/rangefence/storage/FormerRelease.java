package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.link.Service;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.PlacementMessage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stands before placement, so that a cluster leaves the data of 0.4.0: no fates and no ends. */
final class FormerRelease {
  boolean onControllers;
  boolean onStorage;

  Server before(Server controller) {
    return new Server() {
      @Override
      public <M> void serve(
          Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {
        controller.serve(protocol, loops, accept);
      }

      @Override
      @SuppressWarnings("unchecked")
      public <M> void answer(Protocol<M> protocol, Loop loop, Service<M> service) {
        controller.answer(
            protocol,
            loop,
            (Peer caller, M request) ->
                intercept(request)
                    .map(reply -> (CompletableFuture<M>) reply)
                    .orElseGet(() -> (CompletableFuture<M>) service.handle(caller, request)));
      }
    };
  }

  private Optional<CompletableFuture<?>> intercept(Object request) {
    boolean isNew =
        request instanceof PlacementMessage.Ends
            || request instanceof PlacementMessage.Leftover
            || request instanceof PlacementMessage.NewFolder;
    if (onStorage && request instanceof PlacementMessage.Ends) {
      return Optional.of(completedFuture(new PlacementMessage.Done()));
    } else if (onControllers && isNew) {
      return Optional.of(CompletableFuture.failedFuture(new IllegalStateException("unknown tag")));
    } else if (onControllers
        && request instanceof PlacementMessage.SavePoint(GroupPoint point)
        && Fate.isOne(point)) {
      return Optional.of(completedFuture(new PlacementMessage.Witnessed(point)));
    }
    return Optional.empty();
  }
}
