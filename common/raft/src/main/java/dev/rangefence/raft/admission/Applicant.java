package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.Witnesses.Answer;
import dev.rangefence.raft.Witnesses.Occasion;
import dev.rangefence.raft.Witnesses.Question;
import dev.rangefence.raft.admission.Inquiry.Bid;
import dev.rangefence.raft.admission.Inquiry.Look;
import dev.rangefence.raft.admission.Inquiry.Prove;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tries to get a replica admitted, until it is. There are two ways in.
 *
 * <p><b>Through a leader.</b> The leader stores the new boot, and then commits a new entry while
 * this replica is silent. That entry is the floor. Every later leader has it, and got the boot with
 * it. A candidate who holds a predecessor's vote lacks it, and cannot win.
 *
 * <p><b>Without one,</b> the replica <i>bids</i> its boot number as a term, as in the first phase
 * of Paxos. The witnesses promise to refuse earlier terms, in which a predecessor and the absent
 * voters may go on, and say how far the log was acknowledged. Then a majority stores the boot,
 * enters the term and reports its logs. The floor is the furthest of all these. Boot numbers leap
 * so far that no forgotten vote can be in the bid term or a later one.
 *
 * <p>If the whole cluster has gone back in time, a log of the abandoned history can have the higher
 * term. So a log that is past the witnesses' point gets in only if its {@link Ancestry} has that
 * very entry, and none gets in through a leader whose term it is past.
 *
 * <p>The times here only decide what is tried next.
 */
final class Applicant {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration LONG_PAUSE = Duration.ofMillis(500);

  /** How long peers get to commit or to bid, before this replica makes a bid of its own. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** How long a group that can commit is left without the holder of a contested name. */
  private static final long GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  /** How long admitted peers get to elect a leader. */
  private static final long ELECTION_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final Roster roster;
  private final LocalReplica replica;
  private final Responder responder;
  private final Reminders reminders;
  private final Inquirer inquirer;
  private final WitnessCalls witnesses;
  private final ObjLongConsumer<LogPoint> admitted;

  private boolean booted;
  private boolean forked;
  private long bidTerm;
  private long watchedTerm;
  private long watchedSinceNanos;
  private long vacantSinceNanos;
  private long electableSinceNanos;
  private @Nullable Answer firstAnswer;
  private String obstacle = Obstacles.STARTING;
  private boolean stopped;

  /** {@code admitted} is given the floor, and the term in which it was found. */
  Applicant(
      Loop loop,
      Roster roster,
      LocalReplica replica,
      Responder responder,
      Reminders reminders,
      Peers peers,
      Witnesses witnesses,
      ObjLongConsumer<LogPoint> admitted) {
    this.loop = loop;
    this.roster = roster;
    this.replica = replica;
    this.responder = responder;
    this.reminders = reminders;
    this.inquirer = new Inquirer(roster, peers);
    this.witnesses = new WitnessCalls(loop, witnesses);
    this.admitted = admitted;
  }

  /**
   * @param afterFork whether its snapshot has entries that the group gave up. It then waits to
   *     discard its files, and goes on answering, since others may need its word to get in.
   */
  void apply(boolean afterFork) {
    forked = afterFork;
    electableSinceNanos = loop.clock().nanos();
    vacantSinceNanos = loop.clock().nanos();
    look();
  }

  void stop() {
    stopped = true;
  }

  String obstacle() {
    return obstacle;
  }

  private void look() {
    if (stopped) {
      return;
    }
    then(
        inquirer.askAll(roster.addressesToAsk(), new Look(), it -> rollOf(it).isComplete()),
        reports -> {
          reports.forEach(reminders::see);
          Optional<String> objection = reminders.objection();
          if (objection.isPresent()) {
            retry(objection.get(), LONG_PAUSE);
            return;
          }
          RollCall roll = rollOf(reports);
          roll.leadingSuccessor()
              .ifPresentOrElse(leader -> yieldTo(leader, roll), () -> choose(roll));
        });
  }

  /** Once the successor has committed without it, this replica may as well have an empty disk. */
  private void yieldTo(Report successor, RollCall roll) {
    then(
        inquirer.groupGoesOnWith(replica.acknowledged(), it -> it.lineage() == successor.lineage()),
        proven -> {
          if (proven) {
            replica.startOver(successor.lineage());
          } else {
            choose(roll);
          }
        });
  }

