package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Acknowledged;
import dev.rangefence.control.lease.LeaseMessage.Ruled;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cache server's part in the database's history (H2 to H4). It sets the gate by the controller's
 * rulings, and reports what this server has acknowledged. It also looks at the database itself, so
 * that hits stop after a restore even if the controllers cannot see it. One loop only.
 */
final class HistoryFollower {
  private static final Logger LOG = System.getLogger(HistoryFollower.class.getName());
  private static final long NO_LIFE = -1;

  private final RestorableStore store;
  private final Consumer<LeaseMessage> toController;
  private final Runnable endTenures;
  private Timer ticker = Timer.NONE;
  private Ruled ruled =
      new Ruled(0, new Ruling.Closed(false, "the controllers have yet to examine the database"));
  private @Nullable String objection;
  private CommitMark reported = CommitMark.NONE;

  /** The life of the database that this server's entries may come from. */
  private long lifeServed = NO_LIFE;

  private boolean looking;
  private boolean closed;

  /** Closes the gate, so make it before the server takes any request. */
  HistoryFollower(RestorableStore store, Consumer<LeaseMessage> toController, Runnable endTenures) {
    this.store = store;
    this.toController = toController;
    this.endTenures = endTenures;
    store.gate().follow(ruled.ruling());
  }

  void start(Loop loop) {
    ticker = loop.every(RestorableStore.LOOK_PAUSE, this::tick);
  }

  void close() {
    closed = true;
    ticker.cancel();
  }

  void onRuled(Ruled next) {
    ruled = next;
    setGate();
    report();
  }

  private void tick() {
    CommitMark mark = store.gate().mark();
    if (!mark.equals(reported)) {
      report();
    }
    if (!looking) {
      looking = true;
      store.look().thenAccept(sighting -> onSighting(sighting, mark));
    }
  }

  /** {@code mark} is from before the look, or later commits would seem to be missing. */
  private void onSighting(Sighting sighting, CommitMark mark) {
    looking = false;
    String found = sighting.objection(mark);
    if (!closed && !(sighting instanceof Sighting.Unreachable)) {
      boolean changed = found != null || objection != null;
      objection = found;
      if (changed) {
        setGate();
      }
    }
  }

  /** Tenures end while the gate is closed or before it opens, so none outlasts its life. */
  private void setGate() {
    Ruling ruling = objection == null ? ruled.ruling() : new Ruling.Closed(true, objection);
    switch (ruling) {
      case Ruling.Open open -> {
        serveOnly(open.mark().life(), "the database was restored or has failed over");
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

  private void report() {
    reported = store.gate().mark();
    toController.accept(new Acknowledged(ruled.round(), reported));
  }
}
