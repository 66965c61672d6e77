package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.raft.Outcome;
import dev.rangefence.storage.tablet.Command.Changes;
import dev.rangefence.storage.tablet.Command.Result;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage.InDoubt;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.InstalledEach;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a leader's writes and installs into log entries.
 *
 * <p>An entry leaves as soon as the loop has nothing more to add to it, since reads of its keys and
 * moves wait for it. But an entry costs far more CPU than a write in it, so only a few small ones
 * are out at once. When commits slow down, entries then grow, and a busy node catches up.
 *
 * <p>Only a few megabytes of writes are in the log's pipeline at once, and the rest wait here. That
 * is what keeps an install quick under any write load, for it goes ahead of those that wait. It is
 * also where overload is shed, while a refusal is still certain. While the queue stands, a new
 * write is refused at once, however many servers send them.
 */
final class Committer {
  private static final int ENTRY_BYTES = 512 << 10;
  private static final int PIPELINE_BYTES = 2 << 20;
  private static final int QUEUE_BYTES = 64 << 20;
  private static final int MAX_QUEUED_INSTALLS = 65_536;
  private static final int INSTALLS_PER_ENTRY = 2048;
  private static final int MAX_ENTRIES_IN_FLIGHT = 64;
  private static final int MAX_SMALL_ENTRIES_IN_FLIGHT = 3;

  private static final long STANDING_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Waiting<T>(T request, long sinceNanos, CompletableFuture<Reply> reply) {}

  private final LeaderTerm term;
  private final Supplier<Reply> notLeader;
  private final Deque<Waiting<Write>> writes = new ArrayDeque<>();
  private final Deque<Waiting<Install>> installs = new ArrayDeque<>();
  private long queuedBytes;
  private long pipelineBytes;
  private int entriesInFlight;
  private boolean flushing;

  /** Set while writes are paused. */
  private @Nullable CompletableFuture<Void> drained;

  Committer(LeaderTerm term, Supplier<Reply> notLeader) {
    this.term = term;
    this.notLeader = notLeader;
  }

  CompletableFuture<Reply> write(Write write) {
    shedOverdue();
    if (queuedBytes + write.cost() > QUEUE_BYTES || hasWaited(STANDING_NANOS)) {
      return completedFuture(new Shed(WriteResult.Reason.OVERLOADED));
    }
    queuedBytes += write.cost();
    return enqueue(writes, write);
  }

  CompletableFuture<Reply> install(Install install) {
    return installs.size() < MAX_QUEUED_INSTALLS
        ? enqueue(installs, install)
        : completedFuture(new Shed(WriteResult.Reason.OVERLOADED));
  }

  CompletableFuture<Reply> installEach(List<Install> all) {
    List<CompletableFuture<Reply>> replies = all.stream().map(this::install).toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .thenApply(_ -> new InstalledEach(replies.stream().map(Committer::resultOf).toList()));
  }

  private static InstallResult resultOf(CompletableFuture<Reply> reply) {
    return reply.resultNow() instanceof Installed(InstallResult result)
        ? result
        : new InstallResult.Retry();
  }

  /** Submits what there is room for, and sheds writes that have waited too long. */
  void flush() {
    flushing = false;
    shedOverdue();
    while (entriesInFlight < MAX_ENTRIES_IN_FLIGHT && (!installs.isEmpty() || areWritesDue())) {
      submitEntry();
    }
    if (drained != null && pipelineBytes == 0) {
      drained.complete(null);
    }
  }

  /** Keeps writes waiting until {@link #resume}. Completes once none is in the log's pipeline. */
  CompletableFuture<Void> pause() {
    CompletableFuture<Void> empty = new CompletableFuture<>();
    drained = empty;
    flush();
    return empty;
  }

  void resume() {
    drained = null;
    flush();
  }

  /** Turns away all that has not been submitted. */
  void end() {
    Stream.concat(writes.stream(), installs.stream())
        .toList()
        .forEach(w -> w.reply().complete(notLeader.get()));
    writes.clear();
    installs.clear();
  }

