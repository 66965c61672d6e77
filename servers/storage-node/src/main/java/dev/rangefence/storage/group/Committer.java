package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.raft.Outcome;
import dev.rangefence.storage.tablet.Command.Changes;
import dev.rangefence.storage.tablet.Command.Result;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage.InDoubt;
import dev.rangefence.store.replicated.StorageMessage.Install;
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

/**
 * Gathers a leader's writes and installs into log entries.
 *
 * <p>An entry costs several times what a write in it does, in syncs and wake-ups on three nodes. So
 * while writes overlap, entries keep a few milliseconds apart and each takes more of them. A writer
 * that has the group to itself never waits, and neither does an install.
 *
 * <p>Only a few megabytes of writes are in the log's pipeline at once, and the rest wait here. That
 * is what keeps an install quick under any write load, for it goes ahead of those that wait. It is
 * also where overload is shed, while a refusal is still certain.
 */
final class Committer {
  private static final int ENTRY_BYTES = 512 << 10;
  private static final int PIPELINE_BYTES = 2 << 20;
  private static final int QUEUE_BYTES = 64 << 20;
  private static final int MAX_QUEUED_INSTALLS = 65_536;
  private static final int INSTALLS_PER_ENTRY = 2048;
  private static final int MAX_ENTRIES_IN_FLIGHT = 64;

  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long GAP_NANOS = Duration.ofMillis(4).toNanos();
  private static final long CROWD_MEMORY_NANOS = 3 * GAP_NANOS;

  private record Waiting<T>(T request, long sinceNanos, CompletableFuture<Reply> reply) {}

  private final LeaderTerm term;
  private final Supplier<Reply> notLeader;
  private final Deque<Waiting<Write>> writes = new ArrayDeque<>();
  private final Deque<Waiting<Install>> installs = new ArrayDeque<>();
  private long queuedBytes;
  private long pipelineBytes;
  private int entriesInFlight;
  private boolean flushing;
  private boolean lingering;
  private long submittedNanos;

  /** When a write last arrived to find another one open. */
  private long crowdedNanos;

  Committer(LeaderTerm term, Supplier<Reply> notLeader) {
    this.term = term;
    this.notLeader = notLeader;
    submittedNanos = term.loop.clock().nanos() - GAP_NANOS;
    crowdedNanos = submittedNanos - CROWD_MEMORY_NANOS;
  }

  CompletableFuture<Reply> write(Write write) {
    if (queuedBytes + write.cost() > QUEUE_BYTES) {
      return completedFuture(new Shed(WriteResult.Reason.OVERLOADED));
    }
    if (queuedBytes + pipelineBytes > 0) {
      crowdedNanos = term.loop.clock().nanos();
    }
    queuedBytes += write.cost();
    return enqueue(writes, write);
  }

  CompletableFuture<Reply> install(Install install) {
    return installs.size() < MAX_QUEUED_INSTALLS
        ? enqueue(installs, install)
        : completedFuture(new Shed(WriteResult.Reason.OVERLOADED));
  }

  /** Submits what there is room for, and sheds writes that have waited too long. */
  void flush() {
    flushing = false;
    long now = term.loop.clock().nanos();
    while (!writes.isEmpty() && now - writes.element().sinceNanos() > MAX_WAIT_NANOS) {
      takeWrite().reply().complete(new Shed(WriteResult.Reason.OVERLOADED));
    }
    while (entriesInFlight < MAX_ENTRIES_IN_FLIGHT
        && (!installs.isEmpty() || (mayTakeWrite() && isDue()))) {
      submitEntry();
    }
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

  /** Whether the waiting writes should go now. If not, this sees to it that they go later. */
  private boolean isDue() {
    long now = term.loop.clock().nanos();
    long waitNanos = submittedNanos + GAP_NANOS - now;
    if (waitNanos <= 0 || now - crowdedNanos > CROWD_MEMORY_NANOS || queuedBytes >= ENTRY_BYTES) {
      return true;
    }
    if (!lingering) {
      lingering = true;
      term.loop.schedule(
          waitNanos,
          () -> {
            lingering = false;
            flush();
          });
    }
    return false;
  }

  private boolean mayTakeWrite() {
    return !writes.isEmpty() && pipelineBytes < PIPELINE_BYTES;
  }

  private Waiting<Write> takeWrite() {
    Waiting<Write> next = writes.remove();
    queuedBytes -= next.request().cost();
    return next;
  }

  private void submitEntry() {
    Changes changes = new Changes(new ArrayList<>(), new ArrayList<>());
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    long before = pipelineBytes;
    while (mayTakeWrite() && pipelineBytes - before < ENTRY_BYTES) {
      Waiting<Write> next = takeWrite();
      pipelineBytes += next.request().cost();
      changes.writes().add(next.request());
      replies.add(next.reply());
    }
    while (!installs.isEmpty() && changes.installs().size() < INSTALLS_PER_ENTRY) {
      Waiting<Install> next = installs.remove();
      changes.installs().add(next.request());
      replies.add(next.reply());
    }
    long bytes = pipelineBytes - before;
    entriesInFlight++;
    submittedNanos = term.loop.clock().nanos();
    term.submit(changes)
        .thenAccept(outcome -> {
          entriesInFlight--;
          pipelineBytes -= bytes;
          for (int i = 0; i < replies.size(); i++) {
            replies.get(i).complete(reply(outcome, i));
          }
          flush();
        });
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
