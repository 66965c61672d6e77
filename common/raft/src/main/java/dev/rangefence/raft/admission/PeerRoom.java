package dev.rangefence.raft.admission;

import java.util.List;

/**
 * What one voter has heard of its peers' disks.
 *
 * @param unheard those whose answer is missing, but has not been so for long. They may have room
 */
public record PeerRoom(int voters, int roomy, int full, int unheard) {
  /** Before anything is known. */
  public static final PeerRoom UNKNOWN = new PeerRoom(3, 0, 0, 2);

  public static PeerRoom of(String self, List<String> voters, Gossip gossip) {
    int roomy = 0;
    int full = 0;
    int unheard = 0;
    for (String voter : voters) {
      ReplicaState state = gossip.stateOf(voter).orElse(null);
      if (state == null) {
        unheard += voter.equals(self) || gossip.isFar(voter) ? 0 : 1;
      } else if (state.full()) {
        full++;
      } else {
        roomy++;
      }
    }
    return new PeerRoom(voters.size(), roomy, full, unheard);
  }

  /** Whether the peers are known to make a majority with room by themselves. */
  public boolean suffices() {
    return isMajority(roomy);
  }

  public boolean maySuffice() {
    return isMajority(roomy + unheard);
  }

  /** Whether a majority may have room, given that this voter has. */
  public boolean maySufficeWithSelf() {
    return full == 0 || isMajority(1 + roomy + unheard);
  }

  private boolean isMajority(int count) {
    return 2 * count > voters;
  }
}
