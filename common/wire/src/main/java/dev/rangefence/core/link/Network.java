package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Opens links, in the name of one process. */
public interface Network {
  /**
   * Starts to connect, and returns at once. Call it on {@code loop}, where the link will live.
   * Within a few seconds the receiver hears either {@code onOpen} or {@code onClosed}.
   */
  <M> Link<M> connect(Address address, Protocol<M> protocol, Loop loop, Receiver<M> receiver);

  /**
   * Has {@code source} asked, on any thread, for the IP addresses of a host name that does not
   * answer. Later connections try those too. A network that looks up no names ignores it.
   */
  default void alsoLookUpWith(Function<Address, CompletableFuture<List<String>>> source) {}

  /** The cluster that these links are confined to. */
  Affiliation affiliation();

  /** That cluster's controllers, as far as this process has heard. */
  default KnownControllers controllers() {
    return affiliation().controllers();
  }
}
