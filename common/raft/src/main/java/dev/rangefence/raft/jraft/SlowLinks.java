package dev.rangefence.raft.jraft;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.LocalReplica;
import dev.rangefence.raft.admission.ReplicaState;
import dev.rangefence.raft.jraft.SuccessionMessage.Answer;
import dev.rangefence.raft.jraft.SuccessionMessage.CouldYouLead;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Has a leader make way when its links to its peers are slow, and theirs to each other are not.
 * Late heartbeats still come at the usual gaps, so Raft itself would keep such a leader for ever.
 * It lives on the peer loop, and no safety rests on it.
 *
 * <p>The leader makes way by falling silent, as one with a stalled disk does, and its followers
 * elect another. A transfer would not do: it must end within an election timeout, which one round
 * trip on such a link can exceed.
 */
final class SlowLinks {
  /** Long enough for the last messages to arrive, and for an election. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(6).toNanos();

  /** If its own load is what slows each leader's links, the lead must not go round and round. */
  private static final long REST_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long ASKING_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final String group;
  private final Gossip gossip;
  private final Changes changes;
  private final LocalReplica replica;
  private final Vitals vitals;
  private final NodeContext context;
  private final Clock clock;
  private long nextQuestionNanos;
  private long silentSinceNanos;

  SlowLinks(
      String group,
      Gossip gossip,
      Changes changes,
      LocalReplica replica,
      Vitals vitals,
      NodeContext context) {
    this.group = group;
    this.gossip = gossip;
    this.changes = changes;
    this.replica = replica;
    this.vitals = vitals;
    this.context = context;
    this.clock = context.loop().clock();
    this.nextQuestionNanos = clock.nanos();
    this.silentSinceNanos = clock.nanos() - REST_NANOS;
  }

  /** {@code following} is whether another replica is known to lead. */
  void tick(boolean leading, boolean following) {
    long now = clock.nanos();
    if (following || now - silentSinceNanos >= SILENCE_NANOS) {
      vitals.makingWay = false;
    }
    if (leading && now - nextQuestionNanos >= 0 && shouldMakeWay()) {
      nextQuestionNanos = now + ASKING_PAUSE_NANOS;
      peers().forEach(this::ask);
    }
  }

  /** Whether this replica could commit quickly without {@code leader}. */
  boolean couldSucceed(String leader) {
    return replica.state().fit()
        && isMajorityWith(peer ->
            !peer.equals(leader)
                && gossip.isNear(peer)
                && gossip.stateOf(peer).filter(ReplicaState::fit).isPresent());
  }

  private void ask(Member peer) {
    context
        .successors()
        .call(peer.address(), new CouldYouLead(group), NodeContext.DISK_PATIENCE)
        .thenAccept(reply -> {
          if (reply.equals(new Answer(true)) && shouldMakeWay()) {
            silentSinceNanos = clock.nanos();
            vitals.makingWay = true;
          }
        });
  }

  private boolean shouldMakeWay() {
    return clock.nanos() - silentSinceNanos >= REST_NANOS
        && !isMajorityWith(peer -> !gossip.isFar(peer));
  }

  private boolean isMajorityWith(Predicate<String> counts) {
    long others = peers().stream().map(Member::name).filter(counts).count();
    return 2 * (1 + others) > changes.membership().voters().size();
  }

  private List<Member> peers() {
    return changes.membership().voters().stream()
        .filter(voter -> !voter.name().equals(context.self().name()))
        .toList();
  }
}
