package dev.rangefence.cache.owner;

import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.util.function.Consumer;

/**
 * What a server knows of an unfinished restore. A new process assumes one until its first welcome.
 * On the agent's loop, except for the questions.
 */
final class RestoreHold {
  private final Loop loop;
  private final Consumer<LeaseMessage> toLeader;
  private volatile boolean announced;
  private volatile boolean welcomed;
  private long sinceNanos;
  private Timer report = Timer.NONE;

  RestoreHold(Loop loop, Consumer<LeaseMessage> toLeader) {
    this.loop = loop;
    this.toLeader = toLeader;
  }

  boolean isOn() {
    return !welcomed || announced; // In this order, since the announcement precedes the welcome.
  }

  boolean isAnnounced() {
    return announced;
  }

  void onWelcome() {
    welcomed = true;
    if (announced) {
      report();
    }
  }

  void onAnnouncement(boolean on) {
    boolean begins = on && !announced;
    announced = on;
    if (begins) {
      sinceNanos = loop.clock().nanos();
    }
    report();
  }

  /** The restore waits for this, so it is put off until no client's leased copy answers. */
  private void report() {
    report.cancel();
    long leftNanos = sinceNanos + ReadLeaseHolder.TERM_NANOS - loop.clock().nanos();
    if (announced && leftNanos > 0) {
      report = loop.schedule(leftNanos, this::report);
    } else {
      toLeader.accept(new LeaseMessage.Restoring(announced));
    }
  }
}
