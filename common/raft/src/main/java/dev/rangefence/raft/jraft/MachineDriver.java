package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries what JRaft's apply thread says to the machine's loop, in order. That thread decodes one
 * batch while the loop applies the one before. Once the machine has thrown, it is told nothing
 * more.
 */
final class MachineDriver<C, R> implements com.alipay.sofa.jraft.StateMachine {
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** The most that an entry takes in the log beyond its data: the padding of a batch of one. */
  private static final int ENTRY_OVERHEAD_BYTES = 4096;

  /** Nobody waits for a follower's machine, so it lets entries gather and applies them together. */
  private static final long FOLLOWER_REST_NANOS = Duration.ofMillis(10).toNanos();

  private interface Step {
    void run() throws IOException;
  }

  private final StateMachine<C, R> machine;
  private final Loop loop;
  private final LeaderTerm<C, R> leaderTerm;
  private final Shelf shelf;
  private final StoredAncestry ancestry;
  private final Executor workers;
  private final Consumer<Throwable> faults;
  private final Stopwatch applying;
  private final AtomicLong logBytes = new AtomicLong();

  private CompletableFuture<Boolean> lastBatch = CompletableFuture.completedFuture(true);
  private boolean broken;
  private volatile long appliedIndex;
  private volatile LogPoint point = LogPoint.START;
  private volatile boolean cutsLog;
  private volatile @Nullable String followed;

  MachineDriver(
      StateMachine<C, R> machine,
      Loop loop,
      LeaderTerm<C, R> leaderTerm,
      Shelf shelf,
      StoredAncestry ancestry,
      Executor workers,
      Stopwatch applying,
      Consumer<Throwable> faults) {
    this.machine = machine;
    this.loop = loop;
    this.leaderTerm = leaderTerm;
    this.shelf = shelf;
    this.ancestry = ancestry;
    this.workers = workers;
    this.applying = applying;
    this.faults = faults;
  }

  /** Blocks until the machine is open, and says whether it is. */
  boolean open(Path folder) {
    return post(
            () -> {
              machine.open(Folders.create(folder));
              appliedIndex = machine.appliedIndex();
            })
        .join();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  LogPoint point() {
    return point;
  }

  /** A running total of the log that has passed through here. */
  long logBytes() {
    return logBytes.get();
  }

  boolean isApplying() {
    return applying.exceeds(Duration.ZERO);
  }

  void cutLogAtNextSnapshot(boolean cut) {
    cutsLog = cut;
  }

  Optional<String> followed() {
    return Optional.ofNullable(followed);
  }

  @Override
  public void onApply(Iterator log) {
    while (log.hasNext()) {
      applyBatch(log);
    }
    if (followed != null) {
      LockSupport.parkNanos(FOLLOWER_REST_NANOS);
    }
  }

  @SuppressWarnings("unchecked") // Only this driver's LeaderTerm submits to its node.
  private void applyBatch(Iterator log) {
    List<Entry<C>> entries = new ArrayList<>();
    List<LeaderTerm<C, R>.@Nullable Submission> submissions = new ArrayList<>();
    List<Runnable> markers = new ArrayList<>(0);
    long bytes = 0;
    LogPoint last = LogPoint.START;
    // A marker ends its batch, so that it is seen to be applied before anything after it is.
    for (; log.hasNext() && bytes < MAX_BATCH_BYTES && markers.isEmpty(); log.next()) {
      ByteBuffer data = log.getData();
      bytes += data.remaining() + ENTRY_OVERHEAD_BYTES;
      LogPoint here = new LogPoint(log.getTerm(), log.getIndex());
      last = here;
      if (log.done() instanceof LeaderTerm<?, ?>.Marker marker) {
        markers.add(() -> marker.applied.accept(Optional.of(here)));
      } else if (!Commands.isMarker(data) && log.getIndex() > appliedIndex) {
        LeaderTerm<C, R>.Submission own = (LeaderTerm<C, R>.Submission) log.done();
        C command = own == null ? Commands.decode(machine.codec(), data) : own.command;
        entries.add(new Entry<>(log.getIndex(), command));
        submissions.add(own);
      }
    }
    logBytes.addAndGet(bytes);
    lastBatch.join();
    applying.start();
    awaitPrepared(entries, submissions);
    LogPoint end = last;
    lastBatch =
        post(() -> {
          point = end;
          if (!entries.isEmpty()) {
            apply(entries, submissions);
          }
          markers.forEach(Runnable::run);
          applying.stop();
        });
  }

  /** A long batch from a cold disk is no stall, so each entry has the whole limit to itself. */
  private void awaitPrepared(
      List<Entry<C>> entries, List<LeaderTerm<C, R>.@Nullable Submission> submissions) {
    List<CompletableFuture<?>> reads = new ArrayList<>(entries.size());
    List<C> others = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      LeaderTerm<C, R>.Submission own = submissions.get(i);
      if (own == null) {
        others.add(entries.get(i).command());
      } else {
        reads.add(own.prepared);
      }
    }
    if (!others.isEmpty()) {
      post(() -> others.forEach(command -> reads.add(machine.prepare(command)))).join();
    }
    for (CompletableFuture<?> read : reads) {
      read.handle((_, _) -> true).join();
      applying.start();
    }
  }

