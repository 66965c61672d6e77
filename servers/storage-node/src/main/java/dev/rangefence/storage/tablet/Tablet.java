package dev.rangefence.storage.tablet;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.Holding;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One interval of positions, as one group holds it. Only the group's commands change it. */
public final class Tablet {
  /** The form in which a tablet is stored. */
  record Image(
      TabletRoute route,
      TabletPhase phase,
      Guards.Image guards,
      @Nullable GroupRoute destination) {}

  final Guards guards;
  TabletRoute route;
  TabletPhase phase;
  long bytes;
  @Nullable GroupRoute destination;

  /** As in {@link Holding}. An incoming tablet has one from its seal on. */
  long arrival;

  /** Not replicated: lets the leader note which keys change while it copies the tablet. */
  private Consumer<Change> watcher = _ -> {};

  /** Not replicated: how many records this process has seen written here. */
  private long changes;

  Tablet(Image image) {
    route = image.route();
    phase = image.phase();
    guards = new Guards(route.bounds(), image.guards());
    destination = image.destination();
  }

  static Tablet empty(TabletRoute route, TabletPhase phase) {
    return new Tablet(new Image(route, phase, Guards.Image.NONE, null));
  }

  public TabletRoute route() {
    return route;
  }

  public Interval bounds() {
    return route.bounds();
  }

  public TabletPhase phase() {
    return phase;
  }

  public @Nullable GroupRoute destination() {
    return destination;
  }

  public long bytes() {
    return Math.max(0, bytes);
  }

  public long changes() {
    return changes;
  }

  public boolean isFloorLost() {
    return guards.isFloorLost();
  }

  /** Whether no guard was ever installed here, without which nothing can be written. */
  public boolean isUnused() {
    return !isFloorLost() && !highestToken().isAbove(Token.NONE);
  }

  /** Whether it will never take a loader's keys again. Its first guard settles whether it does. */
  public boolean isPastLoading() {
    return !isUnused() && !guards.admitsLoads();
  }

  public Token highestToken() {
    return guards.highest();
  }

  /** What a {@link dev.rangefence.store.Stamp} needs to know of the guard. */
  public Token guardOrFloor(long position) {
    return guards.atOrFloor(position);
  }

  /** G5: a tombstone is needed only as long as an older write under its token could be admitted. */
  public boolean mayForget(long position, Version tombstone) {
    return phase == TabletPhase.SERVING && guards.at(position).isAbove(tombstone.token());
  }

  public void watch(Consumer<Change> onChange) {
    watcher = onChange;
  }

  public TabletInfo info() {
    return new TabletInfo(route, phase, bytes(), guards.fragments());
  }

  public Holding holding() {
    return new Holding(route, phase, arrival);
  }

  /** The tablet that serves {@code bounds} of this one from the next generation on. */
  Tablet part(Interval bounds, long partBytes) {
    TabletRoute next = new TabletRoute(bounds, route.generation() + 1, route.group());
    Tablet part = new Tablet(new Image(next, TabletPhase.SERVING, guards.image(), null));
    part.bytes = partBytes;
    part.arrival = arrival;
    return part;
  }

  Image image() {
    return new Image(route, phase, guards.image(), destination);
  }

  boolean takesChanges() {
    return (phase == TabletPhase.SERVING || phase == TabletPhase.COPYING) && !guards.isFloorLost();
  }

  void noteChange(Change change) {
    changes++;
    watcher.accept(change);
  }

  /** The tablet's route at its next generation, in {@code group}. */
  TabletRoute nextRoute(int group) {
    return new TabletRoute(route.bounds(), route.generation() + 1, group);
  }
}
