package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GossipTest {
  private static final String LEVEL = "node-1";
  private static final String BEHIND = "node-2";
  private static final Duration ROUND = Duration.ofMillis(250);

  private boolean lagging;

  /**
   * Just after a cut, the log is kept or cut again by what is known of an entry that is brand new.
   */
  @Test
  void onlyAPeerThatIsBehindLacksAnEntryThatIsNewerThanItsLastAnswer() {
    HandPlayedGroup.Node leader = withOnePeerBehind().node(0);

    long newest = leader.prove().join().orElseThrow().index();

    assertThat(leader.gossip.lacks(BEHIND, newest)).isTrue();
    assertThat(leader.gossip.lacks(LEVEL, newest)).isFalse();
  }

  /** If the log is cut meanwhile, a replica that has just been copied needs a second copy. */
  @Test
  void aPeerThatIsBehindStillLacksTheEntryWhileOneAnswerIsMissing() {
    HandPlayedGroup.Node leader = withOnePeerBehind().node(0);
    long newest = leader.prove().join().orElseThrow().index();

    leader.gossip.forget(BEHIND);

    assertThat(leader.gossip.lacks(BEHIND, newest)).isTrue();
  }

  private HandPlayedGroup withOnePeerBehind() {
    HandPlayedGroup group =
        new HandPlayedGroup(1) {
          @Override
          boolean isLevelWith(Node follower, Ancestry log) {
            return !lagging || !follower.member.name().equals(BEHIND);
          }
        };
    group.found(3);
    HandPlayedGroup.Node leader = group.node(0);
    lagging = true;
    leader.prove().join();
    group.settle();
    return group;
  }

  /** A peer closes a link that gets no answer every 3 s, and is then silent for a round. */
  @Test
  void aLeaderNoticesThatNobodyDialsItThoughItsPeersFallSilentTogether() {
    HandPlayedGroup group = justDialled();

    play(group, 11, true);
    play(group, 1, false);
    assertThat(group.node(0).gossip.cannotBeDialled()).isFalse();
    play(group, 11, true);

    assertThat(group.node(0).gossip.cannotBeDialled()).isTrue();
  }

  @Test
  void peersThatComeBackFromALongSilenceGetTheWholeTimeToDial() {
    HandPlayedGroup group = justDialled();
    play(group, 11, true);

    play(group, 40, false);
    assertThat(group.node(0).gossip.cannotBeDialled()).isFalse();
    play(group, 15, true);

    assertThat(group.node(0).gossip.cannotBeDialled()).isFalse();
  }

  private static HandPlayedGroup justDialled() {
    HandPlayedGroup group = new HandPlayedGroup(1);
    group.found(3);
    group.node(0).gossip.noteDialled();
    return group;
  }

  private static void play(HandPlayedGroup group, int rounds, boolean peersAnswer) {
    group.node(1).reachable = peersAnswer;
    group.node(2).reachable = peersAnswer;
    group.world.runFor(ROUND.multipliedBy(rounds));
  }
}
