package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Acknowledged;
import dev.rangefence.control.lease.LeaseMessage.Ruled;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/**
 * A cache server's part in the database's history (H2 to H10). It sets the gate by the controller's
 * rulings, and reports what this server has acknowledged. It also looks at the database itself, so
 * that hits stop after a restore even if the controllers cannot see it. One loop only.
 */
final class HistoryFollower {
  private static final Logger LOG = Log.named(HistoryFollower.class.getName());
  private static final long NO_LIFE = -1;

  /** A leader that reaches the database has ruled on a new instance long before so many looks. */
  private static final int LOOKS_BEFORE_A_COMPLAINT = 30;

  /** Counted in ticks, so that this process's own pause is not blamed on the controllers. */
  private static final int REPORTS_BEFORE_SILENCE = 3;

  private final RestorableStore store;
  private final Loop loop;
  private final LeaseKeeper keeper;
  private final LevelRecorder recorder;
  private final Testimony testimony;
  private final Runnable endTenures;
  private Timer ticker = Timer.NONE;
  private Ruled ruled =
      new Ruled(0, new Ruling.Closed(false, "the controllers have yet to examine the database"));
  private @Nullable String objection;
  private CommitLevel reported = CommitLevel.NONE;

  /** The life of the database that this server's entries may come from. */
  private long lifeServed = NO_LIFE;

  /** The lease under which the latest ruling came. A later lease may have missed one. */
  private volatile @Nullable HeldLease ruledUnder;

  private int looksWithoutAdmission;
  private int unansweredReports;
  private boolean looking;
  private boolean closed;

  /** Closes the gate, so make it before the server takes any request. */
  HistoryFollower(RestorableStore store, Loop loop, LeaseKeeper keeper, Runnable endTenures) {
    this.store = store;
    this.loop = loop;
    this.recorder = new LevelRecorder(loop, this::reportNews);
    this.testimony = new Testimony(store, this::onTwoHistories);
    this.keeper = keeper;
    this.endTenures = endTenures;
    store.gate().follow(ruled.ruling());
  }

  private boolean isAwaited() {
    HeldLease lease = ruledUnder;
    return lease != null && lease.termNanosLeft() > 0;
  }

  void start() {
    ticker = loop.every(RestorableStore.LOOK_PAUSE, this::tick);
  }

  void close() {
    closed = true;
    ticker.cancel();
    recorder.close();
  }

  /** The next session begins with a ruling. */
  void onSessionEnded() {
    recorder.onSilence();
  }

  void onRuled(Ruled next) {
    ruled = next;
    unansweredReports = 0;
    recorder.onRuled(next.ruling());
    setGate();
    if (!keeper.lease().equals(ruledUnder)) {
      testimony.onNewLease();
    }
    if (next.ruling() instanceof Ruling.Open open) {
      testimony.whileAdmitted(open.instance());
    }
    ruledUnder = keeper.lease();
    report();
  }

  void onRecorded(LeaseMessage.Recorded answer) {
    unansweredReports = 0;
    testimony.onRecorded(answer.level());
    recorder.onRecorded(answer.level());
  }

  Acknowledged acknowledged() {
    return new Acknowledged(ruled.round(), store.gate().level().max(testimony.recorded()));
  }

  private void tick() {
    CommitLevel level = store.gate().level();
    if (ruled.ruling() instanceof Ruling.Open open) {
      testimony.whileAdmitted(open.instance());
      soundOutLeader();
    } else {
      reportNews();
    }
    if (!looking) {
      looking = true;
      store.look().thenAccept(sighting -> onSighting(sighting, level));
    }
  }

  /**
   * The leader answers each report, so an idle server too learns of a silence before it commits.
   */
  private void soundOutLeader() {
    report();
    if (++unansweredReports > REPORTS_BEFORE_SILENCE) {
      recorder.onSilence();
    }
  }

  /** {@code level} is from before the look, or later commits would seem to be missing. */
  private void onSighting(Sighting sighting, CommitLevel level) {
    looking = false;
    compareWithRuling(sighting);
    String found = sighting.objection(level);
    if (!closed
        && !(sighting instanceof Sighting.Unreachable(_, boolean unadopted) && !unadopted)) {
      boolean changed = found != null || objection != null;
      objection = found;
      if (changed) {
        setGate();
      }
    }
  }

  private void compareWithRuling(Sighting sighting) {
    boolean unadmitted =
        sighting instanceof Sighting.Instance found
            && !(ruled.ruling() instanceof Ruling.Open open && open.instance() == found.id());
    if (sighting instanceof Sighting.Instance && !unadmitted) {
      testimony.onInUse();
    }
    looksWithoutAdmission = unadmitted ? looksWithoutAdmission + 1 : 0;
    if (looksWithoutAdmission == LOOKS_BEFORE_A_COMPLAINT) {
      looksWithoutAdmission = 0;
      keeper.send(new LeaseMessage.AwaitsAdmission());
    }
  }

  /** The level that this server reports from now on has every database refused (H10). */
  private void onTwoHistories() {
    if (!closed) {
      LOG.log(
          Level.ERROR,
          "the database and the controllers have gone back, and lost writes that this server knows"
              + " of");
      store
          .gate()
          .follow(new Ruling.Open(Sighting.Instance.NONE.id(), store.gate().level().forked()));
      setGate();
      report();
    }
  }

  /** Tenures end while the gate is closed or before it opens, so none outlasts its life. */
  private void setGate() {
    Ruling ruling = objection == null ? ruled.ruling() : new Ruling.Closed(true, objection);
    switch (ruling) {
      case Ruling.Open open -> {
        serveOnly(open.level().life(), "the database was restored or has failed over");
        store.gate().trustRulingWhile(this::isAwaited);
        store.gate().recordWith(recorder);
        store.gate().follow(open);
      }
      case Ruling.Closed shut -> {
        store.gate().follow(shut);
        if (shut.refused()) {
          serveOnly(NO_LIFE, shut.reason());
        }
      }
    }
  }

  private void serveOnly(long life, String why) {
    if (lifeServed != life && lifeServed != NO_LIFE) {
      LOG.log(Level.WARNING, "giving up every range: " + why);
      endTenures.run();
    }
    lifeServed = life;
  }

  private void reportNews() {
    if (!store.gate().level().equals(reported)) {
      report();
    }
  }

  private void report() {
    reported = store.gate().level();
    keeper.send(new Acknowledged(ruled.round(), reported));
  }
}
