package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.load.Count;
import java.util.Map;

/** A peer that somebody else has started, whose CPU time and memory cannot be seen from here. */
public record RemotePeer(Endpoint endpoint) implements Deployment {
  @Override
  public Map<Count, Long> totals() {
    return Map.of();
  }

  @Override
  public long peakResidentBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
