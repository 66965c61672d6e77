package dev.rangefence.bench.workload;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that a process needs to build one run's {@link Traffic}: a workload, or else a trace.
 *
 * @param values a folder whose files are the values, if they are not generated
 */
public record TrafficSpec(
    @Nullable Workload workload,
    @Nullable Path trace,
    @Nullable Path values,
    int clients,
    Share share,
    long seed) {

  public Traffic build() {
    return values == null ? generated() : new FileTraffic(generated(), values);
  }

  private Traffic generated() {
    if (workload == null) {
      return new TraceTraffic(Objects.requireNonNull(trace), seed);
    }
    return switch (workload.shape()) {
      case TABLES -> new TableTraffic(workload, seed, clients, share);
      case APP_SERVER, REST_OF_FLEET -> new FleetTraffic(workload, seed);
      case RANKED, CROWD, FLASH, REVOKE, ONE_KEY, UNEVEN ->
          new SyntheticTraffic(workload, seed, clients, share);
    };
  }

  public TrafficSpec withSeed(long seed) {
    return new TrafficSpec(workload, trace, values, clients, share, seed);
  }
}
