package dev.rangefence.bench.workload;

/** One spell in every cycle, each of its own length and at its own place in the cycle. */
record Spells(Draws draws, double cycleSeconds, double shortestSeconds, double longestSeconds) {
  long cycleAt(double second) {
    return (long) (second / cycleSeconds);
  }

  boolean contains(double second) {
    long cycle = cycleAt(second);
    return second >= start(cycle) && second < start(cycle) + length(cycle);
  }

  /** The first time after {@code second} at which a spell begins or ends. */
  double nextEdge(double second) {
    long cycle = cycleAt(second);
    double start = start(cycle);
    double end = start + length(cycle);
    if (second < start) {
      return start;
    }
    return second < end ? end : start(cycle + 1);
  }

  private double length(long cycle) {
    return draws.between("spell's length", cycle, shortestSeconds, longestSeconds);
  }

  private double start(long cycle) {
    return cycle * cycleSeconds
        + draws.between("spell's start", cycle, 0, cycleSeconds - longestSeconds);
  }
}
