package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One voter's vote passes to a newcomer, and a fault strikes as the joint entry first leaves. */
class SwapTest {
  private final AtomicBoolean joint = new AtomicBoolean();
  private TestGroup group;
  private TestNode leader;
  private TestNode leaving;
  private TestNode newcomer;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    group = new TestGroup(root);
    group.write(5, 0);
    leader = group.holdTheLead();
    leaving = group.others(leader).getFirst();
    newcomer = group.newNode();
    newcomer.open(group.founders());
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void theGroupGoesOnWithoutBothTheOldVoterAndTheNew() throws IOException {
    swapAndCutOff(Set.of(leaving.name, newcomer.name));
    leaving.kill();
    newcomer.kill();

    group.write(5, 0);
    leader.kill();
    leader.startOnTheSamePort();
    group.write(5, 0);

    assertThat(group.leader().replica.voterNames())
        .hasSize(3)
        .contains(newcomer.name)
        .doesNotContain(leaving.name);
    group.awaitAgreement();
  }

  @Test
  void theNewcomerAloneConfirmsNoReadWhileTheOldVotersCanElectAnother() {
    swapAndCutOff(Set.of(leader.name, newcomer.name));

    assertThat(leader.on(it -> it.barrier()).join()).isFalse();

    group.write(5, 0);
    assertThat(group.leader().replica.voterNames()).contains(leaving.name);
    newcomer.kill();
    group.losing = (_, _) -> false;
    group.awaitAgreement();
  }

  private void swapAndCutOff(Set<String> side) {
    group.losing =
        (_, message) -> {
          if (!(message instanceof RaftMessage.Call call)) {
            return false;
          } else if (call.request().message() instanceof AppendEntriesRequest append
              && append.getEntriesList().stream().anyMatch(it -> it.getOldPeersCount() > 0)) {
            joint.set(true);
          }
          return joint.get() && side.contains(call.from()) != side.contains(call.to());
        };
    group.await("the joint entry", this::tryTheSwap);
    group.freeTheLead();
  }

  /** A term that ends before the joint entry leaves takes the swap with it. */
  private boolean tryTheSwap() {
    CompletableFuture<Boolean> swapped = leader.on(it -> it.swap(leaving.name, newcomer.member));
    group.await("the swap", () -> joint.get() || swapped.isDone());
    return joint.get();
  }
}
