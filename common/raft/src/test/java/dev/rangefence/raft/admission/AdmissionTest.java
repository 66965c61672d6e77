package dev.rangefence.raft.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Member;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * G9 with Raft played by hand. Disks here are rolled back below the file system, as a virtual
 * machine's are, so only peers can tell.
 */
class AdmissionTest {
  private static final LogPosition ANY_LOG = new LogPosition(99, 999);

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.process("all", Role.STORAGE).loop();
  private List<Node> nodes;

  private record Disk(Ledger ledger, long term, LogPosition last) {}

  private final class Node implements LocalReplica {
    final Member member;
    Disk disk;
    Admission admission;
    Gossip gossip;
    Witness witness;
    boolean leads;
    boolean knowsWhatIsCommitted = true;

    Node(String name) {
      member = new Member(name, SimWorld.addressOf(name));
      wipe();
    }

    void wipe() {
      disk = new Disk(Ledger.blank(member.name()), 0, LogPosition.START);
    }

    void start() {
      kill();
      List<Member> members = nodes.stream().map(node -> node.member).toList();
      Records records = new Records(member, disk.ledger(), members, loop.clock(), this::store);
      witness = new Witness(records, this);
      admission = new Admission(loop, records, this, AdmissionTest.this::ask);
      gossip = new Gossip(loop, records, this, AdmissionTest.this::ask);
      loop.execute(admission::start);
      loop.execute(gossip::start);
      settle();
    }

    void kill() {
      if (witness != null) {
        admission.stop();
        gossip.stop();
      }
      witness = null;
      leads = false;
    }

    void log(long term, long index) {
      disk = new Disk(disk.ledger(), term, new LogPosition(term, index));
    }

    CompletableFuture<Boolean> store(Ledger ledger) {
      disk = new Disk(ledger, disk.term(), disk.last());
      return CompletableFuture.supplyAsync(() -> true, loop);
    }

    @Override
    public View view() {
      List<String> voters = nodes.stream().map(node -> node.member.name()).toList();
      return new View(
          disk.term(),
          disk.last(),
          knowsWhatIsCommitted ? disk.last().index() : 0,
          voters,
          leads,
          admission.mayFollow(),
          true,
          false);
    }

    @Override
    public CompletableFuture<Optional<LogPosition>> prove() {
      List<Node> following =
          nodes.stream().filter(it -> it.witness != null && it.admission.mayStand()).toList();
      if (!leads || 2 * following.size() <= nodes.size()) {
        return completedFuture(Optional.empty());
      }
      long index = disk.last().index() + 1;
      following.forEach(node -> node.log(disk.term(), index));
      return completedFuture(Optional.of(disk.last()));
    }

    @Override
    public CompletableFuture<Boolean> forfeitVotesThrough(long term) {
      disk = new Disk(disk.ledger(), Math.max(term, disk.term()), disk.last());
      return completedFuture(true);
    }
  }

  @Test
  void aGroupIsFoundedOnlyOnceEveryFounderIsThere() {
    create(3);
    nodes.get(0).start();
    nodes.get(1).start();
    assertThat(nodes.get(0).admission.mayFollow()).isFalse();

    nodes.get(2).start();
    assertThat(nodes).allMatch(node -> node.admission.mayStand());
  }

  @Test
  void aSoundDiskNeedsOnlyAMajority() {
    found(3);
    nodes.forEach(Node::kill);
    nodes.get(0).start();
    assertThat(nodes.get(0).admission.mayFollow()).isFalse();

    nodes.get(1).start();
    assertThat(nodes.subList(0, 2)).allMatch(node -> node.admission.mayStand());
  }

  @Test
  void aDiskFromAnEarlierBootIsRecognisedAfterEveryoneRestarts() {
    found(3);
    Node victim = nodes.get(0);
    Disk earlier = victim.disk;
    victim.start();
    nodes.forEach(Node::kill);

    victim.disk = earlier;
    // Starting again and again, with nobody there to ask, does not make a disk look newer.
    IntStream.range(0, 5).forEach(i -> victim.start());
    nodes.get(1).start();

    assertThat(victim.admission.mayFollow()).isFalse();
    assertThat(victim.admission.obstacle()).contains("lost data");
  }

  @Test
  void aDiskFromEarlierInTheSameBootIsRecognised() {
    found(3);
    Node victim = nodes.get(0);
    Disk earlier = victim.disk;
    victim.log(1, 11);
    settle();
    nodes.get(2).kill();

    victim.kill();
    victim.disk = earlier;
    victim.start();

    assertThat(victim.admission.mayFollow()).isFalse();
  }

