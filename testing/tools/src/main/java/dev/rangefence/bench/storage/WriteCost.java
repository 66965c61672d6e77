package dev.rangefence.bench.storage;

import java.util.Locale;

/** What a write cost over all three nodes, or the ratios of two such costs. */
record WriteCost(double cpuMillis, double p50Millis, double p99Millis, double diskKilobytes) {
  WriteCost dividedBy(WriteCost floor) {
    return new WriteCost(
        cpuMillis / floor.cpuMillis,
        p50Millis / floor.p50Millis,
        p99Millis / floor.p99Millis,
        diskKilobytes / floor.diskKilobytes);
  }

  String describe() {
    return String.format(
        Locale.ROOT,
        "p50 %.2f, p99 %.2f ms; %.2f ms of CPU and %.0f KB to disk a write",
        p50Millis,
        p99Millis,
        cpuMillis,
        diskKilobytes);
  }

  String describeRatios() {
    return String.format(
        Locale.ROOT,
        "p50 %.1f, p99 %.1f, CPU %.1f, bytes to disk %.1f",
        p50Millis,
        p99Millis,
        cpuMillis,
        diskKilobytes);
  }
}