  private <T> CompletableFuture<Reply> enqueue(Deque<Waiting<T>> queue, T request) {
    Waiting<T> waiting =
        new Waiting<>(request, term.loop.clock().nanos(), new CompletableFuture<>());
    queue.add(waiting);
    if (!flushing) {
      flushing = true;
      term.loop.execute(this::flush);
    }
    return waiting.reply();
  }

  private void shedOverdue() {
    while (hasWaited(MAX_WAIT_NANOS)) {
      takeWrite().reply().complete(new Shed(WriteResult.Reason.OVERLOADED));
    }
  }

  private boolean hasWaited(long nanos) {
    return !writes.isEmpty() && term.loop.clock().nanos() - writes.element().sinceNanos() > nanos;
  }

  private boolean areWritesDue() {
    return mayTakeWrite()
        && (entriesInFlight < MAX_SMALL_ENTRIES_IN_FLIGHT || queuedBytes >= ENTRY_BYTES);
  }

  private boolean mayTakeWrite() {
    return drained == null && !writes.isEmpty() && pipelineBytes < PIPELINE_BYTES;
  }

  private Waiting<Write> takeWrite() {
    Waiting<Write> next = writes.remove();
    queuedBytes -= next.request().cost();
    return next;
  }

  private void submitEntry() {
    List<Waiting<Write>> someWrites = new ArrayList<>();
    for (long bytes = 0;
        mayTakeWrite() && bytes < Math.min(ENTRY_BYTES, PIPELINE_BYTES - pipelineBytes);
        bytes += someWrites.getLast().request().cost()) {
      someWrites.add(takeWrite());
    }
    List<Waiting<Install>> someInstalls = new ArrayList<>();
    while (!installs.isEmpty() && someInstalls.size() < INSTALLS_PER_ENTRY) {
      someInstalls.add(installs.remove());
    }
    submit(someWrites, someInstalls);
  }

  private void submit(List<Waiting<Write>> someWrites, List<Waiting<Install>> someInstalls) {
    Changes changes = new Changes(new ArrayList<>(), new ArrayList<>());
    long before = pipelineBytes;
    for (Waiting<Write> write : someWrites) {
      changes.writes().add(write.request());
      pipelineBytes += write.request().cost();
    }
    someInstalls.forEach(install -> changes.installs().add(install.request()));
    long bytes = pipelineBytes - before;
    entriesInFlight++;
    term.submit(changes)
        .thenAccept(outcome -> {
          entriesInFlight--;
          pipelineBytes -= bytes;
          if (outcome instanceof Outcome.Refused<Result>(Outcome.Reason reason)
              && reason == Outcome.Reason.DISK_FULL
              && changes.needsRoom()
              && !term.isOver()) {
            submitWhatNeedsNoRoom(someWrites, someInstalls);
          } else {
            answer(someWrites, 0, outcome);
            answer(someInstalls, someWrites.size(), outcome);
          }
          flush();
        });
  }

  private void submitWhatNeedsNoRoom(
      List<Waiting<Write>> someWrites, List<Waiting<Install>> someInstalls) {
    List<Waiting<Write>> deletes = new ArrayList<>();
    for (Waiting<Write> write : someWrites) {
      if (write.request().onlyDeletes()) {
        deletes.add(write);
      } else {
        write.reply().complete(new Shed(WriteResult.Reason.DISK_FULL));
      }
    }
    if (!deletes.isEmpty() || !someInstalls.isEmpty()) {
      submit(deletes, someInstalls);
    }
  }

  private void answer(List<? extends Waiting<?>> requests, int first, Outcome<Result> outcome) {
    for (int i = 0; i < requests.size(); i++) {
      requests.get(i).reply().complete(reply(outcome, first + i));
    }
  }

  private Reply reply(Outcome<Result> outcome, int index) {
    return switch (outcome) {
      case Outcome.Applied<Result>(Result result) -> result.replies().get(index);
      case Outcome.InDoubt<Result> _ -> new InDoubt();
      case Outcome.Refused<Result>(Outcome.Reason reason) ->
          switch (reason) {
            case NOT_LEADER -> notLeader.get();
            case BUSY -> new Shed(WriteResult.Reason.OVERLOADED);
            case DISK_FULL -> new Shed(WriteResult.Reason.DISK_FULL);
          };
    };
  }
}
