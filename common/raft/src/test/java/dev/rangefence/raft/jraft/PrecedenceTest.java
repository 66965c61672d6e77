package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrecedenceTest {
  private final Precedence first = new Precedence("a");
  private final Precedence second = new Precedence("b");

  @Test
  void ofTwoWhoseRequestsCrossOnlyOneStands() {
    first.grantedPreVote("b", 7);
    second.grantedPreVote("a", 7);
    assertThat(first.mayCountPreVotes()).isTrue();
    assertThat(second.mayCountPreVotes()).isFalse();
  }

  @Test
  void aReplicaThatGoesLastStandsOnceTheOthersHaveLongFailed() {
    first.goLast();
    for (int i = 0; i < Precedence.GO_LAST_TICKS; i++) {
      assertThat(first.mayAskForPreVotes()).isFalse();
      first.tick();
    }
    assertThat(first.mayAskForPreVotes()).isTrue();
  }

  @Test
  void aReplicaGoesLastNoLongerOnceALeaderHasReachedIt() {
    first.goLast();
    first.heardFromLeader();
    assertThat(first.mayAskForPreVotes()).isTrue();
  }

  @Test
  void aRivalThatKeepsAskingAndNeverWinsIsWaitedForOnce() {
    for (int i = 0; i < Precedence.GIVE_WAY_TICKS; i++) {
      second.grantedPreVote("a", 7);
      assertThat(second.mayAskForPreVotes()).isFalse();
      second.tick();
    }
    second.grantedPreVote("a", 7);
    assertThat(second.mayAskForPreVotes()).isTrue();
    assertThat(second.mayCountPreVotes()).isTrue();
  }
}
