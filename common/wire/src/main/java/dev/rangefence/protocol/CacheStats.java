package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Tag;
import java.util.List;

/**
 * What one cache server has done since it started, and what it holds now.
 *
 * @param counts one for each {@link Count}, in order
 * @param hotKeys the most read keys of the last few seconds, hottest first, from a sample
 */
@Tag(73)
public record CacheStats(
    long[] counts,
    long entries,
    long memoryBytes,
    long memoryLimitBytes,
    long readLeases,
    List<HotKey> hotKeys,
    Latency reads,
    Latency writes)
    implements Reply {

  /** The order is part of the wire format. */
  public enum Count {
    /** Keys that were asked for. */
    READS,
    /** Keys answered at once from memory. */
    HITS,
    /** Keys answered without their value, because the client held it. */
    UNCHANGED,
    /**
     * Keys whose value or version was read from storage, for a miss, a condition or a deputy read.
     */
    STORAGE_READS,
    /** Those of the storage reads that were made without owning the key (C2). */
    BACKUP_READS,
    /** Keys whose reader was sent to another server. */
    REDIRECTS,
    /** Keys whose read or write was refused for overload. */
    SHED,
    /** Writes that were asked for. */
    WRITES,
    /** Writes sent to storage. Those that queue on one key share one. */
    STORAGE_WRITES,
    /** Writes that storage refused for their token. */
    FENCED_WRITES,
    /** Writes that ended with an unknown outcome. */
    UNKNOWN_WRITES,
    LEASES_GRANTED,
    LEASES_RECALLED,
    EVICTIONS,
    /** Bytes of values taken over from previous owners. */
    HANDOVER_BYTES,
    /** Entries taken over whose version storage was asked to confirm (L9). */
    HANDOVER_CHECKS,
    /** Entries that were copied and then served without asking storage. */
    HANDOVER_ADOPTED,
    /** Keys that were scanned, so that others are known to be absent (C9). */
    KEYS_LISTED,
    /** Pages of listings that were answered from memory, those that batches check included. */
    LISTING_HITS,
    /** Pages of listings that were read from storage. */
    STORAGE_LISTINGS,
    /** Writes that were refused, other than by sending them to another server. */
    REFUSED_WRITES,
    /** Writes that storage had not answered after a second. Their clients may give up on them. */
    STALLED_WRITES,
    /** Crowded keys that were asked for here in place of their owners (R9). */
    REPEATED_READS
  }

  /** Of a sample of the last few seconds, from arrival to reply. Zero if there were none. */
  public record Latency(long p50Micros, long p99Micros) {}

  public record HotKey(Key key, long readsPerSecond) {}

  @SuppressWarnings("EnumOrdinal") // The ordinal is the place on the wire.
  public long count(Count which) {
    return which.ordinal() < counts.length ? counts[which.ordinal()] : 0;
  }

  /** For a user who may run the cluster, but not read it. */
  public CacheStats withoutKeys() {
    return new CacheStats(
        counts, entries, memoryBytes, memoryLimitBytes, readLeases, List.of(), reads, writes);
  }
}
