package dev.rangefence.gateway;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.gateway.DataCommand.Write;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs a command outside a transaction, as one call of the Java client. No future here fails. */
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
      case Write write when write.changes().size() == 1 -> writeOne(client, write, timeout);
      case Write write -> writeAll(client, write, timeout);
      case DataCommand.Answered(Resp reply) -> CompletableFuture.completedFuture(reply);
    };
  }

  private static CompletableFuture<Resp> writeOne(
      RangefenceClient client, Write write, Duration timeout) {
    Change change = write.changes().getFirst();
    return client
        .write(change.key(), change.value(), write.condition(), timeout)
        .thenApply(outcome ->
            switch (outcome) {
              case WriteOutcome.Committed(Version version) ->
                  write.onCommit().reply(version, change.value() == null ? 1 : 0);
              case WriteOutcome.Conflict(Version current) -> write.onConflict().apply(current);
              case WriteOutcome.Refused refused -> Failures.refused(refused.detail());
              case WriteOutcome.Unknown unknown -> Failures.unknown(unknown.detail());
            });
  }

  private static CompletableFuture<Resp> writeAll(
      RangefenceClient client, Write write, Duration timeout) {
    Draft.requireOneTag(write.keys());
    Batch batch = new Batch();
    for (Change change : write.changes()) {
      Draft.add(batch.check(change.key(), write.condition()), change);
    }
    return client
        .write(batch, timeout)
        .thenApply(outcome ->
            switch (outcome) {
              case BatchOutcome.Committed done ->
                  write.onCommit().reply(done.version(), done.removed().size());
              case BatchOutcome.Conflict conflict -> write.onConflict().apply(conflict.current());
              case BatchOutcome.Refused refused -> Failures.refused(refused.detail());
              case BatchOutcome.Unknown unknown -> Failures.unknown(unknown.detail());
            });
  }
}
