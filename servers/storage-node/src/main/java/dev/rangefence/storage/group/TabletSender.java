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
import dev.rangefence.storage.tablet.RecordCopy;
import dev.rangefence.storage.tablet.Tablet;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Drives one tablet's move, on the sending leader: copy, catch up, freeze, copy the rest, hand
 * over, activate (G7). Writes wait only from the freeze on, and reads only from the hand-over.
 *
 * <p>Which keys changed during the copy is known only here, so no other term may finish the copy:
 * {@link TabletMaintenance} aborts a move that it finds unattended before the hand-over, and
 * completes one that it finds after it.
 */
final class TabletSender {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** While writes wait, it is better to give up soon. */
  private static final Duration HASTE = Duration.ofMillis(1500);

  /** Pages under way at once. One alone waits for a disk, a network and a commit in turn. */
  private static final int STREAMS = 3;

  private static final int FEW_KEYS = 64;
  private static final int MAX_CATCH_UPS = 8;

  private final LeaderTerm term;
  private final GroupRoute destination;
  private final TransferCaller courier;
  private Set<Key> changed = new LinkedHashSet<>();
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
          // From before the first read, so that each change is in the copy or in this set.
          tablet.watch(key -> changed.add(key));
          return courier
              .deliver(new Open(arriving), PATIENCE)
              .thenCompose(_ -> copyAll(arriving))
              .thenCompose(_ -> catchUp(arriving, MAX_CATCH_UPS))
              .thenCompose(_ -> term.commit(new Freeze(route)))
              .thenCompose(_ -> copyChanged(arriving, takeChanged(), HASTE))
              .thenCompose(_ -> term.commit(new HandOver(route)))
              .thenCompose(_ -> finish(tablet));
        });
  }

  /** Completes the move of a tablet that has been handed over. Any leader may do so, repeatedly. */
  CompletableFuture<Void> finish(Tablet tablet) {
    return courier
        .deliver(Activate.of(arriving(tablet), tablet), HASTE)
        .thenCompose(_ -> term.commit(new Discard(tablet.route())));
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

  private CompletableFuture<Void> catchUp(TabletRoute arriving, int rounds) {
    return rounds == 0 || changed.size() <= FEW_KEYS
        ? completedFuture(null)
        : copyChanged(arriving, takeChanged(), PATIENCE)
            .thenCompose(_ -> catchUp(arriving, rounds - 1));
  }

  private Iterator<Key> takeChanged() {
    Set<Key> keys = changed;
    changed = new LinkedHashSet<>();
    return keys.iterator();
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
