package dev.rangefence.bench.load;

import java.io.IOException;
import java.util.Map;

/** The client library of one system under test. */
public interface Driver extends AutoCloseable {
  /** Opens one more client, with connections and copies of its own. */
  LoadClient connect() throws IOException;

  /** Running totals that the library keeps itself. */
  default Map<Count, Long> totals() {
    return Map.of();
  }

  /** Stops one of the servers that run inside this process, as if it had been killed. */
  default void crashServer() {
    throw new UnsupportedOperationException("no server runs inside the generator");
  }

  @Override
  default void close() {}
}
