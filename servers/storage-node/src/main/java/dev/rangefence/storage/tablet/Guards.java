package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.IntervalMap.Span;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.load.LoadMessage;
import java.util.List;

/**
 * One tablet's guards: for each position, the only token that may write there.
 *
 * <p>A guard only ever rises (G2), so a write that is fenced once is fenced for ever. Losing the
 * guards keeps that true, by way of the floor (G6): no token up to the floor is installed again,
 * and the floor is at least every token that was ever installed here. While the floor is lost too,
 * nothing is installed at all.
 */
public final class Guards {
  /** The form in which guards are stored, and travel with their tablet. */
  public record Image(List<Run> runs, Token highest, Token floor, boolean floorLost) {
    static final Image NONE = new Image(List.of(), Token.NONE, Token.NONE, false);
  }

  /** One run of positions with one guard. */
  public record Run(Interval interval, Guard guard) {}

  private final Interval bounds;
  private final IntervalMap<Guard> guards = new IntervalMap<>();
  private Token highest;
  private Token floor;
  private boolean floorLost;

  /** Takes the part of {@code image} that lies inside {@code bounds}. */
  Guards(Interval bounds, Image image) {
    this.bounds = bounds;
    for (Run run : image.runs()) {
      Interval part = run.interval().intersection(bounds);
      if (part != null) {
        guards.put(part, run.guard());
      }
    }
    highest = image.highest();
    floor = image.floor();
    floorLost = image.floorLost();
  }

  /** G4: a write's token must equal the guard. */
  boolean admits(long position, Token token) {
    return token.isAbove(Token.NONE) && token.equals(at(position));
  }

  /** Says why a write with {@code token} was not admitted. */
  WriteResult refusal(long position, Token token) {
    Token guard = at(position);
    if (guard.isAbove(token)) {
      return new WriteResult.Fenced(guard);
    }
    return isUnderFloor(token)
        ? new WriteResult.GuardsLost(bounds, floor)
        : new WriteResult.Refused(WriteResult.Reason.NOT_INSTALLED);
  }

  Token at(long position) {
    Guard guard = guards.get(position);
    return guard == null ? Token.NONE : guard.token();
  }

  /** Whether this tablet's part of {@code interval} is guarded for {@code holder} throughout. */
  boolean areFor(HolderId holder, Interval interval) {
    Interval here = requireNonNull(interval.intersection(bounds));
    return guards.gaps(here).isEmpty()
        && guards.spans(here).stream().allMatch(span -> span.value().holder().equals(holder));
  }

  /** Never falls, unless the floor is lost, and no tombstone of this token has been dropped. */
  Token atOrFloor(long position) {
    return at(position).max(floor);
  }

  /** G2, G3, G10. {@code interval} must start inside the tablet, and may reach past its end. */
  InstallResult install(Interval interval, Guard guard) {
    Token token = guard.token();
    Invariant.check(!floorLost, "nothing is installed while the floor is lost");
    Interval here = requireNonNull(interval.intersection(bounds));
    if (isUnderFloor(token)) {
      return new InstallResult.GuardsLost(bounds, floor);
    }
    Token replaced = Guard.sameThroughout(guards, here);
    if (token.isAbove(Token.NONE)) {
      highest = highest.max(token);
      if (replaced.isAbove(Token.NONE) && token.isAbove(replaced)) {
        guards.put(here, guard); // The usual case, in a third of the lookups.
        return new InstallResult.Covered(here, replaced);
      }
      guards.gaps(here).forEach(gap -> guards.put(gap, guard));
      guards.update(here, old -> old.raisedTo(guard));
    }
    Span<Guard> first = guards.spanAt(here.first());
    if (first == null) {
      return new InstallResult.Covered(guards.gaps(here).getFirst(), Token.NONE);
    }
    Interval prefix = requireNonNull(first.interval().intersection(here));
    return isOwnGuard(first.value(), guard)
        ? new InstallResult.Covered(prefix, replaced)
        : new InstallResult.Outranked(prefix, first.value().token());
  }

  void lose(boolean floorToo) {
    guards.clear();
    highest = floorToo ? Token.NONE : highest;
    floor = highest;
    floorLost |= floorToo;
  }

  /** I11. Owners' tokens show that the cluster was founded closed. */
  boolean admitsLoads() {
    return floor.equals(Token.NONE) && highest.isAbove(LoadMessage.LAST_TOKEN);
  }

  void endLoads() {
    floor = LoadMessage.LAST_TOKEN;
  }

  boolean isFloorLost() {
    return floorLost;
  }

  /** {@code token} must have come from the controller after the floor was lost. */
  void setFloor(Token token) {
    floor = token;
    highest = token;
    floorLost = false;
  }

  /** At least every token that was ever installed here, unless the floor is lost. */
  Token highest() {
    return highest;
  }

  int fragments() {
    return guards.size();
  }

  Image image() {
    List<Run> runs = guards.spans().stream().map(s -> new Run(s.interval(), s.value())).toList();
    return new Image(runs, highest, floor, floorLost);
  }

  /** G10: an equal token is not enough, since restored controllers may have issued it twice. */
  private static boolean isOwnGuard(Guard standing, Guard offered) {
    return standing.equals(offered);
  }

  void checkInvariants() {
    Invariant.check(!floor.isAbove(highest), "the floor counts as a token that was seen");
    Invariant.check(!floorLost || guards.isEmpty(), "no guard stands without a floor");
    for (Span<Guard> span : guards.spans()) {
      Token token = span.value().token();
      Invariant.check(
          span.interval().equals(span.interval().intersection(bounds)),
          "guards are inside their tablet");
      Invariant.check(
          token.isAbove(floor) && !token.isAbove(highest),
          "a guard is above the floor, and was seen");
    }
  }

  private boolean isUnderFloor(Token token) {
    return floor.isAbove(Token.NONE) && !token.isAbove(floor);
  }
}
