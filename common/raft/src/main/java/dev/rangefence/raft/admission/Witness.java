package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPosition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers peers' inquiries, and remembers the marks that they show. */
public final class Witness {
  private final Records records;
  private final LocalReplica replica;

  public Witness(Records records, LocalReplica replica) {
    this.records = records;
    this.replica = replica;
  }

  /** Completes with nothing if a new boot could not be recorded. */
  public CompletableFuture<Optional<Testimony>> answer(Inquiry inquiry) {
    String asker = inquiry.from().name();
    if (records.isForeign(inquiry.lineage())) {
      return CompletableFuture.completedFuture(testimony(asker, null));
    }
    records.note(inquiry.from(), inquiry.mark());
    CompletableFuture<Boolean> stored =
        records.hasStored(asker, inquiry.mark().boot())
            ? CompletableFuture.completedFuture(true)
            : records.save();
    CompletableFuture<Optional<LogPosition>> proof =
        inquiry.wantsProof()
            ? replica.prove()
            : CompletableFuture.completedFuture(Optional.empty());
    return stored.thenCombine(
        proof, (safe, entry) -> safe ? testimony(asker, entry.orElse(null)) : Optional.empty());
  }

  private Optional<Testimony> testimony(String asker, @Nullable LogPosition proof) {
    return Optional.of(
        new Testimony(
            records.lineage,
            records.standing,
            records.markOf(asker),
            replica.view(),
            records.known(),
            proof));
  }
}
