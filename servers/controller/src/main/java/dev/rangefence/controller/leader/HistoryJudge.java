package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.lease.LeaseMessage.Acknowledged;
import dev.rangefence.control.lease.LeaseMessage.Ruled;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.Token;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rules which instance of the database the cluster may use (H2 to H4).
 *
 * <pre>
 * open --another instance--> examining --nothing lacking, same lineage--> open
 *                            examining --nothing lacking, new lineage--> new life --> open
 * any  --commits lacking---> refused --they are back, or the operator gives them up--> examining
 * </pre>
 *
 * <p>A restart and a rollback look alike until the database is compared with all that was
 * acknowledged, and the newest of that is known only to cache servers. So an examination ends only
 * when the holder of every lease has closed its gate and reported its mark, or its lease has ended.
 * Until then nobody writes to the new instance, whose counts therefore cannot catch up with the
 * marks and hide a loss.
 */
final class HistoryJudge {
  private static final Logger LOG = System.getLogger(HistoryJudge.class.getName());
  private static final Ruling EXAMINING =
      new Ruling.Closed(
          false,
          "the database has restarted or changed, and is used again once every cache server has"
              + " reported what it acknowledged, or has lost its lease");

  private final LeaderTerm term;
  private final ControllerState state;
  private final Leases leases;
  private final RestorableStore store;

  /** The leases whose holders have answered the current ruling. */
  private final Set<Long> answered = new HashSet<>();

  private CommitMark acknowledged;
  private @Nullable Ruled ruled;

  /** The instance that lacks commits, while it is refused for that. */
  private @Nullable Instance lacking;

  private long lossAcceptedOn;
  private boolean judging;
  private boolean recording;
  private boolean closed;

  HistoryJudge(LeaderTerm term, ControllerState state, Leases leases, RestorableStore store) {
    this.term = term;
    this.state = state;
    this.leases = leases;
    this.store = store;
    this.acknowledged = state.database().mark();
    term.every(RestorableStore.LOOK_PAUSE, this::tick);
  }

  /** Starts a session with the current ruling. */
  void onWelcome(ServerRecord server) {
    if (ruled != null) {
      server.send(ruled);
    }
  }

  void onAcknowledged(ServerRecord from, Acknowledged report) {
    acknowledged = acknowledged.max(report.mark());
    if (ruled != null && ruled.round() == report.round()) {
      answered.add(from.id());
    }
  }

  /** Whether the database is being examined, or is refused. */
  boolean isInDoubt() {
    return ruled != null && ruled.ruling() instanceof Ruling.Closed;
  }

  /** Says what the database lacks, or gives that up if the request names its instance. */
  AdminMessage acceptLoss(AdminMessage.AcceptLoss request) {
    if (lacking != null && lacking.id() != request.instance()) {
      return new AdminMessage.Loss(
          lacking.id(), Math.max(1, lacking.mark().commitsBehind(acknowledged)));
    } else if (lacking != null) {
      lossAcceptedOn = lacking.id();
      return new AdminMessage.NotYet("waiting for the cache servers " + unanswered(), true);
    }
    return switch (ruled == null ? EXAMINING : ruled.ruling()) {
      case Ruling.Open _ -> new AdminMessage.Done();
      case Ruling.Closed(boolean refused, String reason) ->
          refused ? new AdminMessage.Refused(reason) : new AdminMessage.NotYet(reason, false);
    };
  }

  /** A controller that does not lead makes no calls, and has no ruling to show in its health. */
  void close() {
    closed = true;
    store.gate().follow(admitted());
  }

  private void tick() {
    acknowledged = acknowledged.max(store.gate().mark());
    if (!recording && !state.database().mark().covers(acknowledged)) {
      recording = true;
      term.commit(new Command.RaiseMark(acknowledged)).thenRun(() -> recording = false);
    }
    if (!judging) {
      judging = true;
      // These two are read before the look, or commits that came after it would seem to be missing.
      CommitMark wanted = acknowledged;
      boolean complete = isClosedToAll();
      store.look().thenAccept(sighting -> judge(sighting, wanted, complete));
    }
  }

  private void judge(Sighting sighting, CommitMark wanted, boolean complete) {
    judging = false;
    if (closed) {
      return;
    }
    if (sighting instanceof Sighting.Unreachable) {
      if (ruled == null && state.database().id() != Instance.NONE.id()) {
        rule(admitted()); // Cache servers may well reach what this controller cannot.
      }
      return;
    }
    String objection = inLifeOf(wanted, sighting).objection(wanted);
    lacking = objection != null && sighting instanceof Instance found ? found : null;
    if (objection != null) {
      rule(new Ruling.Closed(true, objection));
      if (lacking != null && lacking.id() == lossAcceptedOn && complete) {
        beginLife(lacking);
      }
    } else if (sighting instanceof Instance found) {
      examine(found, wanted, complete);
    }
  }

  /**
   * A life that was begun but never admitted excuses no missing commit: the cluster may have gone
   * on with another copy of the database since (H3).
   */
  private static Sighting inLifeOf(CommitMark wanted, Sighting sighting) {
    return sighting instanceof Instance(long id, long lineage, CommitMark mark)
            && mark.life() > wanted.life()
        ? new Instance(id, lineage, new CommitMark(wanted.life(), mark.counts()))
        : sighting;
  }

  private void examine(Instance found, CommitMark wanted, boolean complete) {
    Instance admitted = state.database();
    if (found.id() == admitted.id()) {
      if (ruled == null || ruled.ruling() instanceof Ruling.Closed) {
        rule(admitted());
      }
    } else if (!complete) {
      rule(EXAMINING);
    } else if (found.lineage() == admitted.lineage() && found.mark().life() == wanted.life()) {
      // The commits that it has beyond these may not have reached its standby.
      admit(new Instance(found.id(), found.lineage(), wanted));
    } else {
      beginLife(found);
    }
  }

  /** The life is numbered by a token, so that no two histories ever share one. */
  private void beginLife(Instance found) {
    judging = true;
    long lastLife = Math.max(found.mark().life(), acknowledged.life());
    term.commit(new Command.TakeFloor())
        .thenCompose(
            floor -> store.beginLife(found.id(), Math.max(floor, lastLife + 1), new Token(floor)))
        .thenAccept(sighting -> {
          judging = false;
          if (sighting instanceof Instance begun) {
            admit(begun);
          }
        });
  }

  private void admit(Instance instance) {
    judging = true;
    term.commit(new Command.AdmitDatabase(instance))
        .thenRun(() -> {
          judging = false;
          lacking = null;
          lossAcceptedOn = Instance.NONE.id();
          acknowledged = acknowledged.max(instance.mark());
          rule(admitted());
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
          LOG.log(Level.INFO, "the database is in use, in life " + open.mark().life());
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
