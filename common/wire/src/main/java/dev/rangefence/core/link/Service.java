package dev.rangefence.core.link;

import java.util.concurrent.CompletableFuture;

/** Answers a {@link Caller}'s requests, in whatever order they finish. */
@FunctionalInterface
public interface Service<M> {
  /**
   * Runs on the link's loop. The future may complete on any thread, and must complete. A refusal is
   * a reply like any other; an exception closes the link, which leaves the caller in doubt.
   */
  CompletableFuture<? extends M> handle(Peer caller, M request);

  /** Serves {@code link}, and stops reading from it while too many of its requests are open. */
  default Receiver<M> receiver(Link<M> link) {
    return new ServiceReceiver<>(this, link);
  }
}
