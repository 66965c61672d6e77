package dev.rangefence.raft;

import dev.rangefence.raft.admission.Ancestry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One copy of a replicated state machine. Use it on its loop, except where a method says otherwise.
 * Its futures complete on that loop, never inside the call and never exceptionally.
 *
 * @param <C> a command, which must be immutable
 * @param <R> what applying a command yields
 */
public interface Replica<C, R> {
  /**
   * Whether this replica is between {@link StateMachine#onLead} and {@link
   * StateMachine#onStepDown}. It may have been deposed without knowing: only {@link #barrier} or an
   * applied command proves anything. Any thread may ask.
   */
  boolean leading();

  /** Who this replica last knew to lead, as a hint. Any thread may ask. */
  Optional<Member> leader();

  /**
   * Offers {@code command} to the log. Commands that enter it do so in the order of the calls,
   * though one may be refused while a later one is taken. The outcome arrives after the batch that
   * holds the command has been applied. It may arrive after {@link StateMachine#onStepDown}, but
   * always before the next {@link StateMachine#onLead}.
   */
  CompletableFuture<Outcome<R>> submit(C command);

  /**
   * Confirms with a majority, and with no clock, that this replica leads (G8, L2). Calls made close
   * together share one round of messages.
   *
   * @return true if it has led without a break since the call, nobody had replaced it at the time
   *     of the call, and the machine has applied all that any leader's had by then
   */
  CompletableFuture<Boolean> barrier();

  /**
   * Whether a {@link #barrier} would pass, going by the {@link LeaderLease}. It answers at once,
   * but relies on clocks. False says nothing: the caller then needs the barrier.
   */
  boolean leadsByLease();

  /**
   * The last entry that this replica has applied. Read after an applied outcome or a passed
   * barrier, it covers whatever the machine then shows, and is what {@link Witnesses} must
   * remember. Any thread may ask.
   */
  LogPoint point();

  /**
   * Completes once every voter, this leader included, has the entry at {@code point} on its disk,
   * which may be never. A replica watches one point at a time, and forgets an earlier call.
   */
  CompletableFuture<Void> onEveryVoter(LogPoint point);

  /**
   * Says that the witnesses refuse terms below {@code term}. A leader in one steps down and is
   * admitted anew, in case the replica that asked for their promise never bid it. Any thread.
   */
  void notePromise(long term);

  /**
   * Says that the entry at {@code point} is on every voter or with the witnesses, so that the group
   * can never rightly give it up. This replica then stops a group that has. Any thread.
   */
  void noteAcknowledged(LogPoint point);

  /**
   * Takes such an entry from a node outside the group, and stops if its log has gone on without it.
   * Yields the log's last entry if it has this one. Any thread.
   */
  CompletableFuture<Optional<LogPoint>> remind(String node, LogPoint entry);

  /** Whether this replica has been stopped in either way. Any thread may ask. */
  boolean isDisputed();

  /**
   * Whether this replica has acknowledged entries, and has met an unrelated group at work under its
   * group's name. Only two histories of one cluster can have made both. Any thread may ask.
   */
  boolean hasMetNamesake();

  /**
   * Seeks proof that the group has dropped this replica and kept its acknowledged entries (G17). A
   * peer that has gone on without them stops. Any thread may call, and it completes on any.
   *
   * @param retiredTerm the term in which the group had given all its data away, or 0
   */
  CompletableFuture<Disposal> disposal(long retiredTerm);

  /**
   * The last entry of {@link #noteAcknowledged}, or the start if none can be read. Any thread may
   * call, and it completes on any.
   */
  CompletableFuture<LogPoint> acknowledged();

  /** That of the log, or none while it is closed. Any thread may call, and it completes on any. */
  CompletableFuture<Ancestry> ancestry();

  /** The members as far as this replica knows, a change in progress included. Any thread. */
  Membership membership();

  /** The voters of {@link #membership}, and also those whose address is unknown. Any thread. */
  default List<String> voterNames() {
    return membership().voters().stream().map(Member::name).toList();
  }

  /** Says where peers may be found now. It counts for those that do not answer. Any thread. */
  void locate(List<Member> peers);

  /**
   * Gives a replica that knows of no founders the list that {@link Consensus#open} would have
   * taken. It may have been reopened after a crash that came before it had stored them. Any thread.
   */
  void nameFounders(List<Member> founders);

  /**
   * Adds {@code member} as a learner, waits until it has caught up, and makes it a voter. The
   * member must {@linkplain Consensus#open open} the group, before or after this call.
   *
   * @return true once it is a voter. False if this replica does not lead, another change is under
   *     way, or the member is silent: ask the leader again, and it carries on from where this ended
   */
  CompletableFuture<Boolean> add(Member member);

  /**
   * Like {@link #add}, but {@code member} takes over the vote of {@code leaving}, so that the group
   * can lose both at any moment. A leader treats its own name as {@link #remove} does.
   */
  CompletableFuture<Boolean> swap(String leaving, Member member);

  /**
   * Removes a voter or a learner. The result is as for {@link #add}. Asked to remove itself, a
   * leader hands over and returns false, so that its successor is asked.
   */
  CompletableFuture<Boolean> remove(String name);

  /** Whether this replica leads, and most of the voters other than {@code name} answer it. */
  CompletableFuture<Boolean> canDoWithout(String name);

  /** Asks the voter {@code name} to take over. The result says whether it was seen to. */
  CompletableFuture<Boolean> transferLeadership(String name);

  /**
   * Offers the lead to each other voter in turn, starting with the one after this, so that a few
   * hand-overs reach them all. The result says whether it no longer leads.
   */
  default CompletableFuture<Boolean> handOver() {
    List<String> voters = membership().voters().stream().map(Member::name).sorted().toList();
    int own = leader().map(self -> voters.indexOf(self.name())).orElse(-1);
    CompletableFuture<Boolean> gone = CompletableFuture.completedFuture(false);
    for (int step = 1; step <= voters.size(); step++) {
      int place = (own + step) % voters.size();
      if (place != own) {
        gone =
            gone.thenCompose(done ->
                done
                    ? CompletableFuture.completedFuture(true)
                    : transferLeadership(voters.get(place)));
      }
    }
    return gone.thenApply(done -> done || !leading());
  }

  /**
   * Says that the machine found its own files corrupt. The replica stops answering, and fetches a
   * new copy from its peers. Any thread may call it.
   */
  void reportDamage(Throwable evidence);

  /** Any thread may ask. */
  ReplicaStatus status();
}
