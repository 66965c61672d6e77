package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counting while the vote of a passes to d. */
class RollCallTest {
  private static final List<String> SWAP = List.of("b", "c", "d", "a", "b", "c");

  @Test
  void theTwoThatStayAreEnough() {
    assertThat(new RollCall(intact("b"), List.of(intact("c"))).occasion()).isPresent();
  }

  @Test
  void aMajorityOfOneHalfIsNotEnough() {
    assertThat(new RollCall(intact("b"), List.of(intact("d"))).occasion()).isEmpty();
    assertThat(new RollCall(intact("b"), List.of(intact("a"))).occasion()).isEmpty();
  }

  @Test
  void aWipedVoterWaitsForTheOldOneWithWhichItMayHaveCommitted() {
    Report wiped = report("b", DiskState.NEW, LogPoint.START, List.of());

    assertThat(new RollCall(wiped, List.of(intact("c"), intact("d"))).occasion()).isEmpty();
    assertThat(new RollCall(wiped, List.of(intact("a"), intact("c"), intact("d"))).occasion())
        .isPresent();
  }

  private static Report intact(String name) {
    return report(name, DiskState.INTACT, new LogPoint(1, 9), SWAP);
  }

  private static Report report(String name, DiskState disk, LogPoint last, List<String> voters) {
    ReplicaState state = new ReplicaState(1, last, voters, null, false, false, false);
    return new Report(
        new Member(name, new Address(name, 1)), 7, List.of(), disk, state, List.of(), null);
  }
}
