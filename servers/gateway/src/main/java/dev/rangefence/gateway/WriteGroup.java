package dev.rangefence.gateway;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.gateway.DataCommand.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Writes that follow each other in a pipeline and share a tag, committed as one batch.
 *
 * <p>They take effect at one instant, so nobody sees a later one without the earlier ones. Each
 * must also get the reply that it would have got alone. A batch's checks, and its list of removed
 * keys, describe the state before it, and all its keys get one version. So a key appears twice only
 * in writes that ask nothing about it, and name no version in their replies.
 *
 * <p>One failed condition stops the whole batch. The caller then runs the writes again, with each
 * condition in a commit of its own.
 */
final class WriteGroup {
  /** A commit of this much takes a small part of a command's time limit. */
  private static final long MAX_BYTES = 2 << 20;

  private final boolean takesConditions;
  private final List<Write> writes = new ArrayList<>();

  /** For each key, whether it may be written again. */
  private final Map<Key, Boolean> written = new HashMap<>();

  private long position;
  private long bytes;

  WriteGroup(boolean takesConditions) {
    this.takesConditions = takesConditions;
  }

  int size() {
    return writes.size();
  }

  /** Adds the next write of the pipeline, unless it has to wait for another commit. */
  boolean offer(Write write) {
    List<Change> changes = write.changes();
    if (writes.isEmpty()) {
      position = changes.getFirst().key().position();
    }
    long moreBytes = 0;
    for (Change change : changes) {
      Boolean again = written.get(change.key());
      if (change.key().position() != position || (again != null && !(again && write.isBlind()))) {
        return false;
      }
      moreBytes += change.key().length() + (change.value() == null ? 0 : change.value().length());
    }
    if (bytes + moreBytes > MAX_BYTES
        || written.size() + changes.size() > Limits.MAX_BATCH_KEYS
        || (needsCheck(write) && !takesConditions)) {
      return false;
    }
    changes.forEach(change -> written.put(change.key(), write.isBlind()));
    bytes += moreBytes;
    return writes.add(write);
  }

  /** A delete of a key that must be present needs none: the batch says which keys it removed. */
  private static boolean needsCheck(Write write) {
    return switch (write.condition()) {
      case Condition.Always _ -> false;
      case Condition.IfPresent _ -> write.changes().getFirst().value() != null;
      case Condition.IfVersion _ -> true;
    };
  }

  /** Gives a reply for each write, or none if a condition failed and nothing has changed. */
  CompletableFuture<List<Resp>> commit(RangefenceClient client, Duration timeout) {
    Batch batch = new Batch();
    for (Write write : writes) {
      Condition condition = needsCheck(write) ? write.condition() : Condition.always();
      write.changes().forEach(change -> Draft.add(batch.check(change.key(), condition), change));
    }
    return client
        .write(batch, timeout)
        .thenApply(outcome ->
            switch (outcome) {
              case BatchOutcome.Committed done -> repliesTo(done);
              case BatchOutcome.Conflict _ -> List.of();
              case BatchOutcome.Refused refused -> toAll(Failures.refused(refused.detail()));
              case BatchOutcome.Unknown unknown -> toAll(Failures.unknown(unknown.detail()));
            });
  }

  private List<Resp> repliesTo(BatchOutcome.Committed done) {
    Set<Key> removed = Set.copyOf(done.removed());
    List<Resp> replies = new ArrayList<>();
    for (Write write : writes) {
      long count = removed.isEmpty() ? 0 : write.keys().stream().filter(removed::contains).count();
      replies.add(write.onCommit().reply(done.version(), (int) count));
    }
    return replies;
  }

  private List<Resp> toAll(Resp reply) {
    return Collections.nCopies(writes.size(), reply);
  }
}
