package dev.rangefence.raft.jraft;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.ReplicaState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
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
  private final Supplier<Membership> membership;
  private final VoterProgress progress;
  private final Clock clock;
  private final Map<String, Stored> advancing = new HashMap<>();

  /** When each peer was last a member. A learner is none between two attempts to add it. */
  private final Map<String, Long> memberNanos = new HashMap<>();

  Stragglers(Gossip gossip, Supplier<Membership> membership, VoterProgress progress, Clock clock) {
    this.gossip = gossip;
    this.membership = membership;
    this.progress = progress;
    this.clock = clock;
  }

  /** Whether a peer that has room to catch up is known to lack the entry. Call it every tick. */
  boolean anyLacks(long index) {
    Membership members = membership.get();
    long now = clock.nanos();
    Stream.concat(members.voters().stream(), members.learners().stream())
        .forEach(member -> memberNanos.put(member.name(), now));
    memberNanos.values().removeIf(then -> now - then > MEMORY_NANOS);
    advancing.keySet().retainAll(memberNanos.keySet());
    boolean lacking = false;
    for (String peer : memberNanos.keySet()) {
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
    return membership.get().voters().stream()
        .map(Member::name)
        .anyMatch(peer -> gossip.isFar(peer) && gossip.stateOf(peer).isEmpty());
  }
}
