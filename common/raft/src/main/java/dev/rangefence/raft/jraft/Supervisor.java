package dev.rangefence.raft.jraft;

import static java.util.Objects.requireNonNull;

import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.DiskState;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.admission.RosterFile;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.disk.NoRoomException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica running, on a thread of its own. After any fault it opens the replica's files
 * again, which is all that a disk needs once it has room again.
 *
 * <p>Files that are damaged, keep failing, or leave no room for their successors are thrown away
 * and fetched anew (G9), but only with the proof that {@link Custody} asks for. So a fault that all
 * replicas share never deletes anything, and neither does one that strikes while a peer is down.
 */
final class Supervisor<C, R> {
  private static final Logger LOG = System.getLogger(Supervisor.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration HEALTHY_RUN = Duration.ofMinutes(1);
  private static final Duration REPORT_PAUSE = Duration.ofSeconds(5);
  private static final int FAULTS_THAT_MEAN_DAMAGE = 3;
  private static final int INQUIRIES_PER_TRY = 8;

  private final Group<C, R> group;
  private final NodeContext context;
  private final RosterFile rosterFile;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile CompletableFuture<Optional<Throwable>> runEnd = new CompletableFuture<>();
  private volatile @Nullable Roster roster;
  private volatile @Nullable Run<C, R> run;
  private volatile Supplier<LogPoint> point = () -> LogPoint.START;
  private volatile List<Member> hints = List.of();
  private volatile String whyDown = "starting";
  private volatile boolean damageReported;

  /** Whether the last run's log reached all that it knew was acknowledged. */
  private boolean logIsWhole;

  private long nextReportNanos = System.nanoTime();

  Supervisor(Group<C, R> group) {
    this.group = group;
    this.context = group.context();
    this.rosterFile = new RosterFile(group.folder());
  }

  /** Starts once {@code folderFree} completes. */
  void start(List<Member> members, CompletableFuture<?> folderFree) {
    Thread.ofVirtual()
        .name("replica-" + group.name())
        .uncaughtExceptionHandler((thread, bug) -> stopNode(bug))
        .start(() -> {
          try {
            folderFree.handle((done, failure) -> true).join();
            supervise(members);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            // Waits for a last write of the roster, which must not land in a successor's folder.
            synchronized (rosterFile) {
              closed.complete(null);
            }
          }
        });
  }

  CompletableFuture<Void> close() {
    closing.countDown();
    runEnd.complete(Optional.empty());
    return closed;
  }

  void reportDamage(Throwable evidence) {
    if (run != null) {
      damageReported = true;
      runEnd.complete(Optional.of(evidence));
    }
  }

  @Nullable Run<C, R> run() {
    return run;
  }

  /** A run that is being stopped may still deliver outcomes, which this must cover. */
  LogPoint point() {
    return point.get();
  }

  Custody custody() {
    return new Custody(group, roster, run);
  }

  String whyDown() {
    return whyDown;
  }

  Optional<Member> find(String name) {
    return Optional.ofNullable(roster).flatMap(known -> known.addresses().find(name));
  }

  /** Hints that come before the roster has been read are kept for it. */
  void locate(List<Member> peers) {
    hints = List.copyOf(peers);
    passOnHints();
  }

  /** JRaft takes its first voters only at its start, so this ends the run. */
  void nameFounders(List<Member> founders) {
    locate(founders);
    context
        .loop()
        .execute(() -> {
          CompletableFuture<Optional<Throwable>> end = runEnd;
          Roster known = roster;
          if (run != null
              && known != null
              && known.nameFounders(founders.stream().map(Member::name).toList())) {
            end.complete(Optional.empty());
          }
        });
  }

  private void passOnHints() {
    Roster known = roster;
    if (known != null) {
      context.loop().execute(() -> hints.forEach(known.addresses()::suggest));
    }
  }

  /** A node stops when one of its loops throws, which beats running on without this replica. */
  private void stopNode(Throwable bug) {
    context
        .loop()
        .execute(() -> {
          throw new AssertionError("the replica of group " + group.name() + " died", bug);
        });
  }

  private void supervise(List<Member> members) throws InterruptedException {
    int faults = 0;
    boolean rebuilt = false;
    do {
      long startNanos = System.nanoTime();
      damageReported = false;
      Optional<Throwable> fault = runOnce(members, rebuilt);
      if (fault.isEmpty()) {
        continue;
      }
      report(fault.get());
      rebuilt =
          fault.get() instanceof ForkException
              && dispose(group.machineFolder(), logIsWhole ? Disposal.DELETE : Disposal.SET_ASIDE);
      if (rebuilt) {
        continue;
      } else if (fault.get() instanceof ReplacedException replaced) {
        startOver(replaced.successor);
        continue;
      }
      context.disk().measure();
      boolean inTheWay = fault.get() instanceof NoRoomException;
      if (context.disk().low() && !inTheWay) {
        faults = 0; // A full disk explains any fault, and says nothing against the files.
        continue;
      }
      faults = System.nanoTime() - startNanos > HEALTHY_RUN.toNanos() ? 1 : faults + 1;
      boolean damaged = damageReported || fault.get() instanceof DamagedException;
      if ((damaged || inTheWay || faults >= FAULTS_THAT_MEAN_DAMAGE) && discardData()) {
        faults = 0;
      }
    } while (!pause());
  }

  private void report(Throwable fault) {
    whyDown = "stopped by a fault: " + fault.getMessage();
    if (System.nanoTime() - nextReportNanos >= 0) {
      nextReportNanos = System.nanoTime() + REPORT_PAUSE.toNanos();
      LOG.log(Level.WARNING, "group " + group.name() + ": the replica stopped", fault);
    }
  }

  /** Returns the fault that ended the run, or nothing if it was ended on purpose. */
  private Optional<Throwable> runOnce(List<Member> members, boolean rebuilt)
      throws InterruptedException {
    CompletableFuture<Optional<Throwable>> end = new CompletableFuture<>();
    runEnd = end;
    if (closing.getCount() == 0) {
      return Optional.empty();
    }
    Run<C, R> current = null;
    try {
      Folders.delete(group.folder().resolve("discarded"));
      Roster known = loadRoster(members);
      current = new Run<>(group, known, rebuilt, fault -> end.complete(Optional.of(fault)));
      current.start();
      Run<C, R> started = current;
      CompletableFuture.runAsync(started::join, context.loop()).join();
      point = started.driver::point;
      run = started;
    } catch (IOException | RuntimeException e) {
      end.complete(Optional.of(e));
    }
    Optional<Throwable> fault = end.join();
    run = null;
    if (current != null) {
      logIsWhole = current.logIsWhole();
      current.stop();
    }
    return fault;
  }

  private Roster loadRoster(List<Member> members) throws IOException {
    if (roster == null) {
      Folders.create(group.folder());
      Roster loaded =
          new Roster(
              context.self(),
              rosterFile.readAs(context.self()),
              members,
              context.loop().clock(),
              this::store);
      loaded.noteFormerLineage(rosterFile.lastLineage());
      roster = loaded;
      passOnHints();
    }
    return roster;
  }

  private CompletableFuture<Boolean> store(Roster.Image image) {
    Supplier<Boolean> write =
        () -> {
          synchronized (rosterFile) {
            try {
              if (closing.getCount() > 0) {
                rosterFile.write(image);
                return true;
              }
            } catch (IOException e) {
              LOG.log(Level.DEBUG, "group " + group.name() + ": the roster was not stored", e);
            }
            return false;
          }
        };
    return CompletableFuture.supplyAsync(write, context.workers())
        .thenApplyAsync(Function.identity(), context.loop());
  }

  private boolean discardData() throws InterruptedException {
    Roster known = roster;
    for (int i = 0; known != null && i < INQUIRIES_PER_TRY && !pause(); i++) {
      Disposal disposal = custody().disposal(0).join();
      if (disposal != Disposal.KEEP && onPeerLoop(() -> known.mark(DiskState.BEHIND))) {
        return dispose(group.data(), disposal);
      }
    }
    return false;
  }

  /**
   * The old files may have writes that were given up, so they are left for an operator to delete.
   * They go first: under the new lineage, their log could pass for the longest.
   */
  private void startOver(long successor) {
    Roster known = requireNonNull(roster);
    try {
      Path kept = Files.createTempDirectory(group.folder(), "replaced-");
      Folders.rename(group.data(), kept.resolve("data"));
      Folders.sync(group.folder());
      LOG.log(
          Level.WARNING,
          "group {0}: its old files are now in {1}, which you may delete",
          group.name(),
          kept);
      onPeerLoop(() -> known.startOver(successor));
    } catch (IOException e) {
      LOG.log(Level.WARNING, "cannot set aside " + group.data(), e);
    }
  }

  /** The next run deletes what is discarded. */
  private boolean dispose(Path folder, Disposal disposal) {
    try {
      if (disposal == Disposal.DELETE) {
        Folders.rename(folder, group.folder().resolve("discarded"));
        LOG.log(Level.WARNING, "discarded {0}, {1}", folder, whyDown);
      } else {
        SetAside.beside(group.folder()).take(group.name(), folder);
      }
      return true;
    } catch (IOException e) {
      LOG.log(Level.WARNING, "cannot discard " + folder, e);
      return false;
    }
  }

  private boolean onPeerLoop(Supplier<CompletableFuture<Boolean>> step) {
    return CompletableFuture.supplyAsync(step, context.loop())
        .thenCompose(Function.identity())
        .join();
  }

  /** Returns true if the replica is closing. */
  private boolean pause() throws InterruptedException {
    return closing.await(PAUSE.toNanos(), TimeUnit.NANOSECONDS);
  }
}
