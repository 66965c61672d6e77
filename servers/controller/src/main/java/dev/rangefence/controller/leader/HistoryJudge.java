package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.lease.LeaseMessage.Acknowledged;
import dev.rangefence.control.lease.LeaseMessage.Recorded;
import dev.rangefence.control.lease.LeaseMessage.Ruled;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.Token;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rules which instance of the database the cluster may use (H2 to H6), and commits the levels that
 * cache servers wait for (H8).
 *
 * <pre>
 * open --another instance--> examining --nothing lacking, same lineage--> open
 *                            examining --nothing lacking, new lineage--> new life --> examining
 * any  --commits lacking---> refused --they are back, or the operator gives them up--> examining
 * </pre>
 *
 * <p>A restart and a rollback look alike until the database is compared with all that was
 * acknowledged, which the committed level covers. An examination ends only when the holder of every
 * lease has closed its gate and reported its level, or its lease has ended. Until then nobody
 * writes to the new instance, whose counts therefore cannot catch up with the level and hide a
 * loss.
 *
 * <p>The holder of a lease that ended in silence may be cut off with the former database, but takes
 * no answer from it (H7). A primary that nobody has adopted is never seen here (H6).
 */
final class HistoryJudge {
  private static final Logger LOG = System.getLogger(HistoryJudge.class.getName());
  private static final Ruling EXAMINING =
      new Ruling.Closed(
          false,
          "the database has restarted or changed, and is used again once every cache server has"
              + " reported what it acknowledged, or has lost its lease");
  private static final Duration REVIEW_PAUSE = Duration.ofMillis(500);

  /** So long without a look, a leader gives way if a cache server sees the database. */
  private static final Duration BLINDNESS = Duration.ofSeconds(3);

  /**
   * What is known before a look. Commits that come after it would seem to be missing.
   *
   * @param complete whether every lease's holder has closed its gate and reported
   */
  private record Evidence(CommitLevel wanted, boolean complete) {}

  private final LeaderTerm term;
  private final ControllerState state;
  private final Leases leases;
  private final CharterKeeper charter;
  private final RestorableStore store;

  /** The leases whose holders have answered the current ruling. */
  private final Set<Long> answered = new HashSet<>();

  /** Each server's latest level, until it has been told that this is committed. */
  private final Map<ServerRecord, CommitLevel> unrecorded = new LinkedHashMap<>();

  /** The leases whose holders have reported since their latest welcome. */
  private final Set<Long> heard = new HashSet<>();

  private CommitLevel acknowledged;

  /**
   * What other leaders may have let be acknowledged, also in a history that this log has forgotten.
   * Of all later commits, none was acknowledged before this leader had recorded it.
   */
  private CommitLevel inherited;

  private @Nullable Ruled ruled;

  /** The instance that is refused until an operator accepts it. */
  private @Nullable Instance lacking;

  /** The instance that the current ruling closed the gates for. */
  private long examined;

  /** What the latest look advised, if it met a primary that awaits its adoption. */
  private @Nullable String adoptionAdvice;

  private long lastSightNanos;
  private long lossAcceptedOn;
  private boolean sighted;
  private boolean judging;
  private boolean recording;
  private boolean closed;

  HistoryJudge(
      LeaderTerm term,
      ControllerState state,
      Leases leases,
      CharterKeeper charter,
      RestorableStore store) {
    this.charter = charter;
    this.term = term;
    this.state = state;
    this.leases = leases;
    this.store = store;
    this.acknowledged = state.database().level();
    this.inherited = acknowledged.max(store.gate().level());
    this.lastSightNanos = term.nanos();
    term.every(RestorableStore.LOOK_PAUSE, this::tick);
    term.every(REVIEW_PAUSE, this::review);
  }

  /** Starts a session with the current ruling. */
  void onWelcome(ServerRecord server) {
    heard.remove(server.id());
    if (ruled != null) {
      server.send(ruled);
    }
  }

