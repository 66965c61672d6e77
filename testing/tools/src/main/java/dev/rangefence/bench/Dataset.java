package dev.rangefence.bench;

import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.bench.workload.TrafficSpec;

/** How much a system has to make room for. */
record Dataset(int keys, long bytes, int clients) {
  static Dataset of(TrafficSpec spec) {
    Traffic traffic = spec.build();
    return new Dataset(traffic.keys(), traffic.totalBytes(), spec.clients());
  }
}
