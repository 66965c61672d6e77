package dev.rangefence.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One {@code EXEC}. It takes a snapshot of what the commands read, and plays them over it. If they
 * write, one batch commits that on condition that nothing read or watched has changed. A change to
 * what is only read starts it again, since a Redis transaction fails for its watches alone.
 */
final class Execution {
  private static final long MAX_REPLY_BYTES = 64 << 20;

  /** Stands for the batch's version while a reply is only being measured. */
  private static final Version LONGEST_VERSION = new Version(Long.MAX_VALUE);

  private record Seen(Map<Key, Versioned> keys, Map<ListCursor, Listing> pages) {}

  private final LoopContext context;
  private final MemoryPool.Account memory;
  private final List<DataCommand> commands;
  private final Map<Key, Version> watchedKeys;
  private final Map<ListCursor, Listing> watchedPages = new HashMap<>();
  private final long deadlineNanos;
  private final List<Key> written = new ArrayList<>();
  private final List<ListCursor> cursors = new ArrayList<>();
  private final Set<Key> keysToRead;

  /** Throws {@link BadCommand} if the commands cannot run together. */
  Execution(
      LoopContext context,
      MemoryPool.Account memory,
      List<DataCommand> commands,
      Map<Key, Version> watchedKeys,
      Map<Prefix, Listing> watchedPrefixes,
      Duration timeout) {
    this.context = context;
    this.memory = memory;
    this.commands = commands;
    this.watchedKeys = watchedKeys;
    this.deadlineNanos = context.clock().nanos() + timeout.toNanos();
    this.keysToRead = Draft.keysToRead(commands);
    watchedPrefixes.forEach((prefix, page) -> watchedPages.put(ListCursor.of(prefix), page));
    for (DataCommand command : commands) {
      if (command instanceof DataCommand.Write write) {
        written.addAll(write.keys());
      } else if (command instanceof DataCommand.ListKeys list) {
        cursors.add(list.cursor());
      }
    }
    if (written.isEmpty()) {
      keysToRead.addAll(watchedKeys.keySet());
      cursors.addAll(watchedPages.keySet());
    } else if (cursors.isEmpty()) {
      List<Key> all = new ArrayList<>(written);
      all.addAll(keysToRead);
      all.addAll(watchedKeys.keySet());
      watchedPrefixes.keySet().forEach(prefix -> all.add(prefix.asKey()));
      Draft.requireOneTag(all);
    } else {
      throw new BadCommand(
          "EXECABORT a transaction that writes cannot list: use RF.WATCH before it");
    }
  }

  /** The future never fails. */
  CompletableFuture<Resp> start() {
    if (!timeLeft().isPositive()) {
      return completedFuture(
          Failures.refused("the transaction's keys kept changing until its time was up"));
    }
    CompletableFuture<Seen> snapshot =
        keysToRead.isEmpty() && cursors.isEmpty()
            ? completedFuture(new Seen(Map.of(), Map.of()))
            : context.client().snapshotAsync(this::read, timeLeft());
    return snapshot
        .handle((seen, failure) -> failure == null ? play(seen) : completedFuture(failed(failure)))
        .thenCompose(reply -> reply);
  }

  private Resp failed(Throwable read) {
    return written.isEmpty() ? Failures.ofRead(read) : Failures.refused(Failures.describe(read));
  }

  private CompletableFuture<Seen> read(Snapshot view) {
    Seen seen = new Seen(new HashMap<>(), new HashMap<>());
    CompletableFuture<?> steps = completedFuture(null);
    List<Key> all = List.copyOf(keysToRead);
    for (int from = 0; from < all.size(); from += Limits.MAX_KEYS_PER_READ) {
      List<Key> keys = all.subList(from, Math.min(all.size(), from + Limits.MAX_KEYS_PER_READ));
      Consumer<List<Versioned>> keep =
          answers -> {
            for (int i = 0; i < keys.size(); i++) {
              seen.keys.put(keys.get(i), answers.get(i));
            }
          };
      steps = steps.thenCompose(_ -> view.getAllAsync(keys)).thenAccept(keep);
    }
    for (ListCursor cursor : cursors) {
      steps =
          steps
              .thenCompose(_ -> view.listAsync(cursor))
              .thenAccept(page -> seen.pages.put(cursor, page));
    }
    return steps.thenApply(_ -> seen);
  }

  private CompletableFuture<Resp> play(Seen seen) {
    if (breaksAWatch(seen)) {
      return completedFuture(new Resp.NullArray());
    }
    try {
      Draft draft =
          new Draft(commands, seen.keys, cursor -> requireNonNull(seen.pages.get(cursor)));
      return written.isEmpty() ? completedFuture(draft.reply(Version.ABSENT)) : commit(draft, seen);
    } catch (BadCommand conflict) {
      return completedFuture(conflict.reply());
    }
  }

  private boolean breaksAWatch(Seen seen) {
    for (Map.Entry<Key, Version> watch : watchedKeys.entrySet()) {
      Versioned now = seen.keys.get(watch.getKey());
      if (now != null && !now.version().equals(watch.getValue())) {
        return true;
      }
    }
    for (Map.Entry<ListCursor, Listing> watch : watchedPages.entrySet()) {
      Listing now = seen.pages.get(watch.getKey());
      if (now != null
          && (now.next().isPresent() || !now.items().equals(watch.getValue().items()))) {
        return true;
      }
    }
    return false;
  }

  /** Room for the reply is taken first, since a committed transaction must be told so. */
  private CompletableFuture<Resp> commit(Draft draft, Seen seen) {
    long replyBytes = draft.reply(LONGEST_VERSION).maxBytes();
    long heldBytes =
        Math.max(replyBytes, seen.keys.values().stream().mapToLong(Versioned::length).sum());
    Duration timeout = timeLeft();
    if (!timeout.isPositive()) {
      return completedFuture(Failures.refused("the transaction's reads took too long"));
    } else if (replyBytes > MAX_REPLY_BYTES || !memory.tryTake(heldBytes)) {
      return completedFuture(
          Failures.refused("the gateway has no room for the transaction's reply"));
    }
    Batch batch = draft.batch();
    watchedKeys.forEach((key, version) -> {
      if (!keysToRead.contains(key)) {
        batch.check(key, Condition.ifVersion(version));
      }
    });
    watchedPages.values().forEach(batch::checkUnchanged);
    return context
        .client()
        .write(batch, timeout)
        .whenComplete((_, _) -> memory.release(heldBytes))
        .thenCompose(outcome ->
            switch (outcome) {
              case BatchOutcome.Committed done -> completedFuture(draft.reply(done.version()));
              case BatchOutcome.Conflict conflict when isWatched(conflict.key()) ->
                  completedFuture(new Resp.NullArray());
              case BatchOutcome.Conflict _ -> start();
              case BatchOutcome.Refused refused ->
                  completedFuture(Failures.refused(refused.detail()));
              case BatchOutcome.Unknown unknown ->
                  completedFuture(Failures.unknown(unknown.detail()));
            });
  }

  private boolean isWatched(Key key) {
    return watchedKeys.containsKey(key)
        || watchedPages.keySet().stream().anyMatch(cursor -> cursor.prefix().asKey().equals(key));
  }

  private Duration timeLeft() {
    return Duration.ofNanos(deadlineNanos - context.clock().nanos());
  }
}
