package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.Release;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a scenario is to be run.
 *
 * @param seed fixes the choice of faults and of traffic, but not the machine's timing
 * @param duration how long its main part lasts, or null for the scenario's own choice
 * @param storeUrl a PostgreSQL database to use in place of storage nodes
 * @param episodes the only parts of the scenario to play, or empty for its own choice
 * @param oldRelease what the cluster runs at first, if not this release
 * @param folder where the timeline and the logs go
 */
public record Settings(
    long seed,
    boolean isShort,
    @Nullable Duration duration,
    @Nullable String storeUrl,
    List<String> episodes,
    @Nullable Release oldRelease,
    Path folder) {

  Settings withStore(String jdbcUrl) {
    return new Settings(seed, isShort, duration, jdbcUrl, episodes, oldRelease, folder);
  }

  /** The duration that was asked for, or else that of the full or the short form. */
  public Duration duration(Duration full, Duration brief) {
    return duration != null ? duration : isShort ? brief : full;
  }

  /** Leaves out the store's address, which may hold a password. */
  @Override
  public String toString() {
    return "seed " + seed + (isShort ? ", short form" : "");
  }
}
