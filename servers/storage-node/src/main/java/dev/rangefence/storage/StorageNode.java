package dev.rangefence.storage;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.Host;
import dev.rangefence.node.RunningNode;
import dev.rangefence.node.StartupException;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Workers;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.jraft.JRaftConsensus;
import dev.rangefence.raft.jraft.RaftSettings;
import dev.rangefence.raft.jraft.SetAside;
import dev.rangefence.storage.engine.RocksEngines;
import dev.rangefence.storage.engine.RocksLibrary;
import dev.rangefence.storage.group.GroupContext;
import dev.rangefence.store.directory.FormerCluster;
import dev.rangefence.store.replicated.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A {@link StorageServer} on a real machine: JRaft, RocksDB and threads. */
public final class StorageNode implements RunningNode {
  private static final int LINK_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** Enough to keep a solid-state disk's queue full. */
  private static final int READER_THREADS = 16;

  private static final Duration DISPUTE_PAUSE = Duration.ofSeconds(1);

  private final RocksEngines engines;
  private final ExecutorService readers;
  private final ExecutorService lookUps =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("look-up-", 0).daemon().factory());
  private final Consensus consensus;
  private final StorageServer server;
  private final ControllerLogWitness controllerLog;
  private final ClusterTracker tracker;
  private final LastAddresses lastAddresses;
  private final Caller<FormerCluster> successors;

  private StorageNode(Host host, StorageSettings settings) throws IOException {
    boolean isNew = host.network().affiliation().id() == null;
    RocksLibrary.load(settings.folder());
    RaftSettings raft = RaftSettings.defaults();
    DiskSpace disk = DiskSpace.of(Folders.create(settings.folder()), raft.reserveBytes());
    consensus =
        JRaftConsensus.start(
            new Member(host.name(), host.address()),
            settings.folder(),
            host.network(),
            host.server(),
            host.newLoops("raft", JRaftConsensus.LANES),
            raft,
            disk);
    engines = new RocksEngines(settings.cacheBytes(), disk);
    engines.keepSpareRoomIn(settings.folder());
    readers =
        Executors.newFixedThreadPool(
            READER_THREADS, Thread.ofPlatform().name("reader-", 0).daemon().factory());
    List<Loop> links = host.newLoops("links", LINK_THREADS);
    Loop first = links.getFirst();
    Executor workers = Workers.orStop(readers, first);
    server =
        StorageServer.start(
            new GroupContext(
                consensus,
                host.network(),
                engines,
                workers,
                Workers.orStop(lookUps, first),
                () -> askControllers(host.network(), first, AdminClient::takeFloor),
                settings.splitBytes(),
                settings.faultTesting(),
                host.zone()),
            host.server(),
            new StorageServer.Threads(links, host.newLoops("groups", Lane.COUNT)),
            host.controllers(),
            host.meters());

    DisputeFile.keep(settings.folder(), server.groups(), workers);
    server.keepIn(settings.folder(), isNew, workers);
    controllerLog =
        new ControllerLogWitness(settings.folder(), host.network(), first, workers, server);
    lastAddresses = new LastAddresses(settings.folder(), host.controllers());
    tracker = ClusterTracker.forDisk(host.network(), first, host.controllers());
    successors = new Caller<>(host.network(), FormerCluster.PROTOCOL, first);
    first.every(DISPUTE_PAUSE, () -> tellOfOtherHistories(host, first, workers));
    host.addHealthCheck("cluster", () -> tracker.trouble().or(tracker::vacancy));
    host.addHealthCheck("replicas", server::trouble);
    host.addHealthNote("witness", server::witnessTrouble);
    host.addHealthNote("files", SetAside.in(settings.folder())::note);
  }

  public static RunningNode start(Host host, StorageSettings settings) {
    try {
      return new StorageNode(host, settings);
    } catch (IOException e) {
      throw new StartupException("cannot open " + settings.folder() + ": " + e.getMessage(), e);
    }
  }

  private void tellOfOtherHistories(Host host, Loop loop, Executor disk) {
    server.reportOtherHistories();
    if (server.isDisputed()) {
      askControllers(host.network(), loop, it -> it.withTimeout(DISPUTE_PAUSE).dispute());
    }
    if (tracker.isDisplaced() && !consensus.storedGroups().isEmpty()) {
      tellSuccessors(host, new FormerCluster.StillHere());
      if (lastAddresses.mayBeTheGivenOnes()) {
        tellSuccessors(host, new FormerCluster.LivedHere());
      }
    } else if (host.network().affiliation().signOfLife().wallMillis() > 0) {
      disk.execute(lastAddresses::noteClusterAtWork);
    }
  }

  private void tellSuccessors(Host host, FormerCluster word) {
    host.controllers().forEach(it -> successors.call(it, word, DISPUTE_PAUSE));
  }

  /** Asks the controllers of the moment, since all that this node started with may be gone. */
  private <T> CompletableFuture<T> askControllers(
      Network network, Loop loop, Function<AdminClient, CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(
            () -> new AdminClient(network, loop, server.controllers()), loop)
        .thenCompose(admin -> call.apply(admin).whenComplete((_, _) -> admin.close()));
  }

  /** Only leaderships are handed over: a node that is stopped is expected back with its data. */
  @Override
  public CompletableFuture<?> drain() {
    return server.handOver();
  }

  @Override
  public void close() {
    tracker.close();
    successors.close();
    controllerLog.close();
    server.close();
    consensus.close();
    readers.close();
    lookUps.close();
    engines.close();
  }
}