  private void apply(
      List<Entry<C>> entries, List<LeaderTerm<C, R>.@Nullable Submission> submissions)
      throws IOException {
    List<R> results = machine.apply(entries);
    Invariant.check(results.size() == entries.size(), "a machine gives a result for each entry");
    appliedIndex = entries.getLast().index();
    for (int i = 0; i < results.size(); i++) {
      LeaderTerm<C, R>.Submission submission = submissions.get(i);
      if (submission != null) {
        submission.settle(new Outcome.Applied<>(results.get(i)));
      }
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter jraft, Closure done) {
    SnapshotMeta meta = jraft.getCurrentMeta();
    LogPoint end = new LogPoint(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    Bytes raftState = ancestry.addTo(meta);
    post(
            () -> {
              StateMachine.SnapshotWriter writer = machine.snapshot();
              long commandIndex = Math.min(appliedIndex, end.index());
              workers.execute(() -> {
                try {
                  writer.writeTo(shelf.newDraft());
                  shelf.publish(end, commandIndex, raftState);
                  done.run(
                      cutsLog
                          ? Status.OK()
                          : new Status(SnapshotPolicy.STORED_WITHOUT_A_CUT, "stored"));
                } catch (IOException | RuntimeException e) {
                  if (e instanceof DamagedException) {
                    faults.accept(e);
                  }
                  // Not EIO, which would stop the node: the log still has everything.
                  done.run(new Status(RaftError.EAGAIN, "%s", e));
                }
              });
            })
        .thenAccept(captured -> {
          if (!captured) {
            done.run(new Status(RaftError.ECANCELED, "the machine has failed"));
          }
        });
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader jraft) {
    Manifest snapshot = ((SnapshotAdapter.Reader) jraft).manifest;
    // A machine that is ahead of its leader's snapshot may have entries that the group gave up.
    boolean fromLeader = followed != null;
    return post(
            () -> {
              point = snapshot.point();
              if (fromLeader || appliedIndex < snapshot.commandIndex()) {
                machine.restore(shelf.filesOf(snapshot));
                appliedIndex = Math.max(snapshot.commandIndex(), machine.appliedIndex());
              }
            })
        .join();
  }

  @Override
  public void onLeaderStart(long term) {
    post(() -> leaderTerm.onElected(term));
  }

  @Override
  public void onLeaderStop(Status why) {
    post(leaderTerm::onDeposed);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    followed = change.getLeaderId().getIp();
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    followed = null;
  }

  @Override
  public void onError(RaftException e) {
    faults.accept(new IOException(e.getStatus().getErrorMsg(), e));
  }

  @Override
  public void onConfigurationCommitted(Configuration members) {}

  @Override
  public void onShutdown() {}

  private CompletableFuture<Boolean> post(Step step) {
    CompletableFuture<Boolean> worked = new CompletableFuture<>();
    loop.execute(() -> {
      boolean done = false;
      try {
        if (!broken) {
          step.run();
          done = true;
        }
      } catch (IOException | RuntimeException e) {
        faults.accept(e);
      } finally {
        worked.complete(done);
        if (!done && !broken) {
          broken = true;
          leaderTerm.end();
        }
      }
    });
    return worked;
  }
}
