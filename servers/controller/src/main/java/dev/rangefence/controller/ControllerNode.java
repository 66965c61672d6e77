package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.controller.witness.StorageNodeSurvey;
import dev.rangefence.controller.witness.StorageSurvey;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.Host;
import dev.rangefence.node.RunningNode;
import dev.rangefence.node.StartupException;
import dev.rangefence.node.security.FileAccounts;
import dev.rangefence.placement.Placement;
import dev.rangefence.placement.PlacementSettings;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.jraft.JRaftConsensus;
import dev.rangefence.raft.jraft.RaftSettings;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.load.StorageLoad;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A controller process: the {@link Controller}, and beside it the placement of storage. */
public final class ControllerNode implements RunningNode {
  private static final Logger LOG = System.getLogger(ControllerNode.class.getName());

  /**
   * A sixteenth of storage's reserve. A storage node may share the disk, and the controllers must
   * outlast it: nothing else can give a dead server's keys an owner, or put a new node to use.
   */
  static final RaftSettings RAFT =
      RaftSettings.defaults().withReserveBytes(RaftSettings.defaults().reserveBytes() / 16);

  private final Consensus consensus;
  private final Loop loop;
  private final Store store;
  private final Controller controller;
  private final @Nullable Placement placement;

  private ControllerNode(
      Host host,
      Consensus consensus,
      ControllerSettings settings,
      @Nullable PlacementSettings placementSettings,
      Store.Opener storage) {
    this.consensus = consensus;
    List<Member> founders = host.controllers().stream().map(Controller::memberAt).toList();
    this.loop = host.newLoop("controller");
    this.store = storage.open(loop);
    Affiliation affiliation = host.network().affiliation();
    StorageNodeSurvey nodes =
        new StorageNodeSurvey(
            affiliation,
            loop.clock(),
            placementSettings == null ? 1 : placementSettings.initialNodes());
    StorageSurvey survey =
        storage instanceof ExternalStorage database
            ? StorageSurvey.of(database, store, loop)
            : nodes;
    this.controller =
        CompletableFuture.supplyAsync(
                () ->
                    new Controller(
                        consensus,
                        founders,
                        host.server(),
                        host.network(),
                        loop,
                        new Controller.Storage(store, survey),
                        settings,
                        host.meters()),
                loop)
            .join();
    controller.whenTakingCluster(() -> FileAccounts.requireLatestWithdrawal(host.security()));
    nodes.follow(controller::witnessState);
    nodes.endLoadsWith(() -> StorageLoad.end(host.network(), loop, voters()));
    nodes.exchangeWith(controller::exchangeLog, controller::ancestry);
    this.placement =
        placementSettings == null
            ? null
            : Placement.start(
                consensus,
                founders,
                controller::currentVoters,
                nodes,
                controller.witnesses(),
                host.network(),
                host.server(),
                host.newLoop("placement"),
                placementSettings);
    if (placement != null) {
      controller.watchPlacement(placement::membership);
    }
    controller.checkReleasesWith(() -> outdatedNodes(host.network(), nodes));
  }

  private List<Address> voters() {
    return controller.voters().stream().map(Member::address).toList();
  }

  private CompletableFuture<List<String>> outdatedNodes(Network network, StorageNodeSurvey survey) {
    if (controller.witnessState().cluster() == null) {
      return ReleaseCheck.outdated(
          network, loop, ReleaseCheck.foundersOf(controller.voters(), survey.newcomers()));
    }
    List<Address> voters = voters();
    StorageAdmin admin = new StorageAdmin(network, loop, voters);
    return (placement == null ? completedFuture(StorageOverview.EMPTY) : admin.overview())
        .whenComplete((_, _) -> admin.close())
        .thenComposeAsync(
            storage -> ReleaseCheck.outdated(network, loop, ReleaseCheck.nodesOf(voters, storage)),
            loop)
        .exceptionally(_ -> List.of("the storage nodes cannot be listed just now"));
  }

  /**
   * Starts a controller that keeps its log in {@code folder}.
   *
   * @param placement null if storage is not Rangefence's own
   * @param storage for the fences that the controller puts in itself; stays the caller's to close
   */
  public static RunningNode start(
      Host host,
      Path folder,
      ControllerSettings settings,
      @Nullable PlacementSettings placement,
      Store.Opener storage) {
    if (!host.controllers().contains(host.address())) {
      LOG.log(
          Level.WARNING,
          host.address()
              + " is not among the controllers "
              + host.controllers()
              + ", so this one takes part only once it has been added to them");
    }
    ControllerNode node =
        new ControllerNode(host, openConsensus(host, folder), settings, placement, storage);
    BooleanSupplier unfounded = node.controller::awaitsFirstStorage;
    host.addHealthCheck(
        "controller", () -> node.controller.trouble().filter(_ -> !unfounded.getAsBoolean()));
    host.addHealthNote(
        "controller", () -> node.controller.trouble().filter(_ -> unfounded.getAsBoolean()));
    if (node.store instanceof RestorableStore database) {
      host.addHealthCheck("database", () -> database.gate().problem());
    }
    if (node.placement != null) {
      Placement own = node.placement;
      host.addHealthCheck("placement", () -> own.trouble().filter(_ -> !unfounded.getAsBoolean()));
      host.addHealthNote(
          "witness", () -> storage.witnessTrouble().filter(_ -> !unfounded.getAsBoolean()));
      ControllerMeters.watchBackups(host.meters(), node::storage);
    }
    host.addHealthNote(
        "storage", () -> node.storage().problems(Instant.now()).stream().findFirst());
    host.addHealthNote("load", node.controller::closure);
    host.addHealthNote("ranges", node.controller::storageTrouble);
    ControllerMeters.watchStorage(host.meters(), node::storage, node::awaitsOperator);
    host.advertiseCacheServers(node::cacheServers);
    return node;
  }

  private static Consensus openConsensus(Host host, Path folder) {
    try {
      String name =
          JRaftConsensus.ownerOf(folder).orElse(Controller.memberAt(host.address()).name());
      return JRaftConsensus.start(
          new Member(name, host.address()),
          folder,
          host.network(),
          host.server(),
          host.newLoop("raft"),
          RAFT);
    } catch (IOException e) {
      throw new StartupException(String.valueOf(e.getMessage()), e);
    }
  }

  private StorageOverview storage() {
    return placement == null ? StorageOverview.EMPTY : placement.recentOverview();
  }

  private boolean awaitsOperator() {
    return controller.awaitsOperator()
        || (placement != null && placement.awaitsOperator())
        || (store instanceof RestorableStore database
            && database.gate().ruling() instanceof Ruling.Closed closed
            && closed.refused());
  }

  /** The newest come first, since they are the least likely to have died unnoticed. */
  private List<Address> cacheServers() {
    return controller.map().servers().reversed().stream()
        .map(CacheServer::address)
        .distinct()
        .toList();
  }

  @Override
  public CompletableFuture<?> drain() {
    return placement == null
        ? controller.handOver()
        : CompletableFuture.allOf(controller.handOver(), placement.handOver());
  }

  @Override
  public void close() {
    if (placement != null) {
      placement.close();
    }
    consensus.close();
    loop.execute(store::close);
  }
}
