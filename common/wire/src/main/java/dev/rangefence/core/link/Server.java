package dev.rangefence.core.link;

import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.function.Function;

/** Accepts links on a process's one port, for any number of protocols. */
public interface Server {
  /**
   * Starts to accept {@code protocol}, from any thread. Each new link lives on one of {@code
   * loops}, taken in turn, where {@code accept} makes its receiver. A later call for the same
   * protocol takes over the links that open from then on.
   */
  <M> void serve(Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept);

  /** Answers each request of {@code protocol} with {@code service}, on {@code loop}. */
  default <M> void answer(Protocol<M> protocol, Loop loop, Service<M> service) {
    serve(protocol, List.of(loop), service::receiver);
  }
}
