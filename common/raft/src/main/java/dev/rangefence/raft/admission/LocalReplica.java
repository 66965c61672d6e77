package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPosition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What admission needs of the replica that it guards. Futures complete on admission's loop. */
public interface LocalReplica {
  View view();

  /** Commits and applies a new entry, if this replica leads. */
  CompletableFuture<Optional<LogPosition>> prove();

  /** Durably enters {@code term} as one who has voted in it. The result says if that worked. */
  CompletableFuture<Boolean> forfeitVotesThrough(long term);
}