  void onAcknowledged(ServerRecord from, Acknowledged report) {
    // The database that has such a level lacks what these controllers have acknowledged (H10).
    boolean forks =
        state.database().lineage() != Instance.NONE.lineage()
            && report.level().isForeignTo(acknowledged);
    acknowledged = acknowledged.max(forks ? report.level().forked() : report.level());
    if (heard.add(from.id()) || forks) {
      inherited = acknowledged;
    }
    if (state.database().level().covers(report.level())) {
      tellOnceChartered(from);
    } else {
      unrecorded.put(from, report.level());
      recordLevel();
    }
    if (ruled != null && ruled.round() == report.round()) {
      answered.add(from.id());
    }
  }

  /** While the database is down for all, nobody says this, and the lead stays where it is. */
  void onAwaitsAdmission() {
    if (term.passed(BLINDNESS, lastSightNanos)) {
      lastSightNanos = term.nanos();
      term.abdicate("this controller cannot reach the database, which cache servers can");
    }
  }

  /** Whether the database is being examined, or is refused. */
  boolean isInDoubt() {
    return ruled != null && ruled.ruling() instanceof Ruling.Closed;
  }

  /** Says what the database lacks, or gives that up if the request names just that loss. */
  AdminMessage acceptLoss(AdminMessage.AcceptLoss request) {
    if (lacking != null
        && (lacking.id() != lossAcceptedOn || request.equals(AdminMessage.AcceptLoss.QUESTION))) {
      long commits = Math.max(1, lacking.level().commitsBehind(acknowledged));
      AdminMessage.Loss loss = AdminMessage.Loss.of(lacking.id(), commits);
      if (loss.instance() != request.instance()) {
        return loss;
      }
      lossAcceptedOn = lacking.id();
    }
    return verdict();
  }

  /** A recovery is done once the database is in use: it may have failed over since the fence. */
  AdminMessage verdictOnRecovery() {
    return sighted ? verdict() : new AdminMessage.NotYet("the database has yet to answer", false);
  }

  private AdminMessage verdict() {
    if (adoptionAdvice != null) {
      return new AdminMessage.Refused(adoptionAdvice);
    } else if (lacking != null && lacking.id() == lossAcceptedOn) {
      return new AdminMessage.NotYet("waiting for the cache servers " + unanswered(), true);
    }
    return switch (ruled == null ? EXAMINING : ruled.ruling()) {
      case Ruling.Open _ -> new AdminMessage.Done();
      case Ruling.Closed(boolean refused, String reason) ->
          refused ? new AdminMessage.Refused(reason) : new AdminMessage.NotYet(reason, false);
    };
  }

  void onLossAccepted(long instance) {
    lossAcceptedOn = instance;
  }

  /** A controller that does not lead makes no calls, and has no ruling to show in its health. */
  void close() {
    closed = true;
    store.gate().follow(admitted());
    store.gate().note(state.database());
  }

  /** One commit at a time, which all the reports that came during the one before it share. */
  private void recordLevel() {
    CommitLevel level = isInDoubt() && hasNameLeft() ? inherited : acknowledged;
    if (!recording && !state.database().level().covers(level)) {
      recording = true;
      mayRecord()
          .thenAccept(allowed -> {
            if (allowed && !closed) {
              term.commit(new Command.RaiseLevel(level)).thenRun(this::onRecorded);
            } else {
              recording = false; // The next report or tick tries again.
            }
          });
    }
  }

  /** A record lets answers go, so none is made for a former primary (H11). In doubt none waits. */
  private CompletableFuture<Boolean> mayRecord() {
    long instance = state.database().id();
    return isInDoubt() || instance == Instance.NONE.id()
        ? CompletableFuture.completedFuture(true)
        : store.isStillNamed(instance);
  }

  private void onRecorded() {
    recording = false;
    unrecorded.keySet().forEach(this::tellOnceChartered);
    unrecorded.values().removeIf(state.database().level()::covers);
    recordLevel();
  }

  /** Under any other ruling nothing waits, and the next one has each server report again. */
  private void tellRecorded(ServerRecord server) {
    if (ruled != null && !isInDoubt()) {
      server.send(new Recorded(state.database().level()));
    }
  }

  /** Otherwise a recovery could take a cluster that has acknowledged deletes for a closed one. */
  private void tellOnceChartered(ServerRecord server) {
    charter.unlessLost(() -> tellRecorded(server));
  }

