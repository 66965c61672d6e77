package dev.rangefence.launcher.roles;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.controller.ControllerNode;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.page.StatusPage;
import dev.rangefence.node.Host;
import dev.rangefence.placement.PlacementSettings;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.StorageOverview;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link ControllerNode}, and the status page beside it. */
@Command(name = "controller", description = "Run a controller.")
public final class ControllerCommand extends MemberCommand {
  private static final long LEAST_BYTES = 256 << 20;

  /** Leaves room above what 1,000 servers and 64,000 ranges keep alive, so the collector rests. */
  private static final long HEAP_BYTES = 512 << 20;

  @Mixin private DataOption data;
  @Mixin private StoreOption store;

  @Option(
      names = "--ranges",
      paramLabel = "N",
      description = "How many ranges a new cluster has (default: ${DEFAULT-VALUE}).")
  private int ranges = ControllerSettings.defaults().ranges();

  @Option(
      names = "--lease-term",
      paramLabel = "TIME",
      description =
          "The least time that a silent cache server keeps its ranges: 2s to 12s (default: 2s).")
  private Duration leaseTerm = ControllerSettings.defaults().leaseTerm();

  @Option(
      names = "--sharder",
      arity = "1",
      paramLabel = "on|off",
      description = "Whether a new cluster balances ranges by load (default: on).")
  private boolean sharder = ControllerSettings.defaults().sharder();

  @Option(
      names = "--initial-servers",
      paramLabel = "N",
      description =
          "Cache servers to wait a few seconds for, before the first grant (default:"
              + " ${DEFAULT-VALUE}).")
  private int initialServers = ControllerSettings.defaults().initialServers();

  @Option(
      names = "--initial-storage",
      paramLabel = "N",
      description = "Storage nodes that a new cluster waits for (default: ${DEFAULT-VALUE}).")
  private int initialStorage = PlacementSettings.defaults().initialNodes();

  @Option(
      names = "--gone-after",
      paramLabel = "TIME",
      description = "Silence after which a storage node's data is copied anew (default: 5m).")
  private Duration goneAfter = PlacementSettings.defaults().goneAfter();

  public ControllerCommand() {
    super(Role.CONTROLLER, 7000);
  }

  @Override
  Starter prepare() {
    store.check();
    MachineMemory.require("a controller", LEAST_BYTES);
    HeapLimit.aimFor(HEAP_BYTES);
    Path folder = data.folder();
    ControllerSettings settings =
        ControllerSettings.defaults()
            .withRanges(ranges)
            .withLeaseTerm(leaseTerm)
            .withSharder(sharder)
            .withInitialServers(initialServers);
    PlacementSettings placement =
        PlacementSettings.defaults().withInitialNodes(initialStorage).withGoneAfter(goneAfter);
    return process -> {
      Host host = process.host();
      Path state = process.occupy(folder);
      StatusPage.serve(process.http(), host);
      if (store.isDatabase()) {
        host.server()
            .answer(
                PlacementMessage.PROTOCOL,
                process.host().loop(),
                (_, request) -> completedFuture(withoutStorage(request)));
      }
      return ControllerNode.start(
          host, state, settings, store.isDatabase() ? null : placement, store.open(host, false));
    };
  }

  /**
   * Tools ask every cluster about its storage nodes, and should not have to wait to hear of none.
   */
  private static PlacementMessage withoutStorage(PlacementMessage request) {
    return request instanceof PlacementMessage.GetOverview
        ? new PlacementMessage.Overview(
            new StorageOverview(List.of(), List.of(), List.of(), true, 0))
        : new PlacementMessage.Failed(
            Kind.REFUSED, "this cluster keeps its data in PostgreSQL, and has no tablets");
  }
}
