package dev.rangefence.bench;

import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.bench.workload.TrafficSpec;

/**
 * How much a system has to make room for.
 *
 * @param copyBytes the room for copies in each client
 */
record Dataset(int keys, long bytes, int clients, long copyBytes, int ranges) {
  private static final int USUAL_RANGES = 1024;
  static final int FLEETS_RANGES = 64_000;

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

  Dataset withCopyBytes(long room) {
    return new Dataset(keys, bytes, clients, room, ranges);
  }
}
