package dev.rangefence.raft;

import org.jspecify.annotations.Nullable;

/**
 * How a replica is doing, for health checks and metrics.
 *
 * @param trouble why the group cannot count on this replica just now, in words for an operator: it
 *     is still catching up (G9), or its disk is full or stalled. Null if all is well.
 */
public record ReplicaStatus(long term, long appliedIndex, @Nullable String trouble) {
  /** While the replica's files are not open. A term of 0 says that it has never taken part. */
  public static final long UNKNOWN_TERM = -1;
}
