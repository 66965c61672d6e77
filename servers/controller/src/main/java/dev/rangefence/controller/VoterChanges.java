package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.Done;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.admin.AdminMessage.Refused;
import dev.rangefence.control.admin.AdminMessage.SetController;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.Replica;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Adds and removes controllers for an operator. On the leading controller's loop. */
final class VoterChanges {
  private static final String TOO_FEW_REMAIN =
      "most of the controllers that would remain must be running: start or remove the silent ones"
          + " first";

  private final Replica<?, ?> replica;
  private volatile Supplier<Membership> placementMembers;

  VoterChanges(Replica<?, ?> replica) {
    this.replica = replica;
    this.placementMembers = replica::membership;
  }

  /** For any thread. */
  void watchPlacement(Supplier<Membership> members) {
    placementMembers = members;
  }

  /** It is done only once placement has followed, since the operator may then wipe that machine. */
  CompletableFuture<AdminMessage> carryOut(SetController change) {
    Optional<Member> known = replica.membership().at(change.address());
    Member member = known.orElse(Controller.memberAt(change.address()));
    if (change.member()) {
      if (known.isEmpty() && replica.membership().hasVoter(member.name())) {
        return completedFuture(
            new Refused("a controller that has moved is still named after that address"));
      }
      return outcome(replica.add(member), change);
    } else if (voters().equals(List.of(member))) {
      return completedFuture(new Refused("the last controller cannot be removed"));
    } else if (known.isEmpty()) {
      return outcome(replica.barrier(), change);
    }
    return replica
        .canDoWithout(member.name())
        .thenCompose(safe ->
            safe
                ? outcome(replica.remove(member.name()), change)
                : completedFuture(new NotYet(TOO_FEW_REMAIN, false)));
  }

  private CompletableFuture<AdminMessage> outcome(
      CompletableFuture<Boolean> changed, SetController change) {
    String waiting = "waiting for the controller at " + change.address();
    return changed.thenApply(
        done -> done && placementHasFollowed() ? new Done() : new NotYet(waiting, true));
  }

  private boolean placementHasFollowed() {
    Membership theirs = placementMembers.get();
    return theirs.learners().isEmpty()
        && theirs.voters().size() == voters().size()
        && voters().stream().map(Member::name).allMatch(theirs::hasVoter);
  }

  private List<Member> voters() {
    return replica.membership().voters();
  }
}
