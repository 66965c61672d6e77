package dev.rangefence.raft.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.admission.Inquiry.Bid;
import dev.rangefence.raft.admission.Inquiry.Prove;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers peers' inquiries, whether or not this replica is admitted. */
final class Responder {
  private final Roster roster;
  private final LocalReplica replica;
  private final ObjLongConsumer<LogPoint> bids;

  /** {@code bids} hears of each bid before the replica enters its term. */
  Responder(Roster roster, LocalReplica replica, ObjLongConsumer<LogPoint> bids) {
    this.bids = bids;
    this.roster = roster;
    this.replica = replica;
  }

  CompletableFuture<Optional<Report>> answer(Inquiry inquiry) {
    boolean current =
        roster.meet(inquiry.from(), inquiry.lineage(), inquiry.boots(), inquiry.admitted());
    CompletableFuture<Boolean> stored = roster.stored();
    if (current && inquiry.purpose() instanceof Bid(long term, LogPoint floor)) {
      bids.accept(floor, term);
      stored = stored.thenCombine(replica.raiseTerm(term), Boolean::logicalAnd);
    }
    return stored.thenCompose(written -> {
      if (!written) {
        return completedFuture(Optional.empty());
      }
      return inquiry.purpose() instanceof Prove && roster.isKin(inquiry.lineage())
          ? replica.prove().thenApply(proof -> Optional.of(report(proof.orElse(null))))
          : completedFuture(Optional.of(report(null)));
    });
  }

  Report report(@Nullable LogPoint proof) {
    return new Report(
        roster.self(),
        roster.lineage(),
        roster.boots(),
        roster.reportedDisk(),
        replica.state(),
        roster.addresses().contacts(),
        proof);
  }
}
