package dev.rangefence.raft.jraft;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.ReplicaState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The peers that may want the older part of this replica's log. Followers look too, so that a peer
 * goes on catching up after a change of leader. It lives on the peer loop.
 */
final class Stragglers {
  /** A follower's answers queue behind the appends that are on their way to it. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private record Stored(long index, long atNanos) {}

  private final Gossip gossip;
  private final Changes changes;
  private final VoterProgress progress;
  private final Clock clock;
  private final Map<String, Stored> advancing = new HashMap<>();

  Stragglers(Gossip gossip, Changes changes, VoterProgress progress, Clock clock) {
    this.gossip = gossip;
    this.changes = changes;
    this.progress = progress;
    this.clock = clock;
  }

  /** Whether a peer that has room to catch up is known to lack the entry. Call it every tick. */
  boolean anyLacks(long index) {
    Membership members = changes.membership();
    List<String> peers =
        Stream.concat(members.voters().stream(), members.learners().stream())
            .map(Member::name)
            .toList();
    advancing.keySet().retainAll(peers);
    boolean lacking = false;
    for (String peer : peers) {
      lacking |=
          isAdvancingBelow(peer, index)
              || (gossip.lacks(peer, index)
                  && gossip.stateOf(peer).filter(ReplicaState::full).isEmpty());
    }
    return lacking;
  }

  /** A leader's appends can so fill a link that gossip times out, but it sees them answered. */
  private boolean isAdvancingBelow(String peer, long index) {
    Stored now = new Stored(progress.storedBy(peer), clock.nanos());
    Stored last =
        advancing.merge(peer, now, (before, _) -> before.index() == now.index() ? before : now);
    return gossip.stateOf(peer).isEmpty()
        && 0 < last.index()
        && last.index() < index
        && now.atNanos() - last.atNanos() < MEMORY_NANOS;
  }

  /** Whether a voter has been silent for a while. */
  boolean anyIsAway() {
    return changes.membership().voters().stream()
        .map(Member::name)
        .anyMatch(peer -> gossip.isFar(peer) && gossip.stateOf(peer).isEmpty());
  }
}
