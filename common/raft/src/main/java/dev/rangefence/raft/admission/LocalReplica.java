package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPoint;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What admission needs of the replica that it guards. Futures complete on admission's loop. */
public interface LocalReplica {
  ReplicaState state();

  /** That of the durable log. */
  Ancestry ancestry();

  /** The last entry of this log that is known to have been acknowledged, or else the start. */
  LogPoint acknowledged();

  /** Ends this run, so that its files are thrown away and fetched anew. */
  void discard();

  /** Ends this run, so that its files are set aside, and those of {@code lineage} fetched. */
  void startOver(long lineage);

  /** Commits and applies a new entry, if this replica leads. */
  CompletableFuture<Optional<LogPoint>> prove();

  /**
   * Durably enters {@code term}, unless it is in a later one, and finishes its writes to the log.
   * The result says whether that worked.
   */
  CompletableFuture<Boolean> raiseTerm(long term);
}
