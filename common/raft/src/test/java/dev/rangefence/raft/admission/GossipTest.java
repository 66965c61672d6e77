package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * Just after a cut, the log is kept or cut again by what is known of an entry that is brand new.
 */
class GossipTest {
  private static final String LEVEL = "node-1";
  private static final String BEHIND = "node-2";

  private boolean lagging;

  @Test
  void onlyAPeerThatIsBehindLacksAnEntryThatIsNewerThanItsLastAnswer() {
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

    long newest = leader.prove().join().orElseThrow().index();

    assertThat(leader.gossip.lacks(BEHIND, newest)).isTrue();
    assertThat(leader.gossip.lacks(LEVEL, newest)).isFalse();
  }
}