  private void choose(RollCall roll) {
    if (roll.highestTerm() != watchedTerm) {
      if (!Boot.isLeap(watchedTerm, roll.highestTerm())) {
        electableSinceNanos = loop.clock().nanos(); // An election is under way.
      }
      watchedTerm = roll.highestTerm();
      watchedSinceNanos = loop.clock().nanos();
    }
    Answer answer = firstAnswer;
    firstAnswer = null;
    Optional<String> reasonToWait = reasonToStandAside(roll);
    Optional<Report> leader = roll.leader();
    Optional<String> followed = roll.followed();
    if (!roll.peersCanElect() || followed.isPresent()) {
      electableSinceNanos = loop.clock().nanos();
    }
    boolean electionIsDue =
        roll.peersCanElect() && loop.clock().nanos() - electableSinceNanos < ELECTION_NANOS;
    if (reasonToWait.isPresent()) {
      retry(reasonToWait.get(), PAUSE);
    } else if (roll.hasOutrunItsPeers() && roll.occasion().isPresent()) {
      enterWithoutLeader(roll, answer);
    } else if (leader.isPresent()) {
      enterThrough(leader.get(), roll, () -> bypass(leader.get(), roll, answer));
    } else if (followed.isPresent()) {
      retry(Obstacles.leader(followed.get()), PAUSE);
    } else if (electionIsDue || (roll.peerIsBidding() && isPatient())) {
      retry(obstacle, PAUSE);
    } else {
      enterWithoutLeader(roll, answer);
    }
  }

  /**
   * A process that lost its name leaves it to its successor for a while, which may be restarting.
   */
  private Optional<String> reasonToStandAside(RollCall roll) {
    Optional<Address> rival = roll.rival();
    if (rival.isPresent() || (roll.leader().isEmpty() && roll.occasion().isEmpty())) {
      vacantSinceNanos = loop.clock().nanos();
      // At this very address it is most likely the last run, which peers have yet to miss.
      return rival.map(at ->
          at.equals(roster.self().address()) && isPatient()
              ? Obstacles.STARTING
              : Obstacles.rival(at));
    }
    boolean dispensable = roll.leader().filter(roll::canCommitWithoutThisReplica).isPresent();
    long vacantNanos = loop.clock().nanos() - vacantSinceNanos;
    return booted
            && roster.isSuperseded()
            && vacantNanos < (dispensable ? GRACE_NANOS : PATIENCE_NANOS)
        ? Optional.of(Obstacles.DISPLACED)
        : Optional.empty();
  }

  /**
   * A boot that is shown in vain makes the disk that it displaces look outdated. So the leader must
   * first commit without this replica: a peer that it has just heard may be dead by now.
   */
  private void enterThrough(Report leader, RollCall roll, Runnable otherwise) {
    if (!roll.canCommitWithoutThisReplica(leader) || isPast(leader)) {
      otherwise.run();
    } else if (!booted || roster.isSuperseded()) {
      askForProof(
          leader,
          _ -> boot(roll.highestTerm(), () -> enterThrough(leader, roll, otherwise)),
          otherwise);
    } else {
      askForProof(leader, this::takeProof, otherwise);
    }
  }

  /** Such a log would reach any floor that this leader sets, without having the entry. */
  private boolean isPast(Report leader) {
    return replica.state().last().term() > leader.state().term();
  }

  private void askForProof(Report leader, Consumer<LogPoint> proven, Runnable otherwise) {
    then(
        inquirer.ask(leader.from().address(), new Prove(), false),
        answer ->
            answer
                .filter(report -> report.lineage() == roster.lineage())
                .map(Report::proof)
                .ifPresentOrElse(proven, otherwise));
  }

  private void takeProof(LogPoint proof) {
    if (forked) {
      replica.discard();
    } else {
      finish(proof, proof.term());
    }
  }

  private void bypass(Report leader, RollCall roll, @Nullable Answer answer) {
    if (isPatient() || roll.occasion().isEmpty()) {
      retry(Obstacles.leader(leader.name()), PAUSE);
    } else {
      enterWithoutLeader(roll, answer);
    }
  }

  /**
   * The first question asks for no promise, so a bid that is bound to fail disturbs nobody. The
   * roll is called again after it, since a leader may have been elected meanwhile.
   */
  private void enterWithoutLeader(RollCall roll, @Nullable Answer answer) {
    // Only the witnesses know which of two histories is the cluster's, so they must be awaited.
    boolean diverged = roll.hasDivergedFrom(replica.ancestry());
    Occasion occasion = roll.occasion().map(it -> diverged ? Occasion.UNVOUCHED : it).orElse(null);
    if (occasion == null && diverged) {
      consult(
          new Question(Occasion.UNVOUCHED, 0),
          roll,
          _ -> retry(Obstacles.tooFewVoters(roll), LONG_PAUSE));
    } else if (occasion == null) {
      retry(Obstacles.tooFewVoters(roll), PAUSE);
    } else if (forked && !replica.state().last().reaches(roll.longestLog())) {
      retry(Obstacles.forked(roll), PAUSE);
    } else if (roster.lineage() == 0 && !roll.founder().equals(roster.self().name())) {
      retry(Obstacles.founder(roll.founder()), PAUSE);
    } else if (bidTerm == roll.highestTerm() && bidTerm != 0 && !roster.isSuperseded()) {
      seekPromise(roll, occasion);
    } else if (answer != null) {
      prepareBid(roll, occasion, answer);
    } else {
      consult(
          new Question(occasion, 0),
          roll,
          confirmed -> {
            firstAnswer = confirmed;
            look();
          });
    }
  }

