package dev.rangefence.controller;

import java.time.Duration;

/**
 * How the controllers run a cluster.
 *
 * @param ranges how many ranges a new cluster starts with, and the sharder returns to
 * @param leaseTerm for how long a silent server keeps its ranges, if its lease began while this
 *     controller led (L1)
 * @param initialServers how many cache servers to wait a few seconds for while no range has an
 *     owner, so that the first to start is not given everything
 * @param sharder whether a new cluster starts with the sharder on
 */
public record ControllerSettings(
    int ranges, Duration leaseTerm, int initialServers, boolean sharder) {
  /** Renewals come twice a second, and a few may be late. No server is promised more (L1). */
  public static final Duration MIN_TERM = Duration.ofSeconds(2);

  /** An outage may last two terms and an election, and must stay under 30 s. */
  public static final Duration MAX_TERM = Duration.ofSeconds(12);

  /** The most ranges that a cluster can have. */
  public static final int MAX_RANGES = 1 << 18;

  public ControllerSettings {
    if (ranges < 1 || ranges > MAX_RANGES) {
      throw new IllegalArgumentException(
          "the number of ranges must be from 1 to " + MAX_RANGES + ", not " + ranges);
    }
    if (leaseTerm.compareTo(MIN_TERM) < 0 || leaseTerm.compareTo(MAX_TERM) > 0) {
      throw new IllegalArgumentException(
          "the lease term must be from 2 s to 12 s, not " + leaseTerm.toMillis() + " ms");
    }
  }

  public static ControllerSettings defaults() {
    return new ControllerSettings(1024, MIN_TERM, 1, true);
  }

  public ControllerSettings withRanges(int count) {
    return new ControllerSettings(count, leaseTerm, initialServers, sharder);
  }

  public ControllerSettings withLeaseTerm(Duration term) {
    return new ControllerSettings(ranges, term, initialServers, sharder);
  }

  public ControllerSettings withInitialServers(int count) {
    return new ControllerSettings(ranges, leaseTerm, count, sharder);
  }

  public ControllerSettings withSharder(boolean on) {
    return new ControllerSettings(ranges, leaseTerm, initialServers, on);
  }
}
