package dev.rangefence.raft.jraft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.Inquirer;
import dev.rangefence.raft.admission.Roster;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * G17: the one check that comes before any of a replica's data is deleted. The last entry that the
 * replica knows was acknowledged must be shown to live on. Silence shows nothing.
 */
final class Custody {
  private final Group<?, ?> group;
  private final NodeContext context;
  private final @Nullable Roster roster;
  private final @Nullable Run<?, ?> run;

  /** {@code roster} is null until it has been read, and {@code run} while the files are closed. */
  Custody(Group<?, ?> group, @Nullable Roster roster, @Nullable Run<?, ?> run) {
    this.group = group;
    this.context = group.context();
    this.roster = roster;
    this.run = run;
  }

  /** See {@link Replica#disposal}. */
  CompletableFuture<Disposal> disposal(long retiredTerm) {
    return read().thenComposeAsync(entry -> judge(entry, retiredTerm), context.loop());
  }

  CompletableFuture<Optional<LogPoint>> read() {
    return CompletableFuture.supplyAsync(this::acknowledged, context.workers());
  }

  private CompletableFuture<Disposal> judge(Optional<LogPoint> entry, long retiredTerm) {
    if (entry.filter(it -> isBlank(it) || wasGivenAway(it, retiredTerm)).isPresent()) {
      return completedFuture(Disposal.DELETE);
    } else if (roster == null) {
      return completedFuture(Disposal.KEEP);
    }
    Disposal ifProven = entry.isPresent() ? Disposal.DELETE : Disposal.SET_ASIDE;
    // Voters that run must not vouch for each other, or all could go.
    return new Inquirer(roster, context.peersOf(group.name()))
        .groupGoesOnWith(
            entry.orElse(LogPoint.START),
            leader -> run == null || !leader.state().voters().contains(context.self().name()))
        .thenApply(proven -> proven ? ifProven : Disposal.KEEP);
  }

  private boolean isBlank(LogPoint entry) {
    return run != null && run.last().max(entry).equals(LogPoint.START);
  }

  /** With no leap between them, Raft itself has kept the entry in the log that then retired. */
  private static boolean wasGivenAway(LogPoint entry, long retiredTerm) {
    boolean leapt =
        Boot.isLeap(entry.term(), retiredTerm) || Boot.isLeap(retiredTerm, entry.term());
    return retiredTerm != 0 && (!leapt || entry.equals(LogPoint.START));
  }

  /** Nothing if its file cannot be read. */
  private Optional<LogPoint> acknowledged() {
    try {
      return Optional.of(
          (run == null ? new AcknowledgedFile(group.data(), context.workers()) : run.acknowledged)
              .point());
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
