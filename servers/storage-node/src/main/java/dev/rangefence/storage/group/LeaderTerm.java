package dev.rangefence.storage.group;

import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.storage.engine.NotInMemoryException;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.storage.tablet.Command.Result;
import dev.rangefence.storage.tablet.Records;
import dev.rangefence.storage.tablet.TabletMachine;
import dev.rangefence.storage.tablet.Tablets;
import dev.rangefence.storage.tablet.Unrecorded;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One unbroken spell as a group's leader. Work that takes several steps goes through it, so that it
 * stops at the first step after the spell, even if this replica has come to lead again since.
 */
final class LeaderTerm {
  final Loop loop;
  final Replica<Command, Result> replica;
  final Outside outside;
  final HeldReplies heldReplies = new HeldReplies(this);
  private final AcknowledgementGate gate;
  private final RecordNews news;
  private final int group;
  private final TabletMachine machine;
  private final Executor readers;
  private GroupPoint recorded;
  private boolean over;

  LeaderTerm(
      int group,
      Loop loop,
      Replica<Command, Result> replica,
      TabletMachine machine,
      GroupContext context,
      Outside outside,
      Caller<TransferMessage> peers) {
    this.group = group;
    this.outside = outside;
    this.gate =
        new AcknowledgementGate(
            group,
            loop,
            replica,
            outside.placement(),
            new PointRelay(loop, replica, peers, context.consensus().self().name()),
            this::noteOnRecord);
    this.recorded = GroupPoint.none(group);
    this.loop = loop;
    this.replica = replica;
    this.machine = machine;
    this.readers = context.readers();
    this.news = new RecordNews(this, peers, context.consensus().self().name());
  }

  void end() {
    over = true;
    heldReplies.expire();
  }

  /** Puts what earlier leaders have left on record, unless a new entry is about to. */
  void tick() {
    if (!over && recorded.index() < tablets().appliedIndex() && gate.isIdle()) {
      gate.pass(0);
    }
    news.tick();
    heldReplies.expire();
  }

  Unrecorded unrecorded() {
    return machine.unrecorded();
  }

  /** How far this term has put the log on record. */
  GroupPoint recorded() {
    return recorded;
  }

  private void noteOnRecord(GroupPoint through) {
    recorded = recorded.merge(through);
    if (!over) {
      unrecorded().noteOnRecord(through.index());
      if (tablets().ownsAny()) {
        replica.noteAcknowledged(new LogPoint(through.term(), through.index()));
      }
      news.spread();
      heldReplies.release();
    }
  }

  boolean isOver() {
    return over;
  }

  /** Why this leader acknowledges nothing, if so. For any thread. */
  Optional<String> trouble() {
    return gate.trouble();
  }

  GroupPoint point() {
    return Group.pointOf(group, replica);
  }

  Tablets tablets() {
    return machine.tablets();
  }

  /** Like {@link Replica#submit}, but an applied outcome comes only once it may be acted on. */
  CompletableFuture<Outcome<Result>> submit(Command command) {
    long startNanos = loop.clock().nanos();
    return replica
        .submit(command)
        .thenCompose(outcome ->
            outcome instanceof Outcome.Applied
                ? gate.pass(loop.clock().nanos() - startNanos)
                    .thenApply(passed -> passed ? outcome : new Outcome.InDoubt<Result>())
                : CompletableFuture.completedFuture(outcome));
  }

  /** Fails with a {@link StorageAdminException} unless the command is applied and accepted. */
  CompletableFuture<Void> commit(Command command) {
    if (over) {
      return deposed();
    }
    return submit(command)
        .thenAccept(outcome -> {
          switch (outcome) {
            case Outcome.Applied<Result>(Result result) when result.accepted() -> {}
            case Outcome.Applied<Result> _ ->
                throw new StorageAdminException(
                    Kind.UNAVAILABLE, "the tablet has changed or is moving, or its group is full");
            case Outcome.Refused<Result>(Outcome.Reason reason) ->
                throw new StorageAdminException(Kind.UNAVAILABLE, "the group refused: " + reason);
            case Outcome.InDoubt<Result> _ ->
                throw new StorageAdminException(
                    Kind.UNKNOWN, "the group changed leaders meanwhile");
          }
        });
  }

  /**
   * Runs {@code job} on another thread, since it may wait for the disk, against the records as they
   * are at this call. So a tablet that was here at the call is whole, whatever is applied later.
   */
  <T> CompletableFuture<T> read(Function<Records, T> job) {
    if (over) {
      return deposed();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Records records = machine.records();
    readers.execute(() -> {
      try (records) {
        T value = job.apply(records);
        loop.execute(() -> result.complete(value));
      } catch (UncheckedIOException | MalformedException damage) {
        replica.reportDamage(damage);
        loop.execute(() ->
            result.completeExceptionally(
                new StorageAdminException(Kind.UNAVAILABLE, damage.toString())));
      } catch (RuntimeException bug) {
        // On the loop it stops the node. Here it would leave the group's reads waiting for ever.
        loop.execute(() -> {
          throw bug;
        });
      }
    });
    return result;
  }

  /** Runs a short {@code job} here and now. Null if it needs the disk, or finds damage. */
  <T> @Nullable T readFromMemory(Function<Records, T> job) {
    try (Records records = machine.recordsInMemory()) {
      return job.apply(records);
    } catch (NotInMemoryException | MalformedException e) {
      return null;
    }
  }

  static <T> CompletableFuture<T> deposed() {
    return unavailable("this node does not lead the group");
  }

  static <T> CompletableFuture<T> unavailable(String why) {
    return CompletableFuture.failedFuture(new StorageAdminException(Kind.UNAVAILABLE, why));
  }
}
