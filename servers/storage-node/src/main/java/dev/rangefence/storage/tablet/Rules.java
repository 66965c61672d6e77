package dev.rangefence.storage.tablet;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.storage.tablet.Command.Changes;
import dev.rangefence.storage.tablet.Command.ForgetTombstones;
import dev.rangefence.storage.tablet.Command.LoseGuards;
import dev.rangefence.storage.tablet.Command.MoveStep;
import dev.rangefence.storage.tablet.Command.Result;
import dev.rangefence.storage.tablet.Command.Retire;
import dev.rangefence.storage.tablet.Command.Seed;
import dev.rangefence.storage.tablet.Command.SetFloor;
import dev.rangefence.storage.tablet.Command.Split;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.util.ArrayList;
import java.util.List;

/**
 * What each command does to a group's state. A write is checked here, when its entry is applied, so
 * nothing can come between the check and the change, however long the write took to arrive (G4).
 */
final class Rules {
  private final int group;
  private final Tablets tablets;
  private final Edits edits;
  private final List<Reply> replies = new ArrayList<>();

  private Rules(int group, Tablets tablets, Edits edits) {
    this.group = group;
    this.tablets = tablets;
    this.edits = edits;
  }

  static Result apply(Command command, int group, Tablets tablets, Edits edits) {
    Rules rules = new Rules(group, tablets, edits);
    return new Result(rules.accept(command), rules.replies);
  }

  private boolean accept(Command command) {
    return switch (command) {
      case Changes(List<Write> writes, List<Install> installs) -> {
        writes.forEach(write -> replies.add(write(write)));
        installs.forEach(install -> replies.add(install(install)));
        yield true;
      }
      case Seed(List<Interval> bounds) -> seed(bounds);
      case Retire _ -> retire();
      case Split(TabletRoute route, Records.Cut cut) -> split(route, cut);
      case ForgetTombstones(List<Key> keys) -> forgetTombstones(keys);
      case LoseGuards(boolean floorToo) -> loseGuards(floorToo);
      case SetFloor(Token floor, long askedAfter) -> setFloor(floor, askedAfter);
      case MoveStep step -> Moves.apply(step, tablets, edits);
      case Command.LoadStep step -> Loads.apply(step, tablets, edits);
      case Command.Repair repair -> Repairs.apply(repair, tablets, edits);
    };
  }

  private Reply write(Write write) {
    long position = write.position();
    Tablet tablet = tablets.owned(position);
    if (tablet == null || !tablet.takesChanges()) {
      return tablets.turnAway(position);
    }
    Version version = write.version();
    // G5: a resent write learns that it was applied, even if it would be fenced by now.
    if (isResend(write)) {
      return new Written(new WriteResult.Applied());
    } else if (!tablet.guards.admits(position, version.token())) {
      return new Written(tablet.guards.refusal(position, version.token()));
    } else if (isOvertaken(write)) {
      return new Written(new WriteResult.Fenced(tablet.guards.at(position)));
    }
    for (Change change : write.changes()) {
      tablets.grow(tablet, edits.put(change.key(), version, change.value()));
      tablet.noteChange(change);
    }
    return new Written(new WriteResult.Applied());
  }

  /** G10: an equal version is not enough, since restored controllers can make versions repeat. */
  private boolean isResend(Write write) {
    for (Change change : write.changes()) {
      if (!edits.holds(change, write.version())) {
        return false;
      }
    }
    return true;
  }

  private boolean isOvertaken(Write write) {
    for (Change change : write.changes()) {
      Rows.Head head = edits.head(change.key());
      if (head != null && !write.version().isAbove(head.version())) {
        return true;
      }
    }
    return false;
  }

  private Reply install(Install install) {
    long position = install.interval().first();
    Tablet tablet = tablets.owned(position);
    if (tablet == null || !tablet.takesChanges()) {
      return tablets.turnAway(position);
    }
    if (install.guard().token().isAbove(Token.NONE)) {
      tablets.put(tablet);
    }
    return new Installed(tablet.guards.install(install.interval(), install.guard()));
  }

  private boolean seed(List<Interval> bounds) {
    if (tablets.life == GroupLife.FORMING) {
      tablets.life = GroupLife.ACTIVE;
      bounds.forEach(each ->
          tablets.arrive(Tablet.empty(new TabletRoute(each, 1, group), TabletPhase.SERVING)));
    }
    return true;
  }

  private boolean retire() {
    if (tablets.count() == 0) {
      tablets.life = GroupLife.RETIRED;
    }
    return tablets.life == GroupLife.RETIRED;
  }

  /** No record is touched: both halves stay in this group, each with its share of the guards. */
  private boolean split(TabletRoute route, Records.Cut cut) {
    Tablet whole = tablets.find(route, TabletPhase.SERVING);
    if (whole == null || !tablets.hasRoom()) {
      return false;
    }
    tablets.put(whole.part(new Interval(route.bounds().first(), cut.last()), cut.lowerBytes()));
    tablets.put(whole.part(new Interval(cut.last() + 1, route.bounds().last()), cut.upperBytes()));
    return true;
  }

  private boolean forgetTombstones(List<Key> keys) {
    for (Key key : keys) {
      Tablet tablet = tablets.owned(key.position());
      Rows.Head head = edits.head(key);
      if (tablet != null
          && head != null
          && head.isTombstone()
          && tablet.mayForget(key.position(), head.version())) {
        edits.forgetTombstone(key);
        tablets.grow(tablet, -head.bytes(key));
      }
    }
    return true;
  }

  private boolean loseGuards(boolean floorToo) {
    for (Tablet tablet : tablets.all()) {
      if (tablet.phase.isOwned()) {
        tablet.guards.lose(floorToo);
        tablets.put(tablet);
      }
    }
    if (floorToo) {
      tablets.noteFloorLost();
    }
    return true;
  }

  /** A floor from before the loss may be below a token that was installed in between. */
  private boolean setFloor(Token floor, long askedAfter) {
    if (!tablets.floorsLostBy(askedAfter)) {
      return false;
    }
    for (Tablet tablet : tablets.all()) {
      if (tablet.phase.isOwned() && tablet.isFloorLost()) {
        tablet.guards.setFloor(floor);
        tablets.put(tablet);
      }
    }
    return true;
  }
}
