package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.raft.LeaderLease;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The promises of the consensus interface, while leaders come and go. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicationTest {
  @TempDir Path root;

  @Test
  void onlyTheLeaderTakesCommandsAndPassesBarriers() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(20, 20_000);
      group.write(1, Limits.MAX_VALUE_BYTES);
      group.awaitAgreement();
      TestNode leader = group.leader();
      TestNode follower = group.others(leader).getFirst();

      assertThat(leader.passesBarrier()).isTrue();
      assertThat(follower.passesBarrier()).isFalse();
      assertThat(follower.submit("astray", 0).join())
          .isEqualTo(new Outcome.Refused<>(Outcome.Reason.NOT_LEADER));
      assertThat(follower.replica.leader()).contains(leader.member);
    }
  }

  @Test
  void anEntryIsOnEveryVoterOnlyOnceTheLastOneHasIt() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.cutOff.add(group.others(group.leader()).getFirst().name);
      group.write(1, 0);
      assertThat(group.leader().replica.onEveryVoter(group.leader().replica.point()))
          .failsWithin(Duration.ofMillis(100));

      group.cutOff.clear();
      group.await(
          "the last voter",
          () ->
              group
                  .leader()
                  .on(it -> it.onEveryVoter(it.point()))
                  .thenApply(_ -> true)
                  .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                  .join());
    }
  }

  @Test
  void commandsAreAppliedInTheOrderOfTheCalls() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leader = group.leader();
      List<CompletableFuture<Outcome<Integer>>> outcomes =
          IntStream.rangeClosed(1, 1000).mapToObj(i -> leader.submit("line " + i, 2000)).toList();

      for (int i = 1; i <= outcomes.size(); i++) {
        assertThat(outcomes.get(i - 1).join()).isEqualTo(new Outcome.Applied<>(i));
      }
      group.awaitAgreement();
    }
  }

  @Test
  void aGroupOfOneLeadsItself() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, RaftSettings.defaults(), Diary::new)) {
      group.write(5, 10);
      group.nodes.getFirst().kill();
      group.nodes.getFirst().start();
      assertThat(group.leader().passesBarrier()).isTrue();
      group.awaitAgreement();
    }
  }

  /** JRaft fails such a command with the same "not leader" as one that it never took. */
  @Test
  void aCommandWhoseLeaderFallsIsInDoubtAndMayStillCommit() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode old = group.leader();
      group.losing =
          (caller, message) -> caller.equals(old) && message instanceof RaftMessage.Reply;

      assertThat(old.submit("orphan", 0).join()).isEqualTo(new Outcome.InDoubt<>());

      group.await("a successor", () -> !group.leader().equals(old));
      assertThat(group.leader().diary.linesWhenLeadBegan).contains("orphan");
    }
  }

  @Test
  void aLeaderThatIsCutOffPassesNoBarrierAndCommitsNothing() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode old = group.leader();
      group.cutOff.add(old.name);
      CompletableFuture<Outcome<Integer>> lost = old.submit("lost", 0);
      assertThat(old.passesBarrier()).isFalse();

      group.write(5, 10);
      assertThat(old.passesBarrier()).isFalse();
      assertThat(old.leadsByLease()).isFalse();
      assertThat(lost.join()).isNotInstanceOf(Outcome.Applied.class);

      group.cutOff.clear();
      group.awaitAgreement();
      assertThat(old.diary.lines).doesNotContain("lost");
    }
  }

  @Test
  void aBarrierGivesOnlyTheLeaderALease() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.await("a lease", () -> group.leader().passesBarrier() && group.leader().leadsByLease());

      assertThat(group.others(group.leader())).noneMatch(TestNode::leadsByLease);
    }
  }

  /** A hand-over is the quickest election there is. */
  @Test
  void aSuccessorSendsNothingUntilTheLastLeaseIsOver() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode heir = group.others(group.leader()).getFirst();
      AtomicLong termBefore = new AtomicLong(Long.MAX_VALUE);
      CompletableFuture<Long> voteNanos = new CompletableFuture<>();
      CompletableFuture<Long> appendNanos = new CompletableFuture<>();
      group.losing =
          (caller, message) -> {
            if (caller.equals(heir) && isVote(message, termBefore.get())) {
              voteNanos.complete(System.nanoTime());
            } else if (caller.equals(heir) && isAppend(message, termBefore.get())) {
              appendNanos.complete(System.nanoTime());
            }
            return false;
          };
      termBefore.set(heir.replica.status().term());

      group.await(
          "the heir's first append",
          () -> {
            group.leader().on(Replica::handOver).join();
            return appendNanos.isDone();
          });

      assertThat(Duration.ofNanos(appendNanos.join() - voteNanos.join()))
          .isGreaterThanOrEqualTo(LeaderLease.SUCCESSION);
    }
  }

  private static boolean isVote(Object message, long afterTerm) {
    return message instanceof RaftMessage.Reply reply
        && reply.response().message() instanceof RequestVoteResponse vote
        && vote.getTerm() > afterTerm;
  }

  private static boolean isAppend(Object message, long afterTerm) {
    return message instanceof RaftMessage.Call call
        && call.request().message() instanceof AppendEntriesRequest append
        && append.getTerm() > afterTerm;
  }

  @Test
  void aLeaderWhoseDiskHangsMakesWay() throws IOException {
    RaftSettings settings = RaftSettings.defaults().withStallLimit(Duration.ofSeconds(1));
    try (TestGroup group = new TestGroup(root, 3, settings, Diary::new)) {
      TestNode stuck = group.leader();
      stuck.diary.disk = new CompletableFuture<>();
      stuck.submit("stuck", 0);

      try {
        group.await(
            "a successor", () -> group.others(stuck).stream().anyMatch(it -> it.replica.leading()));
        assertThat(stuck.trouble()).contains("stalled");
      } finally {
        stuck.diary.disk.complete(null);
      }
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void twoOfThreeCarryOnAfterAllWereKilled() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(20, 100);
      TestNode gone = group.leader();
      List<TestNode> rest = group.others(gone);
      group.nodes.forEach(TestNode::kill);
      for (TestNode node : rest) {
        node.startOnTheSamePort();
      }
      group.write(5, 100);
      gone.start();
      group.awaitAgreement();
    }
  }

  @Test
  void aRestartedFollowerIsNotReadyUntilItIsLevel() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode late = group.others(group.leader()).getFirst();
      late.kill();
      group.write(50, 20_000);
      late.start();

      group.await("it to be ready", () -> late.trouble() == null);
      assertThat(late.passesBarrier()).isFalse(); // This also waits for its loop to empty.
      assertThat(late.diary.lines).containsSubsequence(group.acknowledged);
    }
  }

  @Test
  void leadershipIsHandedOverWithAllEarlierCommandsApplied() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(10, 100);
      TestNode heir = group.others(group.leader()).getFirst();

      group.await(
          "the handover", () -> group.leader().on(it -> it.transferLeadership(heir.name)).join());

      group.await("the heir to lead", heir.replica::leading);
      assertThat(heir.diary.linesWhenLeadBegan).containsSubsequence(group.acknowledged);
    }
  }

  @Test
  void aLeaderHandsOverToWhoeverIsUp() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leaving = group.leader();
      group.others(leaving).getFirst().kill();

      group.await("the handover", () -> leaving.on(Replica::handOver).join());

      group.await("the other to lead", group.others(leaving).getFirst().replica::leading);
    }
  }

  @Test
  void theLeadGoesRoundAllVoters() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      Set<String> leaders = new HashSet<>();

      group.await(
          "every voter to have led",
          () -> {
            TestNode leader = group.leader();
            leaders.add(leader.name);
            leader.on(Replica::handOver).join();
            return leaders.size() == group.nodes.size();
          });

      assertThat(leaders).hasSize(3);
    }
  }

  @Test
  void everyMemberIsReplacedWhileTheGroupRuns() throws IOException {
    RaftSettings settings = RaftSettings.defaults().withSnapshotLogBytes(100_000);
    try (TestGroup group = new TestGroup(root, 3, settings, Diary::new)) {
      for (TestNode leaving : List.copyOf(group.nodes)) {
        group.write(30, 10_000);
        TestNode joining = group.newNode();
        joining.open(List.of());
        group.await("the addition", () -> group.leader().on(it -> it.add(joining.member)).join());
        group.await("the removal", () -> group.leader().on(it -> it.remove(leaving.name)).join());
        leaving.consensus.destroy(TestNode.GROUP).join();
        assertThat(leaving.folder).isEmptyDirectory();
        leaving.kill();
      }
      group.awaitAgreement();
      assertThat(group.leader().replica.membership().voters())
          .map(Member::name)
          .containsExactlyInAnyOrder("node-4", "node-5", "node-6");

      // The newcomers can vote and stand, or this would stop the group.
      group.leader().kill();
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void aVoterThatMissedTheAdditionOfTwoOthersVotesForThem() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      List<TestNode> founders = List.copyOf(group.nodes);
      TestNode lagging = group.others(group.leader()).getFirst();
      group.cutOff.add(lagging.name);
      for (int i = 0; i < 2; i++) {
        TestNode joining = group.newNode();
        joining.open(List.of());
        group.await("the addition", () -> group.leader().on(it -> it.add(joining.member)).join());
      }
      group.write(5, 10);
      group.awaitAgreement();

      founders.stream().filter(node -> !node.equals(lagging)).forEach(TestNode::kill);
      group.cutOff.clear();

      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void withOneOfThreeDeadOnlyThatOneCanBeDoneWithout() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leader = group.leader();
      List<TestNode> followers = group.others(leader);
      TestNode live = followers.getLast();
      followers.getFirst().kill();

      group.await(
          "the leader to miss it",
          () ->
              leader.on(it -> it.canDoWithout(followers.getFirst().name)).join()
                  && !leader.on(it -> it.canDoWithout(live.name)).join());

      assertThat(leader.on(it -> it.canDoWithout(leader.name)).join()).isFalse();
    }
  }

  @Test
  void aSilentNodeIsNotAdded() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode silent = group.newNode();
      silent.kill();
      assertThat(group.leader().on(it -> it.add(silent.member)).join()).isFalse();
      assertThat(group.leader().replica.membership().voters()).hasSize(3);
    }
  }
}
