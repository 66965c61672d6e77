package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A newcomer has stored its copy, and the attempt to add it ends while it reads the log. */
class StragglersTest {
  private static final Member NEWCOMER = new Member("newcomer", Address.loopback(1));
  private static final long COPIED = 700;
  private static final long NEXT_CUT = 1700;

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.process("leader", Role.STORAGE).loop();
  private final VoterProgress progress = new VoterProgress("leader");
  private List<Member> learners = List.of(NEWCOMER);
  private final Stragglers stragglers =
      new Stragglers(
          new Gossip(loop, null, null, null),
          () -> new Membership(List.of(), learners),
          progress,
          loop.clock());

  @Test
  void aNewcomersLogIsKeptForTheNextAttempt() {
    endTheAttempt();

    world.runFor(Duration.ofSeconds(2));

    assertThat(stragglers.anyLacks(NEXT_CUT)).isTrue();
  }

  @Test
  void aNewcomersLogIsNotKeptIfNoFurtherAttemptComes() {
    endTheAttempt();

    world.runFor(Duration.ofSeconds(12));

    assertThat(stragglers.anyLacks(NEXT_CUT)).isFalse();
  }

  private void endTheAttempt() {
    progress.answered(
        NEWCOMER.name(),
        AppendEntriesRequest.newBuilder().setTerm(1).setPrevLogIndex(COPIED).buildPartial(),
        AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(true).build());
    assertThat(stragglers.anyLacks(NEXT_CUT)).isTrue();
    learners = List.of();
  }
}
