package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Inquiry.Bid;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Makes each replica a witness of its own group, for when the other witnesses are from an abandoned
 * history too (G9).
 *
 * <p>A replica keeps the last {@linkplain LocalReplica#acknowledged point that was acknowledged}.
 * Only a leap of the term can take a log past that entry without it. So the replica takes nothing
 * from a leader beyond such a leap until that has confirmed the entry, and it reminds every peer
 * whose log is beyond one. A peer that has bypassed the entry stays out from then on.
 *
 * <p>Neither side can tell which of the two histories is the later one, so neither gives way. The
 * objection ends when its replica has been emptied, or with this run.
 */
final class Reminders {
  private final Roster roster;
  private final LocalReplica replica;
  private final Inquirer inquirer;
  private final Map<String, LogPoint> objections = new ConcurrentSkipListMap<>();
  private long confirmedTerm;
  private volatile boolean metNamesake;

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
    LogPoint entry = replica.acknowledged();
    roster
        .addresses()
        .find(leader)
        .ifPresent(member ->
            remind(member, entry)
                .thenAccept(answer ->
                    answer
                        .filter(it -> it.name().equals(leader))
                        .map(Report::state)
                        .filter(it -> it.term() == term && it.last().reaches(entry))
                        .ifPresent(_ -> confirmedTerm = term)));
    return false;
  }

  /** Takes what a peer has said of itself. */
  void see(Report peer) {
    LogPoint last = peer.state().last();
    objections.computeIfPresent(peer.name(), (_, entry) -> last.reaches(entry) ? entry : null);
    remindIfBeyond(peer.from(), last.term());
    if (peer.state().admitted()
        && !roster.isKin(peer.lineage())
        && !replica.acknowledged().equals(LogPoint.START)) {
      metNamesake = true;
    }
  }

  /** Such a peer cannot be reminded of anything, since its log has no entry in common with this. */
  boolean hasMetNamesake() {
    return metNamesake;
  }

  /** Says that {@code peer} has an entry of {@code term}, or bids that term. */
  void remindIfBeyond(Member peer, long term) {
    if (isBeyondALeap(term)) {
      remind(peer, replica.acknowledged());
    }
  }

  /** Takes a reminder, and says whether this replica's log has that entry. */
  boolean hear(String peer, LogPoint entry) {
    if (!replica.state().last().reaches(entry)) {
      return false;
    } else if (replica.ancestry().bypasses(entry)) {
      objections.put(peer, entry);
      return false;
    }
    return true;
  }

  /** Why this replica must stay out, if it must. */
  Optional<String> objection() {
    return objections.entrySet().stream()
        .findFirst()
        .map(it -> Obstacles.twoHistories(it.getKey(), it.getValue()));
  }

  private CompletableFuture<Optional<Report>> remind(Member peer, LogPoint entry) {
    return inquirer.ask(peer.address(), Bid.reminderOf(entry), replica.state().admitted());
  }

  private boolean isBeyondALeap(long term) {
    LogPoint entry = replica.acknowledged();
    return !entry.equals(LogPoint.START) && Boot.isLeap(entry.term(), term);
  }
}
