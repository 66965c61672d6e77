package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.ReplicaState;
import dev.rangefence.raft.admission.Roster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes of members and of leader, on the peer loop.
 *
 * <p>A learner here is a peer that JRaft is bringing up to date before it adds it. JRaft's standing
 * learners are not used: one that restarts and is then promoted never starts its election timer.
 */
final class Changes {
  private static final Duration POLL_PAUSE = Duration.ofMillis(10);
  private static final Duration JOIN_PATIENCE = Duration.ofSeconds(10);
  private static final Duration TRANSFER_PATIENCE = Duration.ofSeconds(2);

  private final NodeImpl node;
  private final Loop loop;
  private final Roster roster;
  private final Gossip gossip;
  private final LogAdapter log;
  private final VoterProgress progress;
  private final Supplier<Optional<String>> followed;
  private @Nullable Member learner;
  private boolean dismissed;
  private boolean startingOver;
  private @Nullable String successor;
  private volatile List<String> voterNames = List.of();
  private volatile Membership membership = new Membership(List.of(), List.of());

  Changes(
      NodeImpl node,
      Loop loop,
      Roster roster,
      Gossip gossip,
      LogAdapter log,
      VoterProgress progress,
      Supplier<Optional<String>> followed) {
    this.node = node;
    this.loop = loop;
    this.roster = roster;
    this.gossip = gossip;
    this.log = log;
    this.progress = progress;
    this.followed = followed;
  }

  static List<String> votersOf(NodeImpl node) {
    return node.getCurrentConf().getPeers().stream().map(PeerId::getIp).toList();
  }

  /** As of the last {@link #refresh}, for any thread. */
  Membership membership() {
    return membership;
  }

  List<String> voterNames() {
    return voterNames;
  }

  void refresh() {
    List<String> voters = votersOf(node);
    voterNames = voters;
    progress.setVoters(voters);
    Stream<String> others =
        Stream.concat(Stream.ofNullable(learner).map(Member::name), log.storedMembers().stream())
            .filter(name -> !voters.contains(name))
            .distinct();
    membership = new Membership(locate(voters.stream()), locate(others));
  }

  /** Makes {@code member} a voter, in place of {@code replaced} if there is one. */
  CompletableFuture<Boolean> add(Member member, @Nullable String replaced) {
    if (learner != null || !node.isLeader(false)) {
      return CompletableFuture.completedFuture(false);
    }
    roster.addresses().suggest(member);
    PeerId peer = Library.peer(member.name());
    learner = member;
    BooleanSupplier ready =
        () ->
            dismissed
                || node.getCurrentConf().contains(peer)
                || gossip.stateOf(member.name()).filter(ReplicaState::admitted).isPresent();
    return await(ready, JOIN_PATIENCE)
        .thenCompose(admitted ->
            admitted && !dismissed
                ? promote(peer, replaced)
                : CompletableFuture.completedFuture(false))
        .whenComplete((added, failure) -> {
          learner = null;
          dismissed = false;
          refresh();
          if (successor != null) {
            transfer(successor);
            successor = null;
          }
        });
  }

  private CompletableFuture<Boolean> promote(PeerId peer, @Nullable String replaced) {
    return change(voters -> include(voters, peer, replaced))
        .thenCompose(added -> {
          boolean again = startingOver && !added && !dismissed;
          startingOver = false;
          return again ? promote(peer, replaced) : CompletableFuture.completedFuture(added);
        });
  }

  /** Has JRaft find out afresh how far a learner is, which it does only as a change begins. */
  void startOver(String peer) {
    startingOver |= learner != null && learner.name().equals(peer);
  }

  /** Whether {@code peer} must be sent nothing. That alone ends JRaft's wait for a learner. */
  boolean isDismissed(String peer) {
    return (dismissed || startingOver)
        && learner != null
        && learner.name().equals(peer)
        && !votersOf(node).contains(peer);
  }

  /** Hands the lead to a fit voter, if the others are a majority without this one. */
  void makeWay() {
    List<String> fit = voterNames.stream().filter(this::canLead).toList();
    long admitted =
        voterNames.stream()
            .flatMap(name -> gossip.stateOf(name).stream())
            .filter(ReplicaState::admitted)
            .count();
    if (!fit.isEmpty() && 2 * admitted > voterNames.size()) {
      makeWayFor(fit.getFirst());
    }
  }

  /**
   * JRaft transfers no lead while it waits for a learner, which may take hours. So that is
   * dismissed first, and the next leader goes on with its copy.
   */
  void makeWayFor(String voter) {
    if (learner == null) {
      transfer(voter);
    } else {
      dismissed = true;
      successor = voter;
    }
  }

  CompletableFuture<Boolean> remove(String name) {
    if (learner != null && learner.name().equals(name)) {
      dismissed = true;
      return CompletableFuture.completedFuture(false);
    }
    return change(voters -> voters.removePeer(Library.peer(name)));
  }

  boolean canDoWithout(String name) {
    List<String> rest = votersOf(node).stream().filter(voter -> !voter.equals(name)).toList();
    long present =
        rest.stream()
            .filter(voter ->
                voter.equals(roster.self().name())
                    || gossip.stateOf(voter).filter(ReplicaState::admitted).isPresent())
            .count();
    return node.isLeader(false) && 2 * present > rest.size();
  }

  CompletableFuture<Boolean> transfer(String name) {
    if (name.equals(roster.self().name())) {
      return CompletableFuture.completedFuture(node.isLeader(false));
    }
    // The leader takes no commands until the attempt ends, so it is not made in vain.
    if (!canLead(name) || !node.transferLeadershipTo(Library.peer(name)).isOk()) {
      return CompletableFuture.completedFuture(false);
    }
    return await(() -> followed.get().filter(name::equals).isPresent(), TRANSFER_PATIENCE);
  }

  /** Whether each other voter answers, and is as {@code test} asks. */
  boolean everyPeerIs(Predicate<ReplicaState> test) {
    return voterNames.stream()
        .filter(name -> !name.equals(roster.self().name()))
        .allMatch(name -> gossip.stateOf(name).filter(test).isPresent());
  }

  /** A voter that is far while another is near would only make way again. */
  boolean canLead(String name) {
    return gossip.stateOf(name).filter(ReplicaState::fit).isPresent()
        && !(gossip.isFar(name) && votersOf(node).stream().anyMatch(gossip::isNear));
  }

  private List<Member> locate(Stream<String> names) {
    return names.flatMap(name -> roster.addresses().find(name).stream()).toList();
  }

  private static void include(Configuration voters, PeerId peer, @Nullable String replaced) {
    if (!voters.contains(peer)) {
      voters.addPeer(peer);
      if (replaced != null) {
        voters.removePeer(Library.peer(replaced));
      }
    }
  }

  private CompletableFuture<Boolean> change(Consumer<Configuration> edit) {
    Configuration voters = node.getCurrentConf();
    edit.accept(voters);
    if (voters.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    node.changePeers(
        voters,
        status ->
            loop.execute(() -> {
              refresh();
              done.complete(status.isOk());
            }));
    return done;
  }

  private CompletableFuture<Boolean> await(BooleanSupplier condition, Duration patience) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    poll(condition, loop.clock().nanos() + patience.toNanos(), result);
    return result;
  }

  private void poll(
      BooleanSupplier condition, long deadlineNanos, CompletableFuture<Boolean> result) {
    boolean met = condition.getAsBoolean();
    if (met || loop.clock().nanos() - deadlineNanos >= 0) {
      result.complete(met);
    } else {
      loop.schedule(POLL_PAUSE, () -> poll(condition, deadlineNanos, result));
    }
  }
}
