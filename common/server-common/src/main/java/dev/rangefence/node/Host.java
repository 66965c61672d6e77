package dev.rangefence.node;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Supplier;

/** The real world, as a server process hands it to its role. Any thread may use it. */
public interface Host {
  Identity identity();

  Security security();

  /** This node's name, such as {@code cache-1}. */
  default String name() {
    return identity().name();
  }

  default String clusterName() {
    return identity().cluster();
  }

  /** Empty unless the operator has named one. */
  String zone();

  /** Where others reach this node. Behind a proxy it is not where the node listens. */
  Address address();

  /** Where this node listens. Only a role that speaks a foreign protocol binds it itself. */
  Address listenAddress();

  /** The controllers that this node was told of when it started. */
  List<Address> controllers();

  Network network();

  /** The node's one port, which the first call opens. */
  Server server();

  /**
   * Starts {@code count} threads, which stop after the role has closed. A broken invariant or an
   * uncaught exception on one of them {@linkplain #fail fails} the node.
   */
  List<Loop> newLoops(String name, int count);

  default Loop newLoop(String name) {
    return newLoops(name, 1).getFirst();
  }

  MeterRegistry meters();

  /** Adds a condition for this node to count as ready. */
  void addHealthCheck(String name, HealthCheck check);

  /** Adds something to say about this node's health that does not keep it from being ready. */
  void addHealthNote(String name, HealthCheck note);

  /** Names some live cache servers to whoever asks this node for a way in. It must not block. */
  void advertiseCacheServers(Supplier<List<Address>> cacheServers);

  /** Ends the node without a drain, because it cannot go on. The user sees the message. */
  void fail(Throwable cause);
}
