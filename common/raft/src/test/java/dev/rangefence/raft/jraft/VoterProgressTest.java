package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.rangefence.raft.LogPoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VoterProgressTest {
  private static final LogPoint ENTRY = new LogPoint(5, 100);

  private final VoterProgress progress = new VoterProgress("a");
  private final CompletableFuture<Void> onEveryVoter = new CompletableFuture<>();

  @BeforeEach
  void watch() {
    progress.setVoters(List.of("a", "b", "c"));
    progress.watch(ENTRY, onEveryVoter);
  }

  @Test
  void anEntryThatTheFollowersCommittedWaitsForTheLeadersOwnDisk() {
    acknowledge("b");
    acknowledge("c");
    progress.storedHere(new LogPoint(5, 99));
    assertThat(onEveryVoter).isNotDone();

    progress.storedHere(ENTRY);
    assertThat(onEveryVoter).isDone();
  }

  @Test
  void aVoterOfTheOldHalfIsAwaitedUntilTheLogNoLongerNamesIt() {
    progress.setLogged(List.of("a", "b", "c", "a", "b", "d"));
    progress.storedHere(ENTRY);
    acknowledge("b");
    acknowledge("c");
    assertThat(onEveryVoter).isNotDone();

    progress.setLogged(List.of("a", "b", "c"));

    assertThat(onEveryVoter).isDone();
  }

  @Test
  void aLongerLogOfAnEarlierTermDoesNotCount() {
    progress.storedHere(new LogPoint(4, 200));
    acknowledge("b");
    acknowledge("c");
    assertThat(onEveryVoter).isNotDone();
  }

  @Test
  void aSilentVoterIsAwaitedUntilItIsRemoved() {
    progress.storedHere(ENTRY);
    acknowledge("b");
    assertThat(onEveryVoter).isNotDone();

    progress.setVoters(List.of("a", "b"));
    assertThat(onEveryVoter).isDone();
  }

  private void acknowledge(String follower) {
    progress.answered(
        follower,
        AppendEntriesRequest.newBuilder()
            .setTerm(ENTRY.term())
            .setPrevLogIndex(ENTRY.index())
            .buildPartial(),
        AppendEntriesResponse.newBuilder().setTerm(ENTRY.term()).setSuccess(true).build());
  }
}
