package dev.rangefence.raft.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.NettyServer;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.history.History.Call;
import dev.rangefence.raft.history.Sequence.Prefix;
import dev.rangefence.raft.history.Sequence.Write;
import dev.rangefence.raft.jraft.JRaftConsensus;
import dev.rangefence.raft.jraft.RaftSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One run of a node, on real threads, sockets and files. It has clients of its own, which no cut
 * keeps from it: whenever it takes itself for the leader, they write and read.
 */
final class NodeProcess {
  /** The log is cut every 20 or 400 writes, so laggards often need a snapshot. */
  private static final RaftSettings SETTINGS =
      RaftSettings.defaults().withSnapshotLogBytes(400_000);

  private static final Duration CLIENT_PAUSE = Duration.ofMillis(10);
  private static final int MAX_OPEN_CALLS = 4;

  final Member member;
  final Path folder;
  final Sequence sequence;
  final Replica<Write, Prefix> replica;

  private final String label;
  private final Trial trial;
  private final Loops loops;
  private final Loop machineLoop;
  private final NettyServer server;
  private final Consensus consensus;
  private volatile boolean alive = true;
  private volatile CompletableFuture<Void> resumed = completedFuture(null);
  private volatile CompletableFuture<Void> answersFlow = completedFuture(null);
  private int openWrites;
  private int openReads;

  NodeProcess(Trial trial, String label, Member member, Path folder, List<Member> founders)
      throws IOException {
    this.trial = trial;
    this.label = label;
    this.member = member;
    this.folder = folder;
    Identity identity = new Identity("test", member.name(), Role.STORAGE);
    loops = new Loops(label, 2);
    machineLoop = loops.list().get(1);
    server =
        NettyServer.bind(Address.loopback(0), identity, new Affiliation(), Security.none(), loops);
    consensus =
        JRaftConsensus.start(
            member,
            folder,
            trial.fabric.networkOf(this, new NettyNetwork(identity, Security.none())),
            server,
            loops.list().get(0),
            SETTINGS);
    sequence = new Sequence(trial.machinesKeepFiles);
    replica = consensus.open("sequence", founders, sequence, machineLoop, trial.witness);
    machineLoop.every(CLIENT_PAUSE, this::serveClients);
  }

  String name() {
    return member.name();
  }

  /** Where it really listens. */
  Address socket() {
    return server.address();
  }

  boolean alive() {
    return alive;
  }

  boolean running() {
    return alive && resumed.isDone();
  }

  /** Blocks its loops. Unlike SIGSTOP, this leaves JRaft's own timers and disk writes running. */
  void pause() {
    if (running()) {
      CompletableFuture<Void> until = new CompletableFuture<>();
      resumed = until;
      for (Loop loop : loops.list().reversed()) {
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        loop.execute(() -> {
          stopped.complete(null);
          until.join();
        });
        stopped.join();
      }
    }
  }

  void resume() {
    resumed.complete(null);
  }

  /** Keeps its answers from their clients, until the returned future is completed. */
  CompletableFuture<Void> holdAnswers() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    answersFlow = release;
    return release;
  }

  DiskImage image() throws IOException {
    boolean wasRunning = running();
    pause();
    DiskImage image = DiskImage.of(folder);
    if (wasRunning) {
      resume();
    }
    return image;
  }

  /** Ends without a word. Whatever it writes while it closes is undone. */
  void crash() throws IOException {
    if (alive) {
      pause();
      alive = false;
      trial.fabric.stopListening(this);
      DiskImage atTheCrash = DiskImage.of(folder);
      resume();
      server.close();
      consensus.close();
      loops.close();
      atTheCrash.restoreTo(folder, true);
    }
  }

  <T> CompletableFuture<T> call(Function<Replica<Write, Prefix>, CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(() -> call.apply(replica), machineLoop)
        .thenCompose(Function.identity());
  }

  private void serveClients() {
    if (alive && trial.underLoad() && replica.leading()) {
      if (openWrites < MAX_OPEN_CALLS) {
        write();
      }
      if (openReads < MAX_OPEN_CALLS) {
        read();
      }
    }
  }

  private void write() {
    Call call = trial.history.begin(label);
    openWrites++;
    replica
        .submit(new Write(call.id(), trial.padding))
        .thenCompose(outcome -> {
          if (outcome instanceof Outcome.Applied(Prefix result)) {
            return answer(() -> trial.history.acknowledged(call, result));
          } else if (outcome instanceof Outcome.Refused) {
            trial.history.refused(call);
          }
          return completedFuture(null);
        })
        .thenRun(() -> openWrites--);
  }

  private void read() {
    Call call = trial.history.begin(label);
    openReads++;
    replica
        .barrier()
        .thenCompose(passed -> {
          Prefix seen = sequence.whole();
          return passed ? answer(() -> trial.history.read(call, seen)) : completedFuture(null);
        })
        .thenRun(() -> openReads--);
  }

  /** Sends an answer to its client by way of the witness, who tells a leader that it refuses. */
  private CompletableFuture<Void> answer(Runnable arrival) {
    LogPoint point = replica.point();
    return answersFlow.thenRunAsync(
        () -> {
          if (alive && trial.witness.accepts(point)) {
            arrival.run();
          } else {
            replica.notePromise(trial.witness.promisedTerm());
          }
        },
        machineLoop);
  }

  @Override
  public String toString() {
    return label;
  }
}
