package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LeaderLease;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Outcome.Reason;
import dev.rangefence.raft.StateMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Whether a replica leads, as its machine sees it, and the commands that it is waiting for. It
 * lives on the machine's loop.
 *
 * <pre>following -> elected -> leading -> following</pre>
 *
 * <p>An elected replica leads only once a marker of its own has been applied. JRaft's word is not
 * enough: after a handover that times out, it reports a new leadership with entries still
 * unapplied.
 */
final class LeaderTerm<C, R> {
  static final long MAX_PENDING_BYTES = 64L << 20;
  private static final int MAX_PENDING = 4096;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  /** A command on its way through the log. JRaft runs it as a closure only if that fails. */
  final class Submission implements Closure {
    final C command;
    final CompletableFuture<Void> prepared = new CompletableFuture<>();
    private final int bytes;
    private final LeaderLease.Start start = lease.start();
    private final CompletableFuture<Outcome<R>> outcome = new CompletableFuture<>();

    private Submission(C command, int bytes) {
      this.command = command;
      this.bytes = bytes;
    }

    @Override
    public void run(Status failure) {
      // EPERM, "not leader", is also what an entry gets that is in the log when the leader falls.
      boolean neverTaken = failure.getRaftError() == RaftError.EBUSY;
      // EBUSY is also the answer of a leader that is handing over.
      Reason why = node.isLeader(false) ? Reason.BUSY : Reason.NOT_LEADER;
      loop.execute(() -> settle(neverTaken ? new Outcome.Refused<>(why) : new Outcome.InDoubt<>()));
    }

    void settle(Outcome<R> known) {
      if (pending.remove(this)) {
        pendingBytes -= bytes;
        if (known instanceof Outcome.Applied && sameTerm.getAsBoolean()) {
          lease.prove(start);
        }
        outcome.complete(known);
      }
    }
  }

  /** An entry with no command, which shows by being applied that all before it have been. */
  final class Marker implements Closure {
    final Consumer<Optional<LogPoint>> applied;

    private Marker(Consumer<Optional<LogPoint>> applied) {
      this.applied = applied;
    }

    @Override
    public void run(Status failure) {
      loop.execute(() -> applied.accept(Optional.empty()));
    }
  }

  private final NodeImpl node;
  private final StateMachine<C, R> machine;
  private final Loop loop;
  private final Barriers barriers;
  private final BooleanSupplier sameTerm;
  private final LeaderLease lease;
  private final LogLimit logLimit;
  private final Set<Submission> pending = new LinkedHashSet<>();
  private long pendingBytes;
  private long changes;
  private boolean ended;
  private volatile long leadingTerm;

  LeaderTerm(NodeImpl node, StateMachine<C, R> machine, Loop loop, Loop peerLoop, Vitals vitals) {
    this.node = node;
    this.machine = machine;
    this.loop = loop;
    this.logLimit = vitals.logLimit;
    this.sameTerm = () -> leading() && vitals.term() == leadingTerm;
    this.lease = new LeaderLease(loop.clock(), this::barrier);
    this.barriers = new Barriers(node, loop, peerLoop, sameTerm, lease);
  }

  boolean leading() {
    return leadingTerm != 0;
  }

  static <T> CompletableFuture<T> later(Loop loop, T value) {
    CompletableFuture<T> future = new CompletableFuture<>();
    loop.execute(() -> future.complete(value));
    return future;
  }

  CompletableFuture<Outcome<R>> submit(C command) {
    if (pending.size() >= MAX_PENDING
        || pendingBytes >= MAX_PENDING_BYTES
        || logLimit.isReached()) {
      return later(loop, new Outcome.Refused<>(Reason.BUSY));
    }
    ByteBuffer data = Commands.encode(machine, command);
    Invariant.check(data.remaining() <= Limits.MAX_FRAME_BYTES, "a command fits in one append");
    Submission submission = new Submission(command, data.remaining());
    logLimit.take(submission.bytes);
    pending.add(submission);
    pendingBytes += submission.bytes;
    node.apply(new Task(data, submission, leadingTerm));
    // After that, so that the machine reads while the entry travels.
    CompletableFuture.completedFuture(command)
        .thenCompose(machine::prepare)
        .whenComplete((_, _) -> submission.prepared.complete(null)); // The apply meets any fault.
    return submission.outcome;
  }

  CompletableFuture<Boolean> barrier() {
    return barriers.join();
  }

  boolean leadsByLease() {
    return sameTerm.getAsBoolean() && lease.use();
  }

  /** Puts a new entry through the log, if this replica leads. */
  CompletableFuture<Optional<LogPoint>> prove() {
    CompletableFuture<Optional<LogPoint>> proof = new CompletableFuture<>();
    if (leading()) {
      mark(leadingTerm, proof::complete);
    } else {
      proof.complete(Optional.empty());
    }
    return proof;
  }

  void onElected(long term) {
    if (ended) {
      return;
    }
    long change = ++changes;
    mark(
        term,
        point -> {
          if (point.isPresent()) {
            lead(change, term);
          } else {
            loop.schedule(RETRY_PAUSE, () -> retry(change, term));
          }
        });
  }

  void onDeposed() {
    changes++;
    if (leading()) {
      leadingTerm = 0;
      lease.end();
      machine.onStepDown();
      barriers.failAll();
    }
  }

  /** After this, nothing more is handed to JRaft. */
  void end() {
    ended = true;
    onDeposed();
    doubtAllPending();
  }

  private void retry(long change, long term) {
    if (change == changes) {
      onElected(term);
    }
  }

  private void lead(long change, long term) {
    if (change == changes && isVoter()) {
      doubtAllPending();
      leadingTerm = term;
      machine.onLead();
    }
  }

  /**
   * A replica can be elected halfway through its own removal. JRaft's ReadIndex would count it
   * towards a majority that it is no part of, and asks nobody if one voter is left. It steps down
   * by itself.
   */
  private boolean isVoter() {
    return node.getCurrentConf().contains(node.getServerId());
  }

  private void mark(long term, Consumer<Optional<LogPoint>> applied) {
    node.apply(new Task(Commands.marker(), new Marker(applied), term));
  }

  private void doubtAllPending() {
    List.copyOf(pending).forEach(submission -> submission.settle(new Outcome.InDoubt<>()));
  }
}
