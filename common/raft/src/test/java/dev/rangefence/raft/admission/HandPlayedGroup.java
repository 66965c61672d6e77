package dev.rangefence.raft.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The shipped admission in simulated time. The test plays Raft and the witnesses. */
class HandPlayedGroup {
  final SimWorld world;
  final SimProcess process;
  final Loop loop;
  final List<Node> nodes = new ArrayList<>();
  final List<Witnesses.Question> questions = new ArrayList<>();
  List<Member> founders;
  LogPoint acknowledged = LogPoint.START;
  boolean witnessesAnswer = true;
  boolean witnessesAreSkipped;
  long promisedTerm;
  Runnable whenAsked = () -> {};

  HandPlayedGroup(long seed) {
    world = new SimWorld(seed);
    process = world.process("all", Role.STORAGE);
    loop = process.loop();
  }

  record Disk(Roster.Image roster, long term, Ancestry log) {
    LogPoint last() {
      return log.last();
    }
  }

  final class Node implements LocalReplica {
    final Member member;
    Disk disk;
    LogPoint remembered = LogPoint.START;
    Roster roster;
    Admission admission;
    Gossip gossip;
    String leader;
    boolean reachable = true;
    boolean discarded;
    long formerLineage;
    long startedOverIn;

    Node(String name, String host) {
      member = new Member(name, SimWorld.addressOf(host));
      wipe();
      nodes.add(this);
    }

    void wipe() {
      disk = new Disk(Roster.Image.blank(member), 0, Ancestry.NONE);
      remembered = LogPoint.START;
    }

    void start() {
      kill();
      Peers peers = (address, inquiry) -> ask(this, address, inquiry);
      roster = new Roster(member, disk.roster(), founders, loop.clock(), this::store);
      roster.noteFormerLineage(formerLineage);
      admission = new Admission(loop, roster, this, peers, HandPlayedGroup.this::askWitnesses);
      gossip = new Gossip(loop, roster, this, peers);
      loop.execute(admission::start);
      loop.execute(gossip::start);
    }

    void kill() {
      if (admission != null) {
        admission.stop();
        gossip.stop();
      }
      admission = null;
      leader = null;
    }

    boolean follows() {
      return admission != null && reachable && admission.mayFollow();
    }

    CompletableFuture<Boolean> store(Roster.Image image) {
      disk = new Disk(image, disk.term(), disk.log());
      return CompletableFuture.supplyAsync(() -> true, loop);
    }

    /** Leads whoever follows in the next term, and has an entry acknowledged. */
    void lead() {
      long term = followers().mapToLong(it -> it.disk.term()).max().orElseThrow() + 1;
      followers()
          .forEach(node -> {
            node.leader = member.name();
            node.disk = new Disk(node.disk.roster(), term, node.disk.log());
          });
      acknowledged = prove().join().orElseThrow();
      settle();
    }

    @Override
    public ReplicaState state() {
      List<String> voters = founders.stream().map(Member::name).toList();
      boolean admitted = admission != null && admission.mayFollow();
      return new ReplicaState(disk.term(), disk.last(), voters, leader, admitted, true, false);
    }

    @Override
    public CompletableFuture<Optional<LogPoint>> prove() {
      if (!member.name().equals(leader) || 2 * followers().count() <= founders.size()) {
        return completedFuture(Optional.empty());
      }
      LogPoint entry = new LogPoint(disk.term(), disk.last().index() + 1);
      Ancestry before = disk.log();
      List<Node> level = followers().filter(node -> isLevelWith(node, before)).toList();
      if (2 * level.size() <= founders.size()) {
        return completedFuture(Optional.empty());
      }
      level.forEach(node ->
          node.disk = new Disk(node.disk.roster(), entry.term(), node.disk.log().then(entry)));
      return completedFuture(Optional.of(entry));
    }

    @Override
    public Ancestry ancestry() {
      return disk.log();
    }

    @Override
    public LogPoint acknowledged() {
      return remembered;
    }

    @Override
    public void discard() {
      discarded = true;
    }

    @Override
    public void startOver(long lineage) {
      startedOverIn = lineage;
    }

    @Override
    public CompletableFuture<Boolean> raiseTerm(long term) {
      if (term > disk.term()) {
        disk = new Disk(disk.roster(), term, disk.log());
        leader = null;
      }
      return completedFuture(true);
    }
  }

  void create(int size) {
    founders =
        IntStream.range(0, size).mapToObj(i -> new Node("node-" + i, "host-" + i).member).toList();
  }

  void found(int size) {
    create(size);
    nodes.forEach(Node::start);
    settle();
    node(0).lead();
    questions.clear();
  }

  /** Whether it takes the entry that follows {@code log}. Here, every follower has caught up. */
  boolean isLevelWith(Node follower, Ancestry log) {
    return true;
  }

  Node node(int index) {
    return nodes.get(index);
  }

  Stream<Node> followers() {
    return nodes.stream().filter(Node::follows);
  }

  void settle() {
    world.runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<Optional<Report>> ask(Node from, Address to, Inquiry inquiry) {
    return CompletableFuture.supplyAsync(
            () ->
                nodes.stream()
                    .filter(it -> it.member.address().equals(to) && it.admission != null)
                    .filter(it -> it.reachable && from.reachable)
                    .findFirst()
                    .map(it -> it.admission.answer(inquiry))
                    .orElse(completedFuture(Optional.empty())),
            loop)
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Witnesses.Answer> askWitnesses(Witnesses.Question question) {
    questions.add(question);
    whenAsked.run();
    if (witnessesAreSkipped && question.occasion() == Witnesses.Occasion.EVERY_VOTER_ANSWERED) {
      return Witnesses.NONE.ask(question);
    } else if (witnessesAreSkipped || !witnessesAnswer) {
      return CompletableFuture.failedFuture(new IOException("no witness is up"));
    }
    promisedTerm = Math.max(promisedTerm, question.term());
    return completedFuture(new Witnesses.Answer(acknowledged, promisedTerm));
  }
}