  /** The loss is too recent for any mark, and the leader dies before it can make it good. */
  @Test
  void aDiskThatLostOnlyItsLastMomentElectsNobodyWhoLacksWhatIsCommitted() {
    found(3);
    Node victim = nodes.get(0);
    Node leader = nodes.get(1);
    victim.kill();
    leader.log(1, 11);
    victim.start();
    leader.kill();
    world.runFor(Duration.ofMinutes(1));

    assertThat(victim.admission.mayFollow()).isTrue();
    assertThat(victim.admission.mayVoteFor(new LogPosition(1, 10))).isFalse();
    assertThat(victim.admission.mayVoteFor(new LogPosition(1, 11))).isTrue();
  }

  @Test
  void afterEveryoneRestartsTheLongestLogIsPreferredButNotWaitedFor() {
    found(3);
    nodes.forEach(Node::kill);
    Node keeper = nodes.get(1);
    keeper.log(1, 11);
    keeper.knowsWhatIsCommitted = false;
    keeper.start();
    Node victim = nodes.get(0);
    victim.start();
    assertThat(victim.admission.mayVoteFor(new LogPosition(1, 10))).isFalse();
    assertThat(victim.admission.mayVoteFor(new LogPosition(1, 11))).isTrue();

    keeper.kill();
    world.runFor(Duration.ofSeconds(2));
    assertThat(victim.admission.mayVoteFor(new LogPosition(1, 10))).isTrue();
  }

  @Test
  void aDiskThatLostOnlyItsLastVoteDoesNotCastItAgain() {
    found(3);
    Node victim = nodes.get(0);
    Node candidate = nodes.get(1);
    victim.kill();
    candidate.disk = new Disk(candidate.disk.ledger(), 2, candidate.disk.last());
    victim.start();

    assertThat(victim.admission.mayStand()).isTrue();
    assertThat(victim.disk.term()).isEqualTo(2);
  }

  @Test
  void aWipedReplicaFollowsButNeitherVotesNorStandsUntilItHasTheLeadersNewEntry() {
    found(5);
    Node leader = nodes.get(1);
    Node victim = nodes.get(0);
    nodes.forEach(node -> node.log(7, 40));
    nodes.get(4).kill();
    victim.kill();
    victim.wipe();
    victim.start();
    assertThat(victim.admission.mayFollow()).isFalse();

    leader.leads = true;
    settle();
    assertThat(victim.admission.mayFollow()).isTrue();
    assertThat(victim.disk.term()).isEqualTo(7);

    victim.log(7, 40);
    settle();
    assertThat(victim.admission.mayVoteFor(ANY_LOG)).isFalse();
    assertThat(victim.admission.mayStand()).isFalse();

    victim.log(7, leader.disk.last().index());
    settle();
    assertThat(victim.admission.mayStand()).isTrue();
  }

  @Test
  void copiesOfAllDisksElectOnlyTheLongestLog() {
    found(3);
    nodes.forEach(Node::kill);
    nodes.get(2).log(1, 12);
    for (Node node : nodes) {
      node.disk = new Disk(node.disk.ledger().copied(), node.disk.term(), node.disk.last());
      node.start();
    }

    assertThat(nodes).filteredOn(node -> node.admission.mayStand()).containsExactly(nodes.get(2));
    assertThat(nodes.get(0).admission.mayVoteFor(new LogPosition(1, 11))).isFalse();
    assertThat(nodes.get(0).admission.mayVoteFor(new LogPosition(1, 12))).isTrue();
  }

  @Test
  void aPeerThatMissedARecoveryDoesNotCondemnTheNewDisk() {
    found(5);
    Node victim = nodes.get(0);
    Node absent = nodes.get(4);
    absent.kill();
    Disk absentDisk = absent.disk;
    Ledger ledger = absentDisk.ledger();
    List<Ledger.Acquaintance> farAhead =
        List.of(new Ledger.Acquaintance(victim.member, new Mark(50, 1, 1)));
    absent.disk =
        new Disk(
            new Ledger(
                ledger.node(),
                ledger.lineage(),
                ledger.standing(),
                ledger.own(),
                ledger.founders(),
                farAhead),
            absentDisk.term(),
            absentDisk.last());
    absent.start();

    victim.start();
    assertThat(victim.admission.mayStand()).isTrue();
  }

  private void create(int count) {
    nodes = IntStream.range(0, count).mapToObj(i -> new Node("node-" + i)).toList();
  }

  private void found(int count) {
    create(count);
    nodes.forEach(Node::start);
    nodes.forEach(node -> node.log(1, 10));
    settle();
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(1));
  }

  private CompletableFuture<Optional<Testimony>> ask(Member peer, Inquiry inquiry) {
    Node node = nodes.stream().filter(it -> it.member.equals(peer)).findFirst().orElseThrow();
    return CompletableFuture.supplyAsync(() -> node.witness, loop)
        .thenCompose(witness ->
            witness == null ? completedFuture(Optional.empty()) : witness.answer(inquiry));
  }
}
