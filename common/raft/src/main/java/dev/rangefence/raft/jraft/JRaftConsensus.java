package dev.rangefence.raft.jraft;

import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Names;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.Workers;
import dev.rangefence.raft.admission.RosterFile;
import dev.rangefence.raft.disk.DiskShare;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.snapshot.SnapshotMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A node's replicas, each in a subfolder named after its group. A process has one of these. */
public final class JRaftConsensus implements Consensus {
  /** The most loops that a node's groups can use. */
  public static final int LANES = 8;

  private static final Duration DISK_CHECK_PAUSE = Duration.ofMillis(100);

  /** No group's name starts so. */
  private static final String DESTROYED = ".destroyed-";

  private final Path folder;
  private final List<NodeContext> lanes;

  /** The first lane's, for what they all share. */
  private final NodeContext context;

  private final Timer diskCheck;
  private final Map<String, Supervisor<?, ?>> open = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> destroying = new HashMap<>();
  private final Set<String> stored;

  private JRaftConsensus(Path folder, Set<String> stored, List<NodeContext> lanes) {
    this.folder = folder;
    this.stored = stored;
    this.lanes = lanes;
    this.context = lanes.getFirst();
    this.diskCheck = context.loop().every(DISK_CHECK_PAUSE, context.disk()::measure);
  }

  /**
   * Starts to answer peers. The caller must have {@code folder} to itself.
   *
   * @param loop carries the replicas' traffic. It may wait for the disk, so it must serve nothing
   *     else
   * @throws IOException if the folder holds another node's replicas, or an unknown format
   */
  public static Consensus start(
      Member self, Path folder, Network network, Server server, Loop loop, RaftSettings settings)
      throws IOException {
    DiskSpace disk = DiskSpace.of(Folders.create(folder), settings.reserveBytes());
    return start(self, folder, network, server, List.of(loop), settings, disk);
  }

  /** The name of the node whose replicas are in {@code folder}, if it has any. */
  public static Optional<String> ownerOf(Path folder) throws IOException {
    for (Path group : Folders.list(Folders.create(folder))) {
      Optional<String> owner = new RosterFile(group).owner();
      if (owner.isPresent()) {
        return owner;
      }
    }
    return Optional.empty();
  }

  /**
   * Starts on a {@code disk} that the caller watches too. This keeps measuring it.
   *
   * @param loops up to {@link #LANES}, over which the groups are spread
   */
  public static Consensus start(
      Member self,
      Path folder,
      Network network,
      Server server,
      List<Loop> loops,
      RaftSettings settings,
      DiskSpace disk)
      throws IOException {
    Set<String> stored = survey(Folders.create(folder), self);
    Executor workers =
        Workers.orStop(
            Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("raft-disk-", 0).factory()),
            loops.getFirst());
    DiskShare copies = new DiskShare();
    List<NodeContext> lanes = new ArrayList<>();
    for (int lane = 0; lane < LANES; lane++) {
      Loop loop = loops.get(lane % loops.size());
      lanes.add(
          new NodeContext(
              self,
              settings,
              loop,
              workers,
              Lanes.caller(lane, network, loop),
              new Caller<>(network, SnapshotMessage.PROTOCOL, loop),
              new Caller<>(network, SuccessionMessage.PROTOCOL, loop),
              copies,
              disk));
    }
    JRaftConsensus consensus = new JRaftConsensus(folder, stored, lanes);
    new Switchboard(consensus.open, lanes).serveOn(server);
    return consensus;
  }

  @Override
  public Member self() {
    return context.self();
  }

  @Override
  public long spareBytes() {
    return context.disk().spareBytes();
  }

  @Override
  public synchronized List<String> storedGroups() {
    return List.copyOf(stored);
  }

  @Override
  public synchronized <C, R> Replica<C, R> open(
      String name,
      List<Member> members,
      StateMachine<C, R> machine,
      Loop loop,
      Witnesses witnesses) {
    Names.check("group", name);
    NodeContext lane = lanes.get(Lanes.numberOf(name));
    Group<C, R> group = new Group<>(name, folder.resolve(name), machine, loop, witnesses, lane);
    Supervisor<C, R> supervisor = new Supervisor<>(group);
    if (open.putIfAbsent(name, supervisor) != null) {
      throw new IllegalStateException("group " + name + " is open already");
    }
    stored.add(name);
    supervisor.start(List.copyOf(members), folderFree(name));
    return new JRaftReplica<>(group, supervisor);
  }

  @Override
  public CompletableFuture<Void> destroy(String name) {
    return closeAnd(name, () -> delete(name));
  }

  @Override
  public CompletableFuture<Void> setAside(String name) {
    return closeAnd(name, () -> moveAside(name));
  }

  private synchronized CompletableFuture<Void> closeAnd(String name, Runnable removal) {
    Names.check("group", name);
    stored.remove(name);
    Supervisor<?, ?> supervisor = open.remove(name);
    CompletableFuture<Void> gone =
        (supervisor == null ? folderFree(name) : supervisor.close())
            .thenRunAsync(removal, context.workers());
    destroying.put(name, gone);
    return gone;
  }

  @Override
  public void close() {
    List<CompletableFuture<Void>> ends;
    synchronized (this) {
      open.forEach((name, supervisor) -> destroying.put(name, supervisor.close()));
      open.clear();
      ends = List.copyOf(destroying.values());
    }
    ends.forEach(end -> end.exceptionally(failure -> null).join());
    diskCheck.cancel();
    for (NodeContext lane : lanes) {
      lane.peers().close();
      lane.snapshotPeers().close();
      lane.successors().close();
    }
  }

  private CompletableFuture<Void> folderFree(String name) {
    destroying.values().removeIf(CompletableFuture::isDone);
    return destroying.getOrDefault(name, CompletableFuture.completedFuture(null));
  }

  /** The rename makes it atomic: half a replica must never be opened. */
  private void delete(String name) {
    Path doomed = folder.resolve(DESTROYED + name);
    try {
      Folders.delete(doomed);
      if (Files.exists(folder.resolve(name))) {
        Folders.rename(folder.resolve(name), doomed);
        Folders.delete(doomed);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void moveAside(String name) {
    try {
      SetAside.in(folder).take(name, folder.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Set<String> survey(Path folder, Member self) throws IOException {
    Set<String> groups = new TreeSet<>();
    for (Path path : Folders.list(folder)) {
      String name = path.getFileName().toString();
      if (name.startsWith(DESTROYED)) {
        Folders.delete(path);
      } else if (Files.isDirectory(path) && Names.isValid(name)) {
        new RosterFile(path).readAs(self);
        groups.add(name);
      }
    }
    return groups;
  }
}
