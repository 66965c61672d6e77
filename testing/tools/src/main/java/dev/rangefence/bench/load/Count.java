package dev.rangefence.bench.load;

import dev.rangefence.client.Delay;

/** The things that are counted during a step. */
public enum Count {
  READS,
  READS_NOT_FOUND,
  /** Reads that a client answered from its own copy, with no message. */
  READS_LOCAL,
  /** Reads for which the server confirmed the client's copy instead of sending the value. */
  READS_REVALIDATED,
  /** Reads of one or more keys that clients were given. */
  CLIENT_QUERIES,
  /** Queries that had to ask again, to be sure of one instant. */
  SECOND_ROUNDS,
  /** Queries that were handed to their client over half a millisecond after they were due. */
  LATE_STARTS,
  /** Slow queries and their time, by where it went: see the client's {@code Delay}. */
  SLOW_CLIENT,
  SLOW_CLIENT_NANOS,
  SLOW_SERVER,
  SLOW_SERVER_NANOS,
  SLOW_REPLY,
  SLOW_REPLY_NANOS,
  SLOW_MISS,
  SLOW_MISS_NANOS,
  SLOW_WRITE,
  SLOW_WRITE_NANOS,
  SLOW_OWNERSHIP,
  SLOW_OWNERSHIP_NANOS,
  SLOW_SECOND_ROUND,
  SLOW_SECOND_ROUND_NANOS,
  /** Reads that a peer had no room for, and that cost it only the write that put them back. */
  READS_EVICTED,
  READ_BYTES,
  STALE_READS,
  WRONG_READS,
  /** Queries whose values were certainly not all current at one instant. */
  TORN_QUERIES,
  /** The time that it took to build the clients until they were ready, in their first step. */
  CONNECT_NANOS,
  /** Keys that cache servers were asked for. */
  CACHE_READS,
  CACHE_HITS,
  STORAGE_READS,
  /** Times that a thread of the clients' process went to sleep, and so had to be woken. */
  CLIENT_WAKE_UPS,
  /** TCP segments with data. Over loopback that is one for each write of up to 64 KB. */
  CLIENT_PACKETS_SENT,
  CLIENT_WIRE_BYTES,
  CLIENT_CPU_NANOS,
  CACHE_CPU_NANOS,
  STORAGE_CPU_NANOS,
  CONTROLLER_CPU_NANOS,
  /** The time of all this machine's cores, and the part that its host gave to other machines. */
  MACHINE_TICKS,
  STOLEN_TICKS;

  public static Count slowQueries(Delay delay) {
    return valueOf("SLOW_" + delay);
  }

  public static Count slowNanos(Delay delay) {
    return valueOf("SLOW_" + delay + "_NANOS");
  }
}
