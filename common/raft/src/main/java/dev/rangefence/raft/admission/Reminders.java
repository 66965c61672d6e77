package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Inquiry.Claim;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Makes each replica a witness of its own group, for when the other witnesses are from an abandoned
 * history too (G9).
 *
 * <p>A replica keeps a {@linkplain LocalReplica#acknowledged position that was acknowledged}. Only
 * a leap of the term can take a log past that entry without it. So the replica takes nothing from a
 * leader beyond such a leap until that has confirmed the entry, and it reminds every peer whose log
 * is beyond one. A peer that has bypassed the entry then makes no claim, so the group does not
 * resume.
 *
 * <p>A group that works already goes on, since one stray disk must not stop it. The replica that it
 * has bypassed keeps its files, and stays out. Either wait ends when the other side has been
 * emptied, or with this run.
 */
final class Reminders {
  private final Roster roster;
  private final LocalReplica replica;
  private final Inquirer inquirer;
  private final Map<String, LogPosition> objections = new TreeMap<>();
  private final Map<String, LogPosition> refusals = new TreeMap<>();
  private long confirmedTerm;

  Reminders(Roster roster, LocalReplica replica, Peers peers) {
    this.roster = roster;
    this.replica = replica;
    this.inquirer = new Inquirer(roster, peers);
  }

  /** If not, it asks that leader, so that a later call may say yes. */
  boolean isConfirmedBy(String leader, long term) {
    if (term == confirmedTerm || !isBeyondALeap(term)) {
      return true;
    }
    LogPosition entry = replica.acknowledged();
    roster
        .addresses()
        .find(leader)
        .ifPresent(member ->
            remind(member, entry)
                .thenAccept(answer ->
                    answer
                        .filter(it -> it.name().equals(leader))
                        .ifPresent(it -> takeAnswer(it, term, entry))));
    return false;
  }

  /** Takes what a peer has said of itself. */
  void see(Report peer) {
    LogPosition last = peer.state().last();
    objections.computeIfPresent(peer.name(), (_, entry) -> last.reaches(entry) ? entry : null);
    refusals.computeIfPresent(peer.name(), (_, entry) -> last.reaches(entry) ? entry : null);
    remindIfBeyond(peer.from(), last.term());
  }

  /** Says that {@code peer} has an entry of {@code term}, or claims that term. */
  void remindIfBeyond(Member peer, long term) {
    if (isBeyondALeap(term)) {
      remind(peer, replica.acknowledged());
    }
  }

  /** Says that {@code peer} has an acknowledged entry which this replica's log has bypassed. */
  void noteObjection(String peer, LogPosition entry) {
    objections.put(peer, entry);
  }

  void forgetObjections() {
    objections.clear();
  }

  /** Why this replica must make no claim, if so. */
  Optional<String> objection() {
    return objections.entrySet().stream()
        .findFirst()
        .map(it -> Obstacles.twoHistories(it.getKey(), it.getKey(), it.getValue()));
  }

  /** Why this replica must stay out altogether, if so. */
  Optional<String> refusal() {
    return refusals.entrySet().stream()
        .findFirst()
        .map(it -> Obstacles.twoHistories(it.getKey(), roster.self().name(), it.getValue()));
  }

  private void takeAnswer(Report leader, long term, LogPosition entry) {
    if (leader.proof() != null) {
      refusals.put(leader.name(), entry);
    } else if (leader.state().term() == term && leader.state().last().reaches(entry)) {
      confirmedTerm = term;
    }
  }

  private CompletableFuture<Optional<Report>> remind(Member peer, LogPosition entry) {
    return inquirer.ask(
        peer.address(), new Claim(Claim.NO_TERM, entry), replica.state().admitted());
  }

  private boolean isBeyondALeap(long term) {
    LogPosition entry = replica.acknowledged();
    return !entry.equals(LogPosition.START) && Boot.isLeap(entry.term(), term);
  }
}
