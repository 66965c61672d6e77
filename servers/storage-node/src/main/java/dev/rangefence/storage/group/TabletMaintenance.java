package dev.rangefence.storage.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.storage.tablet.Command.Abort;
import dev.rangefence.storage.tablet.Command.ForgetTombstones;
import dev.rangefence.storage.tablet.Command.SetFloor;
import dev.rangefence.storage.tablet.Command.Split;
import dev.rangefence.storage.tablet.RecordCopy;
import dev.rangefence.storage.tablet.Tablet;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's work on its tablets. It looks at what the state needs rather than remembering what was
 * under way, so a new leader picks up wherever the last one stopped.
 */
final class TabletMaintenance {
  private static final Logger LOG = System.getLogger(TabletMaintenance.class.getName());
  private static final Duration SWEEP_PAUSE = Duration.ofSeconds(10);

  /** Nobody waits for tombstones to go, so that takes only a fifth of the time. */
  private static final int REST_PER_SWEEP_TIME = 4;

  /** An install stores all of its tablet's guards anew, which takes about 1 µs for each. */
  private static final int MAX_GUARD_FRAGMENTS = 256;

  private final LeaderTerm term;
  private final GroupContext context;
  private final Caller<TransferMessage> transfers;

  /** The bounds of the tablets that are being split or moved in this term. */
  private final Set<Interval> busy = new HashSet<>();

  private boolean splittingBySize;
  private boolean fetchingFloor;

  TabletMaintenance(LeaderTerm term, GroupContext context, Caller<TransferMessage> transfers) {
    this.term = term;
    this.context = context;
    this.transfers = transfers;
    sweepLater();
  }

  void tick() {
    for (Tablet tablet : term.tablets().all()) {
      if (tablet.phase().isOwned() && tablet.isFloorLost()) {
        fetchFloor();
      }
      if (!busy.contains(tablet.bounds())) {
        attend(tablet);
      }
    }
  }

  CompletableFuture<Void> split(long position) {
    Tablet tablet = term.tablets().owned(position);
    if (tablet != null && !isDivisible(tablet)) {
      return CompletableFuture.failedFuture(
          new StorageAdminException(Kind.REFUSED, "the tablet is down to a single position"));
    }
    return ifIdle(tablet, this::split);
  }

  CompletableFuture<Void> move(TabletRoute route, GroupRoute to) {
    return ifIdle(
            term.tablets().find(route, TabletPhase.SERVING),
            new TabletSender(term, transfers, to)::move)
        .whenComplete((_, failure) -> {
          String ending =
              failure == null
                  ? "moved"
                  : "did not move (" + StorageAdminException.in(failure).why() + ")";
          LOG.log(
              Level.INFO,
              "tablet {0} {1} from group {2} to group {3}",
              route.bounds(),
              ending,
              route.group(),
              to.group());
          tick();
        });
  }

  private void attend(Tablet tablet) {
    switch (tablet.phase()) {
      case COPYING, FROZEN -> occupy(tablet, _ -> term.commit(new Abort(tablet.route())));
      case HANDED_OVER ->
          occupy(
              tablet,
              new TabletSender(term, transfers, requireNonNull(tablet.destination()))::finish);
      case SERVING -> {
        if (!splittingBySize
            && isTooLarge(tablet.info())
            && isDivisible(tablet)
            && term.tablets().hasRoom()) {
          splittingBySize = true;
          occupy(tablet, this::split).whenComplete((_, _) -> splittingBySize = false);
        }
      }
      case INCOMING -> {}
    }
  }

  private CompletableFuture<Void> split(Tablet tablet) {
    TabletRoute route = tablet.route();
    return term.read(records -> records.cut(route.bounds()))
        .thenCompose(cut -> term.commit(new Split(route, cut)));
  }

  private boolean isTooLarge(TabletInfo tablet) {
    return tablet.bytes() > context.splitBytes() || tablet.guardFragments() > MAX_GUARD_FRAGMENTS;
  }

  private static boolean isDivisible(Tablet tablet) {
    return tablet.bounds().first() < tablet.bounds().last();
  }

  private CompletableFuture<Void> ifIdle(
      @Nullable Tablet tablet, Function<Tablet, CompletableFuture<Void>> work) {
    return tablet == null || tablet.phase() != TabletPhase.SERVING || busy.contains(tablet.bounds())
        ? LeaderTerm.unavailable("the tablet is being split or moved")
        : occupy(tablet, work);
  }

  private CompletableFuture<Void> occupy(
      Tablet tablet, Function<Tablet, CompletableFuture<Void>> work) {
    busy.add(tablet.bounds());
    return work.apply(tablet).whenComplete((_, _) -> busy.remove(tablet.bounds()));
  }

  /** G6. The index shows that the controller was asked after the loss. */
  private void fetchFloor() {
    if (!fetchingFloor) {
      fetchingFloor = true;
      long askedAfter = term.tablets().appliedIndex();
      context
          .floors()
          .get()
          .whenComplete((floor, _) ->
              term.loop.execute(() -> {
                if (floor == null) {
                  fetchingFloor = false;
                } else {
                  term.commit(new SetFloor(floor, askedAfter))
                      .whenComplete((_, _) -> fetchingFloor = false);
                }
              }));
    }
  }

  private void sweepLater() {
    if (!term.isOver()) {
      term.loop.schedule(SWEEP_PAUSE, () -> sweep(Cursor.over(Interval.ALL)));
    }
  }

  private void sweep(Cursor cursor) {
    long startNanos = term.loop.clock().nanos();
    term.read(records -> records.tombstones(cursor))
        .thenCompose(slice -> forget(slice.records()).thenApply(_ -> slice))
        .whenComplete((slice, _) -> {
          if (slice == null || slice.next() == null) {
            sweepLater();
          } else {
            Cursor next = slice.next();
            long tookNanos = term.loop.clock().nanos() - startNanos;
            term.loop.schedule(
                Math.min(REST_PER_SWEEP_TIME * tookNanos, SWEEP_PAUSE.toNanos()),
                () -> sweep(next));
          }
        });
  }

  private CompletableFuture<Void> forget(List<RecordCopy> tombstones) {
    List<Key> keys = new ArrayList<>();
    for (RecordCopy tombstone : tombstones) {
      long position = tombstone.key().position();
      Tablet tablet = term.tablets().owned(position);
      if (tablet != null && tablet.mayForget(position, tombstone.version())) {
        keys.add(tombstone.key());
      }
    }
    return keys.isEmpty() ? completedFuture(null) : term.commit(new ForgetTombstones(keys));
  }
}
