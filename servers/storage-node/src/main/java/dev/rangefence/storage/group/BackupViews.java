package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.storage.tablet.KeptRecords;
import dev.rangefence.storage.tablet.Records;
import dev.rangefence.storage.tablet.TabletMachine;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.backup.BackupMessage.Done;
import dev.rangefence.store.backup.BackupMessage.Failed;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.TabletRoute;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in backups (K1, K2). Only a leader opens and confirms a view. From then on the
 * view needs no leader, and outlasts moves and splits of its tablets.
 */
final class BackupViews {
  private static final int MAX_VIEWS = 4;

  /** For all views together. */
  private static final int MAX_RUNNING_READS = 4;

  private static final Failed NOT_LEADER = unavailable("a storage group has changed leaders");
  private static final Failed GONE = unavailable("a storage node has lost its view");

  /** What the current leader lends to a backup. */
  record Lead(LeaderTerm term, Committer committer) {}

  /** Equal at two moments of one term only if the tablet was here, unchanged, in between. */
  private record TabletState(TabletRoute route, long changes) {}

  private record Pause(
      long view, Lead lead, Timer limit, CompletableFuture<BackupMessage> opened) {}

  private final class View {
    final LeaderTerm term;
    final List<TabletState> tablets = ownedTablets();
    final long lastWrite = machine.unrecorded().behind(Interval.ALL);
    final KeptRecords records = machine.keepRecords();
    Timer expiry = Timer.NONE;

    int openReads;
    boolean closed;

    View(LeaderTerm term) {
      this.term = term;
    }

    List<Interval> bounds() {
      return tablets.stream().map(tablet -> tablet.route().bounds()).toList();
    }
  }

  private final Loop loop;
  private final TabletMachine machine;
  private final Executor readers;
  private final Map<Long, View> views = new HashMap<>();

  /** Reads take turns, so that backups leave most of the node's readers to its users. */
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();

  private int runningReads;
  private @Nullable Pause pause;

  BackupViews(Loop loop, TabletMachine machine, Executor readers) {
    this.loop = loop;
    this.machine = machine;
    this.readers = readers;
  }

  CompletableFuture<BackupMessage> answer(long id, BackupMessage.Step step, @Nullable Lead lead) {
    return switch (step) {
      case BackupMessage.Probe _ -> lead == null ? completedFuture(NOT_LEADER) : leads(lead.term());
      case BackupMessage.Open _ -> lead == null ? completedFuture(NOT_LEADER) : open(id, lead);
      case BackupMessage.Confirm _ -> use(id, view -> confirm(id, view));
      case BackupMessage.Keep _ -> use(id, _ -> completedFuture(new Done()));
      case BackupMessage.Close _ -> {
        close(id);
        yield completedFuture(new Done());
      }
      case BackupMessage.ReadKeys(Cursor cursor) ->
          use(id, view -> read(view, records -> keys(records, cursor)));
      case BackupMessage.ReadValues(List<Key> keys) ->
          use(id, view -> read(view, records -> new BackupMessage.Values(records.readFirst(keys))));
    };
  }

  private CompletableFuture<BackupMessage> open(long id, Lead lead) {
    if (pause != null || views.containsKey(id) || views.size() >= MAX_VIEWS) {
      return completedFuture(unavailable("other backups are in the way"));
    }
    CompletableFuture<BackupMessage> opened = new CompletableFuture<>();
    pause =
        new Pause(id, lead, loop.schedule(BackupMessage.LONGEST_PAUSE, () -> resume(id)), opened);
    lead.committer()
        .pause()
        .thenRun(() -> {
          if (!opened.isDone() && !lead.term().isOver()) {
            View view = new View(lead.term());
            views.put(id, view);
            keep(id, view);
            opened.complete(new BackupMessage.Opened(view.bounds()));
          }
        });
    return opened;
  }

  /** The barrier shows that no later leader had changed anything when the question arrived. */
  private CompletableFuture<BackupMessage> confirm(long id, View view) {
    boolean current = view.tablets.equals(ownedTablets());
    resume(id);
    if (!machine.unrecorded().isOnRecord(view.lastWrite)) {
      return completedFuture(unavailable("a storage group has yet to put its writes on record"));
    }
    return current
        ? leads(view.term)
        : completedFuture(unavailable("a storage group changed while the others were asked"));
  }

  private static CompletableFuture<BackupMessage> leads(LeaderTerm term) {
    return term.replica.barrier().thenApply(led -> led && !term.isOver() ? new Done() : NOT_LEADER);
  }

  private void resume(long id) {
    Pause ended = pause;
    if (ended != null && ended.view() == id) {
      pause = null;
      ended.limit().cancel();
      ended.opened().complete(unavailable("a storage group did not finish its writes in time"));
      ended.lead().committer().resume();
    }
  }

  private CompletableFuture<BackupMessage> use(
      long id, Function<View, CompletableFuture<BackupMessage>> work) {
    View view = views.get(id);
    if (view == null) {
      return completedFuture(GONE);
    }
    keep(id, view);
    return work.apply(view);
  }

  private void keep(long id, View view) {
    view.expiry.cancel();
    view.expiry = loop.schedule(BackupMessage.VIEW_PATIENCE, () -> close(id));
  }

  private void close(long id) {
    resume(id);
    View view = views.remove(id);
    if (view != null) {
      view.expiry.cancel();
      view.closed = true;
      releaseIfIdle(view);
    }
  }

  /** Closing waits for a read under way, which the loop must not. */
  private void releaseIfIdle(View view) {
    if (view.closed && view.openReads == 0) {
      machine.release(view.records);
    }
  }

  private CompletableFuture<BackupMessage> read(View view, Function<Records, BackupMessage> job) {
    if (view.openReads == BackupMessage.MAX_OPEN_READS) {
      return completedFuture(unavailable("a backup has too many reads open"));
    }
    view.openReads++;
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<BackupMessage> reply = turn.thenApplyAsync(_ -> readNow(view, job), readers);
    waitingReads.add(() -> turn.complete(null));
    startReads();
    return reply.whenCompleteAsync(
        (_, _) -> {
          view.openReads--;
          runningReads--;
          releaseIfIdle(view);
          startReads();
        },
        loop);
  }

  private void startReads() {
    while (runningReads < MAX_RUNNING_READS && !waitingReads.isEmpty()) {
      runningReads++;
      waitingReads.remove().run();
    }
  }

  private static BackupMessage readNow(View view, Function<Records, BackupMessage> job) {
    try {
      return view.records.read(job).orElse(GONE);
    } catch (UncheckedIOException | MalformedException damage) {
      view.term.replica.reportDamage(damage);
      return unavailable(damage.toString());
    }
  }

  private static BackupMessage keys(Records records, Cursor cursor) {
    return new BackupMessage.Keys(records.page(cursor, cursor.interval().last(), false));
  }

  private List<TabletState> ownedTablets() {
    return machine.tablets().all().stream()
        .filter(tablet -> tablet.phase().isOwned())
        .map(tablet -> new TabletState(tablet.route(), tablet.changes()))
        .toList();
  }

  private static Failed unavailable(String why) {
    return new Failed(Kind.UNAVAILABLE, why);
  }
}
