package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.storage.tablet.Command.Abort;
import dev.rangefence.storage.tablet.Command.Activate;
import dev.rangefence.storage.tablet.Command.Begin;
import dev.rangefence.storage.tablet.Command.Discard;
import dev.rangefence.storage.tablet.Command.Freeze;
import dev.rangefence.storage.tablet.Command.HandOver;
import dev.rangefence.storage.tablet.Command.Import;
import dev.rangefence.storage.tablet.Command.MoveStep;
import dev.rangefence.storage.tablet.Command.Open;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Forward;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A tablet's move from one group to another, as entries in both logs (G7).
 *
 * <pre>
 * sender:   SERVING -Begin-> COPYING -Freeze-> FROZEN -HandOver-> HANDED_OVER -Discard-> (gone)
 *                            COPYING or FROZEN -Abort-> SERVING
 * receiver: (none) -Open-> INCOMING -Import*, Seal-> INCOMING -Activate-> SERVING
 *                          INCOMING -Discard-> (gone)
 * </pre>
 *
 * <p>At most one group ever answers for a position: the receiver is activated only after HandOver
 * has committed, and from that entry on the sender answers nothing and cannot abort. Begin, Abort
 * and Activate each raise the generation, so each attempt has one of its own, and no step of an
 * earlier attempt matches anything.
 *
 * <p>Records are copied one by one, so the receiver may hold half of a batch for a while. Nobody
 * sees that, since it answers nothing until it has every record as of the Freeze. The Seal says so
 * in its own log: the sender's word would outlast a receiver that goes back to the middle of the
 * copy.
 */
final class Moves {
  private Moves() {}

  static boolean apply(MoveStep step, Tablets tablets, Edits edits) {
    return switch (step) {
      case Begin(TabletRoute route, GroupRoute destination) ->
          destination.group() != route.group()
              && change(
                  tablets,
                  tablets.find(route, TabletPhase.SERVING),
                  tablet -> {
                    tablet.route = tablet.nextRoute(route.group());
                    tablet.phase = TabletPhase.COPYING;
                    tablet.destination = destination;
                  });
      case Freeze(TabletRoute route) ->
          change(
              tablets,
              tablets.find(route, TabletPhase.COPYING),
              tablet -> tablet.phase = TabletPhase.FROZEN);
      case Abort(TabletRoute route) ->
          change(
              tablets,
              tablets.find(route, TabletPhase.COPYING, TabletPhase.FROZEN),
              tablet -> {
                tablet.route = tablet.nextRoute(route.group());
                tablet.phase = TabletPhase.SERVING;
                tablet.destination = null;
                tablet.watch(_ -> {});
              });
      case HandOver(TabletRoute route) ->
          change(
              tablets,
              tablets.find(route, TabletPhase.FROZEN),
              tablet -> {
                GroupRoute to = requireNonNull(tablet.destination);
                tablet.phase = TabletPhase.HANDED_OVER;
                tablets.setForward(
                    route.bounds(), new Forward(tablet.nextRoute(to.group()), to.members()));
              });
      case Discard(TabletRoute route) -> {
        Tablet leftover = tablets.find(route, TabletPhase.HANDED_OVER, TabletPhase.INCOMING);
        if (leftover != null) {
          discard(leftover, tablets, edits);
        }
        yield true;
      }
      case Open(TabletRoute route) -> open(route, tablets, edits);
      case Import(TabletRoute route, List<RecordCopy> records) ->
          take(route, records, tablets, edits);
      case Command.Seal(TabletRoute route) ->
          change(
              tablets,
              tablets.find(route, TabletPhase.INCOMING),
              tablet -> tablet.arrival = route.generation());
      case Activate(TabletRoute route, Guards.Image guards) ->
          !awaitsSeal(route, tablets) && activate(route, guards, tablets);
      case Command.ActivateUnsealed(TabletRoute route, Guards.Image guards) ->
          activate(route, guards, tablets);
    };
  }

  private static boolean change(Tablets tablets, @Nullable Tablet tablet, Consumer<Tablet> change) {
    if (tablet != null) {
      change.accept(tablet);
      tablets.put(tablet);
    }
    return tablet != null;
  }

  private static boolean open(TabletRoute route, Tablets tablets, Edits edits) {
    if (tablets.find(route, TabletPhase.INCOMING) != null) {
      return true;
    }
    List<Tablet> inTheWay = tablets.overlapping(route.bounds());
    // A late copy of an old Open and Activate must not bring an empty tablet to life.
    if (tablets.life != GroupLife.ACTIVE
        || tablets.hasSeenLaterThan(route)
        || inTheWay.stream().anyMatch(tablet -> tablet.phase.isOwned())) {
      return false;
    }
    inTheWay.forEach(leftover -> discard(leftover, tablets, edits));
    tablets.put(Tablet.empty(route, TabletPhase.INCOMING));
    return true;
  }

  /** The higher version wins, so imports may be repeated and may overtake each other. */
  private static boolean take(
      TabletRoute route, List<RecordCopy> records, Tablets tablets, Edits edits) {
    Tablet tablet = tablets.find(route, TabletPhase.INCOMING);
    if (tablet == null
        || !records.stream().allMatch(r -> route.bounds().contains(r.key().position()))) {
      return false;
    }
    for (RecordCopy record : records) {
      Rows.Head head = edits.head(record.key());
      if (head == null || record.version().isAbove(head.version())) {
        tablets.grow(tablet, edits.put(record.key(), record.version(), record.value()));
      }
    }
    return true;
  }

  private static boolean awaitsSeal(TabletRoute route, Tablets tablets) {
    Tablet incoming = tablets.find(route, TabletPhase.INCOMING);
    return incoming != null && incoming.arrival != route.generation();
  }

  private static boolean activate(TabletRoute route, Guards.Image guards, Tablets tablets) {
    Tablet incoming = tablets.find(route, TabletPhase.INCOMING);
    if (incoming == null) {
      // Only this move's activation can have led to a later generation, so it is a repeat.
      return tablets.hasSeenLaterThan(route);
    }
    Tablet tablet =
        new Tablet(
            new Tablet.Image(incoming.nextRoute(route.group()), TabletPhase.SERVING, guards, null));
    tablet.bytes = incoming.bytes;
    tablets.arrive(tablet);
    return true;
  }

  private static void discard(Tablet tablet, Tablets tablets, Edits edits) {
    edits.deleteRecords(tablet.bounds());
    tablets.remove(tablet);
  }
}
