package dev.rangefence.raft.jraft;

import org.jspecify.annotations.Nullable;

/**
 * Keeps two followers from standing at once, which splits the vote and costs a whole timeout. Both
 * notice a dead leader in the same moment, and a vote takes long to store on a busy disk.
 *
 * <p>A replica that grants a pre-vote asks for none for a while. If its own request was under way
 * already, the lower name goes first. It gives way only once for a term, so a rival that cannot win
 * delays it only that long.
 *
 * <p>A replica that cannot be dialled would win many races, since it alone can ask everybody, and
 * would then serve nobody. So it goes last. It does stand in the end, since the others may need its
 * log. All this lives on the peer loop, and bears on no rule of safety.
 */
final class Precedence {
  static final int GIVE_WAY_TICKS = 8;
  static final int GO_LAST_TICKS = 200;

  private final String self;
  private @Nullable String rival;
  private long term;
  private int ticksLeft;
  private int ticksUntilLast;

  Precedence(String self) {
    this.self = self;
  }

  void grantedPreVote(String candidate, long itsTerm) {
    if (itsTerm > term) {
      term = itsTerm;
      rival = candidate;
      ticksLeft = GIVE_WAY_TICKS;
    }
  }

  /** Gives the others a long start, should the group lose its leader now. */
  void goLast() {
    ticksUntilLast = GO_LAST_TICKS;
  }

  boolean mayAskForPreVotes() {
    return rival == null && ticksUntilLast == 0;
  }

  boolean mayCountPreVotes() {
    return rival == null || self.compareTo(rival) < 0;
  }

  void heardFromLeader() {
    rival = null;
    term = 0;
    ticksUntilLast = 0;
  }

  void tick() {
    ticksUntilLast = Math.max(0, ticksUntilLast - 1);
    if (rival != null && --ticksLeft == 0) {
      rival = null;
    }
  }
}
