package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.time.Clock;
import java.time.Duration;

/**
 * The time in which a former owner is sure to stay out of a range that it has released (M6). A
 * fence that is known to be in by then needs no grace.
 *
 * <p>It counts from the request, and the owner from its answer, by a clock that may run a tenth
 * faster. A suspended machine stops the monotonic clock, so the wall clock must agree too.
 */
@FunctionalInterface
interface ReleaseWindow {
  /** For a range whose former owner has promised nothing. */
  ReleaseWindow CLOSED = () -> false;

  /** For a range that had no owner. */
  ReleaseWindow OPEN = () -> true;

  Duration LENGTH = LeaseMessage.RELEASE_PROMISE.multipliedBy(4).dividedBy(5);

  boolean isOpen();

  /** Call it before the release is first asked for. */
  static ReleaseWindow open(Clock clock) {
    long nanos = clock.nanos();
    long wallMillis = clock.wallMillis();
    return () ->
        clock.nanos() - nanos < LENGTH.toNanos()
            && clock.wallMillis() - wallMillis < LENGTH.toMillis();
  }
}
