package dev.rangefence.gateway;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.gateway.DataCommand.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs a command outside a transaction, mostly as one call of the Java client. No future here
 * fails.
 */
final class LoneCommands {
  private LoneCommands() {}

  static CompletableFuture<Resp> run(Conversation from, DataCommand command, Duration timeout) {
    RangefenceClient client = from.shard().client();
    return switch (command) {
      case DataCommand.Read read -> from.reads().start(from.transaction().noticing(read), timeout);
      case DataCommand.ListKeys list ->
          client
              .listAsync(list.cursor(), timeout)
              .handle((page, failure) -> {
                if (failure != null) {
                  return Failures.ofRead(failure);
                }
                from.transaction().noticeListing(page);
                return list.reply().apply(page);
              });
      case Write write ->
          from.lastWrites()
              .run(
                  write.keys(),
                  unchanged ->
                      from.transaction()
                          .lostMulti()
                          .guard(
                              write.keys().getFirst().position(),
                              timeout,
                              left -> write(from, write, unchanged, left)));
      case DataCommand.Answered(Resp reply) -> CompletableFuture.completedFuture(reply);
    };
  }

  /** A read in place would not say which absence it found. */
  static CompletableFuture<Resp> readExactly(
      Conversation from, DataCommand.Read read, Duration timeout) {
    if (from.transaction().isOpen()) {
      throw new BadCommand("ERR RF.GET with EXACT inside MULTI is not allowed");
    }
    Function<Answers, Resp> reply = from.transaction().noticing(read).reply();
    return from.shard()
        .client()
        .getAllAsync(read.keys(), timeout)
        .handle((found, failure) ->
            failure == null ? reply.apply(Answers.of(found)) : Failures.ofRead(failure));
  }

  private static CompletableFuture<Resp> write(
      Conversation from, Write write, Watches unchanged, Duration timeout) {
    boolean appliesOnce =
        write.condition() instanceof Condition.IfVersion(Version version) && version.encode() != 0;
    if (!unchanged.isEmpty() && !appliesOnce) {
      return new Execution(from, List.of(write), unchanged, timeout)
          .start()
          .thenApply(reply -> reply instanceof Resp.Array(List<Resp> one) ? one.getFirst() : reply);
    } else if (write.changes().size() > 1) {
      Draft.requireOneTag(write.keys());
    }
    LoopContext context = from.shard();
    long deadlineNanos = context.clock().nanos() + timeout.toNanos();
    return context
        .turns()
        .giveWay(
            write.keys(),
            context.loop(),
            timeout,
            () -> {
              Duration left =
                  Duration.ofNanos(Math.max(1, deadlineNanos - context.clock().nanos()));
              return write.changes().size() == 1 && !write.countsRemovals()
                  ? writeOne(from, write, left)
                  : writeAll(from, write, left);
            });
  }

  private static Resp committed(Conversation from, Write write, Version version, int removed) {
    from.lastWrites().keep(Effect.of(write.keys(), write.changes(), version));
    return write.onCommit().reply(version, removed);
  }

  private static CompletableFuture<Resp> writeOne(
      Conversation from, Write write, Duration timeout) {
    Change change = write.changes().getFirst();
    return from.shard()
        .client()
        .write(change.key(), change.value(), write.condition(), timeout)
        .thenApply(outcome ->
            switch (outcome) {
              case WriteOutcome.Committed(Version version) -> committed(from, write, version, 0);
              case WriteOutcome.Conflict(Version current) -> write.onConflict().apply(current);
              case WriteOutcome.Refused refused -> Failures.refused(refused.detail());
              case WriteOutcome.Unknown unknown -> Failures.unknown(unknown.detail());
            });
  }

  private static CompletableFuture<Resp> writeAll(
      Conversation from, Write write, Duration timeout) {
    Batch batch = new Batch();
    for (Change change : write.changes()) {
      Draft.add(batch.check(change.key(), write.condition()), change);
    }
    return from.shard()
        .client()
        .write(batch, timeout)
        .thenApply(outcome ->
            switch (outcome) {
              case BatchOutcome.Committed done ->
                  committed(from, write, done.version(), done.removed().size());
              case BatchOutcome.Conflict conflict -> write.onConflict().apply(conflict.current());
              case BatchOutcome.Refused refused -> Failures.refused(refused.detail());
              case BatchOutcome.Unknown unknown -> Failures.unknown(unknown.detail());
            });
  }
}