  private void tick() {
    acknowledged = acknowledged.max(store.gate().level());
    recordLevel();
    if (!judging) {
      judging = true;
      Evidence known = new Evidence(acknowledged, isClosedToAll());
      store
          .look()
          .thenCompose(seen -> store.compare(seen, known.wanted()))
          .thenAccept(sighting -> judge(sighting, known));
    }
  }

  private void review() {
    if (ruled != null && !isInDoubt() && !term.passed(REVIEW_PAUSE, lastSightNanos)) {
      store.review(state.database().id());
    }
  }

  private void judge(Sighting sighting, Evidence known) {
    judging = false;
    if (closed) {
      return;
    }
    adoptionAdvice = null;
    if (sighting instanceof Sighting.Unreachable(String why, boolean unadopted)) {
      adoptionAdvice = unadopted ? why : null;
      if (unadopted && store.gate().isRefused()) {
        lacking = null;
        rule(new Ruling.Closed(true, why)); // What was refused is gone, and so is its remedy.
      } else if (ruled == null && state.database().id() != Instance.NONE.id()) {
        rule(admitted()); // Cache servers may well reach what this controller cannot.
      }
      return;
    }
    sighted = true;
    lastSightNanos = term.nanos();
    String objection = sighting.inLifeOf(known.wanted()).objection(known.wanted());
    if (objection != null && sighting instanceof Instance found && lacksOnlyUnrecorded(found)) {
      if (known.complete()) {
        lacking = null;
        beginLife(found);
      } else {
        closeGatesFor(found);
      }
    } else if (objection != null) {
      lacking = sighting instanceof Instance found ? found : null;
      examined = Instance.NONE.id();
      Ruling refusal = new Ruling.Closed(true, adviceOnStandby(known.wanted()) + objection);
      // The store seeks another host by the gate's level, which may lack what only servers have
      // seen.
      store.gate().follow(new Ruling.Open(Instance.NONE.id(), known.wanted()));
      store.gate().follow(refusal);
      rule(refusal);
      if (lacking != null && lacking.id() == lossAcceptedOn && known.complete()) {
        beginLife(lacking);
      }
    } else if (sighting instanceof Instance found) {
      examine(found, known);
    }
  }

  /** Writes may reach a former primary until its successor is noticed, and end as unknown (H11). */
  private boolean lacksOnlyUnrecorded(Instance found) {
    CommitLevel needed = state.database().level().max(inherited);
    return hasNameLeft()
        && found.id() != state.database().id()
        && needed.ofLastAdmission().equals(acknowledged.ofLastAdmission())
        && found.inLifeOf(needed).objection(needed) == null;
  }

  private boolean hasNameLeft() {
    return store.hasNameLeft(state.database().id());
  }

  private void closeGatesFor(Instance found) {
    if (found.id() != examined || !isInDoubt()) {
      examined = found.id();
      lacking = null;
      rule(EXAMINING);
    }
  }

  /** The lacking host may be a drill's, beside the standby that should take over. */
  private String adviceOnStandby(CommitLevel wanted) {
    return store
        .standbyWith(wanted)
        .filter(_ -> lacking != null)
        .map(host ->
            "nothing is lost, since the standby %s has every commit: promote it, and run 'rangefence adopt %s'. Without it, "
                .formatted(host, host))
        .orElse("");
  }

  private void examine(Instance found, Evidence known) {
    Instance admitted = state.database();
    if (found.id() == admitted.id()) {
      lacking = null;
      lossAcceptedOn = Instance.NONE.id();
      if (ruled == null || ruled.ruling() instanceof Ruling.Closed) {
        rule(admitted());
      }
    } else if (!known.complete()) {
      closeGatesFor(found);
    } else if (found.lineage() == admitted.lineage()
        && found.level().life() == known.wanted().life()) {
      lacking = null;
      beginAdmission(found);
    } else {
      beginLife(found);
    }
  }

  /**
   * An admission that seems to have failed may commit later, and the former instance's id comes
   * back if a setting is undone. So that id is forgotten first, and needs an admission like any.
   */
  private void beginAdmission(Instance found) {
    judging = true;
    CompletableFuture<?> forgotten =
        state.database().id() == Instance.NONE.id()
            ? CompletableFuture.completedFuture(null)
            : term.commit(
                new Command.AdmitDatabase(
                    new Instance(Instance.NONE.id(), found.lineage(), acknowledged)));
    forgotten
        .thenCompose(_ -> term.commit(new Command.TakeFloor()))
        .thenCompose(fresh -> store.admit(found.id(), found.level().life(), new Token(fresh)))
        .thenAccept(done -> onCommitted(found, done, this::admit));
  }

