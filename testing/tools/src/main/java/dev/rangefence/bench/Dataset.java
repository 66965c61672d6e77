package dev.rangefence.bench;

import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.bench.workload.TrafficSpec;

/**
 * How much a system has to make room for.
 *
 * @param copyBytes the room for copies in each client
 */
record Dataset(int keys, long bytes, int clients, long copyBytes, int ranges) {
  static final int USUAL_RANGES = 1024;
  private static final int FLEETS_RANGES = 64_000;

  static Dataset of(TrafficSpec spec, TrafficOptions options) {
    Traffic traffic = spec.build();
    long bytes = traffic.totalBytes();
    boolean fleet = spec.workload() != null && spec.workload().hasFleetsRanges();
    return new Dataset(
        traffic.keys(),
        bytes,
        spec.clients(),
        (long) (options.copyShare * bytes),
        fleet ? FLEETS_RANGES : USUAL_RANGES);
  }

  /** Room for both on the same servers, and for the clients of either. */
  Dataset plus(Dataset other) {
    return new Dataset(
        keys + other.keys,
        bytes + other.bytes,
        Math.max(clients, other.clients),
        Math.max(copyBytes, other.copyBytes),
        Math.max(ranges, other.ranges));
  }
}
