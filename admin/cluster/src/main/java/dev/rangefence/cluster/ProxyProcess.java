package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.FaultProxy;
import dev.rangefence.faults.Faults;
import dev.rangefence.faults.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The fault proxy of a local cluster, in a process of its own so that it outlives each command. */
final class ProxyProcess {
  /** With a carrier thread for each core, waking them takes most of the proxy's CPU. */
  private static final List<String> JVM_OPTIONS =
      List.of("-Xmx768m", "-Djdk.virtualThreadScheduler.parallelism=2");

  private static final RoleSpec OPTIONS = new RoleSpec(1, Map.of(), JVM_OPTIONS, List.of());

  private final FolderProcess process;
  private final int controlPort;

  ProxyProcess(Path clusterFolder, int controlPort) {
    this.process = new FolderProcess(clusterFolder.resolve("proxy"), Address.loopback(controlPort));
    this.controlPort = controlPort;
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    try (FaultProxy _ = FaultProxy.start(Integer.parseInt(arguments[0]))) {
      Thread.currentThread().join();
    }
  }

  Faults faults() {
    return new Faults(Address.loopback(controlPort));
  }

  FolderProcess process() {
    return process;
  }

  /**
   * Starts the proxy unless it runs, and has it relay to every node of {@code layout}. Of two with
   * one address, the later gets it.
   */
  void serve(Layout layout, boolean lasting) {
    if (process.handle().isEmpty()) {
      process.start("tool", OPTIONS, List.of(getClass().getName(), "" + controlPort), lasting);
    }
    if (!Waiting.until(Duration.ofMinutes(1), this::answers)) {
      throw new ClusterException("the fault proxy does not answer; see " + process.log());
    }
    for (Layout.Slot node : layout.nodes()) {
      if (node.role() != Role.GATEWAY) {
        faults().route(Route.to(node.name(), node.role(), node.address(), node.listenAddress()));
      }
      String storeUrl = layout.spec().storeUrl();
      if (storeUrl != null && node.storePort() != 0) {
        Route route =
            Route.to(
                "postgres",
                Role.STORAGE,
                Address.loopback(node.storePort()),
                StoreUrls.server(storeUrl));
        faults().route(route.onlyFrom(node.name(), node.role()));
      }
    }
  }

  private boolean answers() {
    if (process.handle().isEmpty()) {
      throw new ClusterException("the fault proxy did not start; see " + process.log());
    }
    try {
      faults().rules();
      return true;
    } catch (UncheckedIOException notYet) {
      return false;
    }
  }
}
