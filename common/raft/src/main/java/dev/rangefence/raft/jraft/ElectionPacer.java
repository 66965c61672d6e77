package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election as soon as there is reason to. JRaft looks at its timer once per timeout, so
 * it may take two to notice a silent leader, and it takes no hint from a broken connection.
 *
 * <p>A follower that suspects its leader shortens its timeout until it hears from one, or takes
 * part in a real vote. A wrong suspicion disturbs nobody: it leads to a pre-vote, which the
 * followers that still hear the leader refuse.
 *
 * <p>Silence is counted in ticks that ran, not in time. A follower on a machine that is short of
 * CPU thus waits longer, since it may only have been late to read what its leader sent.
 *
 * <p>Candidates start at random within a spread. A narrow one is quick, but splits the vote again
 * and again where storing a vote takes longer than that. So it widens with each candidacy until
 * there is a leader.
 */
final class ElectionPacer {
  static final int NARROW_SPREAD_MS = 200;
  private static final int WIDEST_SPREAD_MS = 6400;
  private static final int HASTY_TIMEOUT_MS = 20;

  /** Of the timeout, which makes seven missed heartbeats. */
  private static final double SUSPICIOUS_SHARE = 0.7;

  final Precedence precedence;

  private final NodeImpl node;
  private final Duration timeout;
  private final long suspiciousTicks;
  private @Nullable String leader;
  private long silentTicks;
  private long lastVoteTerm;
  private boolean hasty;

  ElectionPacer(NodeImpl node, String self, Duration tick, Duration timeout) {
    this.node = node;
    this.precedence = new Precedence(self);
    this.timeout = timeout;
    this.suspiciousTicks = Math.round(SUSPICIOUS_SHARE * timeout.dividedBy(tick));
    this.silentTicks = suspiciousTicks;
  }

  void heardFrom(String peer) {
    leader = peer;
    precedence.heardFromLeader();
    spread(NARROW_SPREAD_MS);
    relax();
  }

  void lostConnectionFrom(String peer) {
    if (peer.equals(leader)) {
      hasten();
    }
  }

  /** A bid has ended the term, and so any leader's. */
  void leaderDeposed() {
    silentTicks = suspiciousTicks;
  }

  /** This replica has asked for votes in {@code term}, or has given its own. */
  void tookPartInVote(long term) {
    if (term > lastVoteTerm) {
      lastVoteTerm = term;
      spread(Math.min(2 * node.getRaftOptions().getMaxElectionDelayMs(), WIDEST_SPREAD_MS));
    }
    relax();
  }

  /**
   * A replica that may not stand must not try. As a sole voter it would raise its term with each
   * try, and so depose every leader that came to bring it up to date.
   */
  void allowElections(boolean allowed) {
    PeerId self = node.getServerId();
    if (allowed == self.isPriorityNotElected()) {
      self.setPriority(allowed ? ElectionPriority.Disabled : ElectionPriority.NotElected);
    }
  }

  void tick() {
    precedence.tick();
    if (node.isLeader(false)) {
      spread(NARROW_SPREAD_MS);
    }
    if (node.getNodeState() != State.STATE_FOLLOWER) {
      relax();
    } else if (++silentTicks > suspiciousTicks) {
      hasten();
    }
  }

  /** This must come before the replica can win, since a leader paces itself by the timeout too. */
  private void relax() {
    silentTicks = 0;
    if (hasty) {
      hasty = false;
      node.resetElectionTimeoutMs((int) timeout.toMillis());
    }
  }

  private void spread(int millis) {
    node.getRaftOptions().setMaxElectionDelayMs(millis);
  }

  private void hasten() {
    if (!hasty && node.getNodeState() == State.STATE_FOLLOWER) {
      hasty = true;
      node.resetElectionTimeoutMs(HASTY_TIMEOUT_MS);
    }
  }
}
