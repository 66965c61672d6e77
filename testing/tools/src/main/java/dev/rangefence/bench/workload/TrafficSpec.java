package dev.rangefence.bench.workload;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that a process needs to build one run's {@link Traffic}: a workload, or else a trace. */
public record TrafficSpec(
    @Nullable Workload workload, @Nullable Path trace, int clients, Share share, long seed) {

  public Traffic build() {
    if (workload == null) {
      return new TraceTraffic(Objects.requireNonNull(trace), seed);
    }
    return workload.shape() == Workload.Shape.TABLES
        ? new TableTraffic(workload, seed, clients, share)
        : new SyntheticTraffic(workload, seed, clients, share);
  }

  public TrafficSpec withSeed(long seed) {
    return new TrafficSpec(workload, trace, clients, share, seed);
  }
}
