package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.admission.Inquiry.Bid;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * G9: keeps a replica out of its group at every start, until it can break no promise that was made
 * under its name. Raft assumes that a voter is one process, whose disk keeps each vote and each
 * acknowledged entry. A replica cannot know that of itself, so every start is treated alike: its
 * disk may be empty, old or a copy, and the process before it may still be alive.
 *
 * <pre>outside -> below the floor -> at the floor</pre>
 *
 * <p>An {@link Applicant} gets the replica in. It draws a new {@link Boot}, which shuts out the
 * predecessor wherever the {@link Roster} has it, and finds a <i>floor</i>: an entry that follows
 * all that predecessors can have helped to commit. From then on the replica follows, and votes only
 * for logs that reach the floor, its own included. It is outside again when:
 *
 * <ul>
 *   <li>a later boot has its name;
 *   <li>it meets a term that has leapt, by a bid that it did not answer. Some majority has then
 *       gone on without it, perhaps with its twin or under older voters, and it must not carry an
 *       outdated history into a term that the witnesses accept;
 *   <li>its snapshot has entries that such a majority gave up;
 *   <li>a peer shows it an acknowledged entry that its log has bypassed ({@link Reminders});
 *   <li>it has been through a {@link Standstill}. If all have, they must leap to a new term, since
 *       an abandoned history may have gone on in the old one;
 *   <li>nobody leads it to the floor, which may be the uncommitted tail of a voter that has died.
 * </ul>
 */
public final class Admission {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final long NOTICE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FLOOR_PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Loop loop;
  private final Roster roster;
  private final LocalReplica replica;
  private final Responder responder;
  private final Applicant applicant;
  private final Reminders reminders;
  private final Standstill standstill;

  /** Null while the replica is outside. */
  private @Nullable LogPoint floor;

  private volatile boolean atFloor;
  private long trustedTerm;
  private long ledNanos;
  private Timer ticker = Timer.NONE;

  public Admission(
      Loop loop, Roster roster, LocalReplica replica, Peers peers, Witnesses witnesses) {
    this.loop = loop;
    this.roster = roster;
    this.replica = replica;
    this.responder = new Responder(roster, replica, this::onBid);
    this.reminders = new Reminders(roster, replica, peers);
    this.standstill = new Standstill(loop.clock());
    this.applicant =
        new Applicant(loop, roster, replica, responder, reminders, peers, witnesses, this::admit);
  }

  public void start() {
    if (roster.disk() == DiskState.INTACT && replica.state().term() == 0) {
      roster.mark(DiskState.BEHIND); // The vote is gone, though the roster is not.
    }
    ticker = loop.every(TICK, this::tick);
    applicant.apply(false);
  }

  public void stop() {
    ticker.cancel();
    applicant.stop();
  }

  /** Completes with nothing if the disk did not take what had to be stored. */
  public CompletableFuture<Optional<Report>> answer(Inquiry inquiry) {
    if (inquiry.purpose() instanceof Bid bid && roster.isKin(inquiry.lineage())) {
      if (bid.term() == Bid.NO_TERM) {
        return CompletableFuture.completedFuture(
            remind(inquiry.from().name(), bid.floor()).map(_ -> responder.report(null)));
      }
      reminders.remindIfBeyond(inquiry.from(), bid.term());
    }
    return responder.answer(inquiry);
  }

  /** Takes an entry that {@code node} knows was on record. Yields the log's end if it has that. */
  public Optional<LogPoint> remind(String node, LogPoint entry) {
    boolean confirmed = reminders.hear(node, entry);
    tick();
    return confirmed ? Optional.of(replica.state().last()) : Optional.empty();
  }

  /** Whether the replica may take entries and snapshots, and acknowledge them. */
  public boolean mayFollow() {
    return floor != null && !roster.isSuperseded();
  }

  /** Whether this leader may change the replica's log. If not, it may be a moment later. */
  public boolean mayTakeFrom(String leader, long term) {
    return reminders.isConfirmedBy(leader, term);
  }

  public boolean mayVoteFor(LogPoint candidate) {
    return floor != null && mayFollow() && candidate.reaches(floor);
  }

  /** Whether the replica may vote for itself. Any thread may ask. */
  public boolean mayStand() {
    return atFloor;
  }

  /** Whether a peer has an acknowledged entry that this log has bypassed. Any thread may ask. */
  public boolean isDisputed() {
    return reminders.objection().isPresent();
  }

  /** See {@link Replica#hasMetNamesake}. */
  public boolean hasMetNamesake() {
    return reminders.hasMetNamesake();
  }

  /** Call it with the term of each Raft message, before asking what the replica may do. */
  public void noteTerm(long term) {
    leaveAfterStandstill();
    if (floor == null) {
      return;
    }
    if (Boot.isLeap(trustedTerm, term)) {
      leave(term, false);
    } else {
      trustedTerm = Math.max(trustedTerm, term);
    }
  }

  /** Says that the leader of {@code term} contradicts entries in this replica's snapshot. */
  public void noteFork(long term) {
    leave(term, true);
  }

  /** What the replica is waiting for, in an operator's words. */
  public @Nullable String obstacle() {
    if (floor == null) {
      return applicant.obstacle();
    }
    if (atFloor) {
      // Stopped before then, the replica would come back as one whose disk is outdated.
      return roster.isStateStored() ? null : Obstacles.CATCHING_UP;
    }
    return loop.clock().nanos() - ledNanos > NOTICE_NANOS
        ? Obstacles.NOT_LED
        : Obstacles.CATCHING_UP;
  }

  private void admit(LogPoint newFloor, long term) {
    floor = newFloor;
    trustedTerm = term;
    ledNanos = loop.clock().nanos();
    tick();
  }

  /** The bidder has the witnesses' word that nothing beyond its floor counts below its term. */
  private void onBid(LogPoint bidFloor, long term) {
    if (floor != null) {
      atFloor = false;
      admit(floor.max(bidFloor), Math.max(trustedTerm, term));
    }
  }

  private void leaveAfterStandstill() {
    if (standstill.hasEnded() && floor != null && !replica.acknowledged().equals(LogPoint.START)) {
      ReplicaState own = replica.state();
      leave(roster.self().name().equals(own.leader()) ? own.term() + 1 : own.term(), false);
    }
  }

  private void tick() {
    leaveAfterStandstill();
    if (floor == null) {
      return;
    }
    if (roster.isSuperseded() || isDisputed()) {
      leave(replica.state().term() + 1, false);
    } else if (!atFloor) {
      approach(floor, replica.state());
    } else if (!roster.isStateStored()) {
      roster.save();
    }
  }

  private void approach(LogPoint goal, ReplicaState own) {
    if (own.last().reaches(goal)) {
      roster.mark(DiskState.INTACT);
      atFloor = true;
    } else if (own.leader() != null) {
      ledNanos = loop.clock().nanos();
    } else if (loop.clock().nanos() - ledNanos > FLOOR_PATIENCE_NANOS) {
      leave(own.term(), false);
    }
  }

  /** A later {@code term} ends this replica's lead, if it has it. */
  private void leave(long term, boolean forked) {
    floor = null;
    atFloor = false;
    replica.raiseTerm(term).thenRun(() -> applicant.apply(forked));
  }
}