  /** The life is numbered by a token, so that no two histories ever share one. */
  private void beginLife(Instance found) {
    judging = true;
    long lastLife = Math.max(found.level().life(), acknowledged.life());
    term.commit(new Command.TakeFloor())
        .thenCompose(
            floor -> beginUnlessForeign(found, Math.max(floor, lastLife + 1), new Token(floor)))
        .thenAccept(done -> onCommitted(found, done, this::takeLife));
  }

  /**
   * A database with a token that these controllers never issued has another history, whatever its
   * counts. They halt at their next look at its tokens (I4), and must not take its level before.
   */
  private CompletableFuture<Sighting> beginUnlessForeign(Instance found, long life, Token floor) {
    return store
        .highestToken()
        .thenCombine(noteAcceptedLoss(found), (highest, _) -> highest)
        .handle((highest, failure) -> failure == null && !highest.isAbove(floor))
        .thenCompose(ours ->
            ours
                ? store.beginLife(found.id(), life, floor)
                : CompletableFuture.completedFuture(
                    new Sighting.Unreachable("its tokens are unknown, or not these controllers'")));
  }

  /** A server that returns must not stop the cluster over this loss again (H10). */
  private CompletableFuture<?> noteAcceptedLoss(Instance found) {
    if (found.id() != lossAcceptedOn) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
        Stream.concat(
                state.endedAdmissions().levels().stream()
                    .filter(it -> !found.level().isPastAdmissionOf(it)),
                Stream.of(acknowledged))
            .map(lost -> store.giveUp(found.id(), lost))
            .toArray(CompletableFuture[]::new));
  }

  private void onCommitted(Instance on, Sighting done, Consumer<Instance> next) {
    judging = false;
    lastSightNanos = term.nanos();
    if (done instanceof Instance begun) {
      next.accept(begun);
    } else if (done instanceof Sighting.Unreachable(String why, _) && !closed && lacking == null) {
      examined = on.id();
      rule(
          new Ruling.Closed(
              false,
              "the database has restarted or changed, and is used again once it and its"
                  + " synchronous standby, if it has one, take a commit: "
                  + why));
    }
  }

  /** Takes the new life and lineage, but not yet the instance, which then looks restarted. */
  private void takeLife(Instance begun) {
    take(
        new Instance(Instance.NONE.id(), begun.lineage(), begun.level()),
        () -> {
          // The store chooses its host by the gate's level, and the old one fits a former primary.
          store.gate().follow(admitted());
          store.gate().follow(EXAMINING);
          rule(EXAMINING);
        });
  }

  private void admit(Instance instance) {
    take(instance, () -> rule(admitted()));
  }

  private void take(Instance instance, Runnable then) {
    judging = true;
    term.commit(new Command.AdmitDatabase(instance))
        .thenRun(() -> {
          judging = false;
          lacking = null;
          lossAcceptedOn = Instance.NONE.id();
          acknowledged = acknowledged.max(instance.level());
          then.run();
        });
  }

  private Ruling admitted() {
    return new Ruling.Open(state.database().id(), acknowledged);
  }

  private void rule(Ruling ruling) {
    if (ruled != null && ruled.ruling().equals(ruling)) {
      return;
    }
    switch (ruling) {
      case Ruling.Open open ->
          LOG.log(Level.INFO, "the database is in use, in life " + open.level().life());
      case Ruling.Closed(boolean refused, String reason) ->
          LOG.log(refused ? Level.ERROR : Level.INFO, reason);
    }
    Ruled next = new Ruled(term.loop().random().nextLong(), ruling);
    ruled = next;
    answered.clear();
    store.gate().follow(ruling);
    leases.all().forEach(server -> server.send(next));
  }

  private boolean isClosedToAll() {
    return isInDoubt() && unanswered().isEmpty();
  }

  private List<String> unanswered() {
    return leases.all().stream()
        .filter(server -> !answered.contains(server.id()))
        .map(server -> server.name())
        .toList();
  }
}
