package dev.rangefence.cache.keys;

import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.keys.handover.Transfers;
import dev.rangefence.cache.keys.reads.Finder;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.cache.stats.KeySamples;
import dev.rangefence.cache.stats.Latencies;
import dev.rangefence.core.time.Clock;

/** The parts of a cache server that all its threads use. */
public record Shared(
    Finder finder,
    Transfers transfers,
    ReadLeases leases,
    WritePauses pauses,
    Clock clock,
    Counters counters,
    KeySamples samples,
    Latencies readLatencies,
    Latencies writeLatencies) {

  /** Begins the lookups of one query. */
  public Hits hits() {
    return new Hits(finder);
  }

  /** See {@link Finder#lease}. */
  public Lease lease() {
    return finder.lease();
  }

  public Ownership ownership() {
    return finder.ownership();
  }

  public Entries entries() {
    return finder.entries();
  }

  public Fronting fronting() {
    return finder.fronting();
  }
}
