package dev.rangefence.raft.jraft;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.NettyServer;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.disk.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** A node with one replica, on real threads, sockets and files. Each start takes a new port. */
final class TestNode {
  static final String GROUP = "diary";

  /** No other test's node or connection can take one of these while its node is down. */
  private static final ReservedPorts PORTS = ReservedPorts.any(800);

  final String name;
  final Path folder;
  Diary diary;
  Replica<Diary.Line, Integer> replica;
  Consensus consensus;
  volatile Member member;
  volatile long freeBytes = Long.MAX_VALUE;

  /** Cuts off this process, and not another of its name. */
  volatile boolean frozen;

  /** Is added to each round trip to or from this node. */
  volatile Duration delay = Duration.ZERO;

  /** Loses what others send on connections that they dialled. */
  volatile boolean firewalled;

  private final TestGroup group;
  private Loops loops;
  private NettyServer server;

  TestNode(TestGroup group, String name, Path folder) {
    this.group = group;
    this.name = name;
    this.folder = folder;
  }

  void listen() throws IOException {
    listen(Address.loopback(PORTS.nextPort()));
  }

  private void listen(Address address) throws IOException {
    Identity identity = new Identity("test", name, Role.STORAGE);
    loops = new Loops(name, 3);
    server = NettyServer.bind(address, identity, new Affiliation(), Security.none(), loops);
    member = new Member(name, server.address());
    Wires wires =
        new Wires(
            new NettyNetwork(identity, Security.none()),
            (to, message) -> group.loses(this, to, message),
            to -> group.delay(this, to));
    consensus =
        JRaftConsensus.start(
            member,
            folder,
            wires,
            server,
            List.of(loops.list().get(0), loops.list().get(2)),
            group.settings,
            new DiskSpace(() -> freeBytes, group.settings.reserveBytes()));
  }

  void open(List<Member> members) {
    diary = group.machines.get();
    replica = consensus.open(GROUP, members, diary, loops.list().get(1), group.witness);
  }

  /** Starts again with the same command line as at first, but for the peers' new ports. */
  void start() throws IOException {
    listen();
    open(group.founders());
  }

  /** Starts again where its peers will look for it. */
  void startOnTheSamePort() throws IOException {
    listen(member.address());
    open(group.founders());
  }

  boolean running() {
    return loops != null;
  }

  /** Stops without a word to its peers. */
  void kill() {
    if (running()) {
      frozen = true;
      server.close();
      if (consensus != null) {
        consensus.close();
      }
      loops.close();
      loops = null;
      frozen = false;
    }
  }

  void wipe() throws IOException {
    kill();
    Folders.delete(folder);
  }

  /** Copies the disk of a node that is down. */
  Path backUp() throws IOException {
    Path backup = Files.createTempDirectory(folder.getParent(), "backup").resolve(name);
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(folder.relativize(path)));
      }
    }
    return backup;
  }

  void rollBackTo(Path backup) throws IOException {
    wipe();
    Files.move(backup, folder);
  }

  Path file(String path) {
    return folder.resolve(GROUP).resolve(path);
  }

  /** Keeps the machine's loop waiting until {@code end}. */
  void hangUntil(CompletableFuture<?> end) {
    loops.list().get(1).execute(end::join);
  }

  String trouble() {
    return replica.status().trouble();
  }

  CompletableFuture<Outcome<Integer>> submit(String text, int paddingBytes) {
    return on(it -> it.submit(new Diary.Line(text, Bytes.wrap(new byte[paddingBytes]))));
  }

  boolean passesBarrier() {
    return on(Replica::barrier).join();
  }

  boolean leadsByLease() {
    return on(it -> CompletableFuture.completedFuture(it.leadsByLease())).join();
  }

  <T> CompletableFuture<T> on(Function<Replica<Diary.Line, Integer>, CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(() -> call.apply(replica), loops.list().get(1))
        .thenCompose(Function.identity())
        .orTimeout(TestGroup.PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }
}
