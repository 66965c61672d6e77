package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Latencies;
import java.util.List;
import java.util.Map;

/** The running servers of one system. */
public interface Deployment extends AutoCloseable {
  Endpoint endpoint();

  /** Running totals on the servers' side: CPU time, and whatever else they count. */
  Map<Count, Long> totals();

  /** The most memory that any one cache process has held, or 0 if that is not known. */
  long peakResidentBytes();

  /** The processes whose serving threads {@link Cores#pinServingThreads} may pin. */
  default List<Long> serverPids() {
    return List.of();
  }

  /** Starts moving ranges, in a system that has any. */
  default void startMoves() {}

  default void stopMoves() {}

  /** Adds the moves since the last call to {@code moves}. */
  default void takeMoves(Latencies moves) {}

  @Override
  void close();
}