  private void prepareBid(RollCall roll, Occasion occasion, Answer answer) {
    if (roster.lineage() == 0) {
      roster.found(loop.random());
    }
    long forgotten = occasion == Occasion.FOUNDING ? 0 : Boot.termAt(loop.clock().wallMillis());
    boot(
        Math.max(forgotten, Math.max(roll.highestTerm(), answer.promisedTerm())),
        () -> {
          bidTerm = roster.ownNumber();
          stored(replica.raiseTerm(bidTerm), () -> seekPromise(roll, occasion));
        });
  }

  private void seekPromise(RollCall roll, Occasion occasion) {
    consult(
        new Question(occasion, bidTerm),
        roll,
        answer -> {
          long term = bidTerm;
          bidTerm = 0;
          if (answer.promisedTerm() > term) {
            retry(obstacle, PAUSE);
          } else {
            bid(roll, occasion, new Bid(term, roll.longestLog()));
          }
        });
  }

  private void bid(RollCall before, Occasion asked, Bid bid) {
    then(
        inquirer.askAll(before.peerAddresses(), bid, _ -> false),
        reports -> {
          RollCall roll =
              rollOf(reports.stream().filter(it -> it.state().term() == bid.term()).toList());
          // The witnesses may have answered on less evidence than these reports call for.
          boolean enough =
              roll.occasion()
                  .filter(now -> now == asked || asked == Occasion.UNVOUCHED)
                  .isPresent();
          if (enough && roll.highestTerm() == bid.term()) {
            finish(roll.longestLog().max(bid.floor()), bid.term());
          } else {
            retry(obstacle, PAUSE);
          }
        });
  }

  /**
   * Goes on only if the witnesses answer, and some log in {@code roll} has all that they know of.
   */
  private void consult(Question question, RollCall roll, Consumer<Answer> confirmed) {
    then(
        witnesses.ask(question),
        answer -> {
          if (answer.isEmpty()) {
            retry(witnesses.obstacle(), PAUSE);
          } else if (replica.ancestry().bypasses(answer.get().acknowledged())) {
            retry(Obstacles.abandoned(answer.get().acknowledged()), LONG_PAUSE);
          } else if (roll.longestLog().reaches(answer.get().acknowledged())) {
            confirmed.accept(answer.get());
          } else {
            retry(Obstacles.behindWitnesses(roll, answer.get().acknowledged()), LONG_PAUSE);
          }
        });
  }

  private void boot(long aboveTerm, Runnable next) {
    bidTerm = 0;
    long number = Boot.leapFrom(Math.max(aboveTerm, roster.highestNumber()), loop.random());
    stored(
        roster.boot(number),
        () -> {
          booted = true;
          next.run();
        });
  }

  private void finish(LogPoint floor, long term) {
    stored(
        replica.raiseTerm(term).thenCombine(roster.stored(), Boolean::logicalAnd),
        () -> {
          if (roster.isSuperseded()) {
            retry(obstacle, PAUSE);
          } else {
            bidTerm = 0;
            obstacle = Obstacles.STARTING;
            admitted.accept(floor, term);
          }
        });
  }

  private boolean isPatient() {
    return loop.clock().nanos() - watchedSinceNanos < PATIENCE_NANOS;
  }

  private RollCall rollOf(List<Report> reports) {
    return new RollCall(responder.report(null), reports);
  }

  private void retry(String why, Duration pause) {
    obstacle = why;
    loop.schedule(pause, this::look);
  }

  private void stored(CompletableFuture<Boolean> write, Runnable next) {
    then(
        write,
        written -> {
          if (written) {
            next.run();
          } else {
            retry(Obstacles.NOT_STORED, LONG_PAUSE);
          }
        });
  }

  /**
   * The next step is a task of the loop, so that a bug in it stops the node and is not swallowed.
   */
  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    step.thenAccept(result ->
        loop.execute(() -> {
          if (!stopped) {
            next.accept(result);
          }
        }));
  }
}
