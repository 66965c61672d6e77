package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.storage.tablet.Command.Activate;
import dev.rangefence.storage.tablet.Command.Begin;
import dev.rangefence.storage.tablet.Command.Discard;
import dev.rangefence.storage.tablet.Command.Freeze;
import dev.rangefence.storage.tablet.Command.HandOver;
import dev.rangefence.storage.tablet.Command.Import;
import dev.rangefence.storage.tablet.Command.Open;
import dev.rangefence.storage.tablet.Command.Seal;
import dev.rangefence.storage.tablet.RecordCopy;
import dev.rangefence.storage.tablet.Tablet;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Drives one tablet's move, on the sending leader: copy, catch up, freeze, copy the rest, seal,
 * hand over, activate (G7). Writes wait only from the freeze on, and reads only from the hand-over.
 *
 * <p>Which keys changed during the copy is known only here, so no other term may finish the copy:
 * {@link TabletMaintenance} aborts a move that it finds unattended before the hand-over, and
 * completes one that it finds after it.
 *
 * <p>The tablet is frozen only once its {@link Backlog} fits in {@link #LONGEST_FREEZE}. If it
 * takes longer all the same, the move fails. That alone thaws nothing: writes resume when an Abort
 * is applied, which the log orders against the HandOver, and only a HandOver allows the activation.
 */
final class TabletSender {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration LONGEST_FREEZE = Duration.ofSeconds(2);

  /** The rest of the freeze is left for the writes that commit before it does. */
  private static final Duration PLANNED_FREEZE = Duration.ofMillis(1500);

  /** While writes wait for the activation, it is better to try another member soon. */
  private static final Duration HASTE = Duration.ofMillis(1500);

  /** Pages under way at once. One alone waits for a disk, a network and a commit in turn. */
  private static final int STREAMS = 3;

  private final LeaderTerm term;
  private final GroupRoute destination;
  private final TransferCaller courier;
  private final Backlog backlog = new Backlog(STREAMS);
  private boolean streamFailed;

  TabletSender(LeaderTerm term, Caller<TransferMessage> caller, GroupRoute destination) {
    this.term = term;
    this.destination = destination;
    this.courier = new TransferCaller(term, caller, destination);
  }

  CompletableFuture<Void> move(Tablet tablet) {
    return term.commit(new Begin(tablet.route(), destination))
        .thenCompose(_ -> {
          TabletRoute route = tablet.route();
          TabletRoute arriving = arriving(tablet);
          // From before the first read, so that each change is in the copy or in the backlog.
          tablet.watch(backlog::add);
          return courier
              .deliver(new Open(arriving), PATIENCE)
              .thenCompose(_ -> copyAll(arriving))
              .thenCompose(_ -> catchUp(arriving))
              .thenCompose(_ -> term.commit(new Freeze(route)))
              .thenCompose(
                  _ -> copyRest(arriving, term.loop.clock().nanos() + LONGEST_FREEZE.toNanos()))
              .thenCompose(_ -> term.commit(new HandOver(route)))
              .thenCompose(_ -> finish(tablet));
        });
  }

  /** Completes the move of a tablet that has been handed over. Any leader may do so, repeatedly. */
  CompletableFuture<Void> finish(Tablet tablet) {
    TabletRoute route = tablet.route();
    TabletRoute arriving = arriving(tablet);
    Activate activate = Activate.of(arriving, tablet);
    return courier
        .deliver(activate, HASTE)
        .exceptionallyCompose(failure ->
            StorageAdminException.in(failure).kind() == StorageAdminException.Kind.REFUSED
                ? copyAgain(route, arriving).thenCompose(_ -> courier.deliver(activate, HASTE))
                : CompletableFuture.failedFuture(failure))
        .thenCompose(_ -> term.commit(new Discard(route)));
  }

  /**
   * Fills a receiver that has gone back to before its seal (G15). One that has lost the tablet
   * altogether refuses the first, empty page, and is left to the recovery.
   */
  private CompletableFuture<Void> copyAgain(TabletRoute handedOver, TabletRoute arriving) {
    return send(arriving, List.of(), PATIENCE)
        .thenCompose(_ -> copyAll(arriving))
        .thenCompose(_ ->
            term.tablets().find(handedOver, TabletPhase.HANDED_OVER) == null
                ? LeaderTerm.unavailable("the tablet was dropped while it was being copied")
                : courier.deliver(new Seal(arriving), PATIENCE));
  }

  private TabletRoute arriving(Tablet tablet) {
    return new TabletRoute(tablet.bounds(), tablet.route().generation(), destination.group());
  }

  private CompletableFuture<Void> copyAll(TabletRoute arriving) {
    Interval bounds = arriving.bounds();
    boolean narrow = Long.compareUnsigned(bounds.last() - bounds.first(), STREAMS) < 0;
    return CompletableFuture.allOf(
        bounds.divide(narrow ? 1 : STREAMS).stream()
            .map(part -> copy(arriving, Cursor.over(part)))
            .map(stream -> stream.whenComplete((_, failure) -> streamFailed |= failure != null))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> copy(TabletRoute arriving, @Nullable Cursor cursor) {
    // The stream that failed fails the whole copy, so the others need not go on.
    if (cursor == null || streamFailed) {
      return completedFuture(null);
    }
    return term.read(records -> records.records(cursor))
        .thenCompose(slice ->
            send(arriving, slice.records(), PATIENCE)
                .thenCompose(_ -> copy(arriving, slice.next())));
  }

  private CompletableFuture<Void> catchUp(TabletRoute arriving) {
    if (backlog.fitsIn(PLANNED_FREEZE)) {
      return completedFuture(null);
    } else if (backlog.isOutrun()) {
      return LeaderTerm.unavailable("the tablet changes faster than it can be copied");
    }
    long startNanos = term.loop.clock().nanos();
    return copyWave(arriving, PATIENCE)
        .thenCompose(_ -> {
          backlog.noteArrived(term.loop.clock().nanos() - startNanos);
          return catchUp(arriving);
        });
  }

  private CompletableFuture<Void> copyRest(TabletRoute arriving, long deadlineNanos) {
    long leftNanos = deadlineNanos - term.loop.clock().nanos();
    if (leftNanos <= 0) {
      return LeaderTerm.unavailable("the tablet's last changes took too long to copy");
    } else if (backlog.isEmpty()) {
      return courier.deliver(new Seal(arriving), Duration.ofNanos(leftNanos));
    }
    return copyWave(arriving, Duration.ofNanos(leftNanos))
        .thenCompose(_ -> copyRest(arriving, deadlineNanos));
  }

  private CompletableFuture<Void> copyWave(TabletRoute arriving, Duration patience) {
    return CompletableFuture.allOf(
        backlog.takeWave().stream()
            .map(page -> copyChanged(arriving, page.iterator(), patience))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> copyChanged(
      TabletRoute arriving, Iterator<Key> keys, Duration patience) {
    if (!keys.hasNext()) {
      return completedFuture(null);
    }
    return term.read(records -> records.records(keys))
        .thenCompose(slice -> send(arriving, slice, patience))
        .thenCompose(_ -> copyChanged(arriving, keys, patience));
  }

  private CompletableFuture<Void> send(
      TabletRoute arriving, List<RecordCopy> records, Duration patience) {
    return courier.deliver(new Import(arriving, records), patience);
  }
}
