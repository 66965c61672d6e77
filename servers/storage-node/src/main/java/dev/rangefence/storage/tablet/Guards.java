package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.IntervalMap.Span;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.WriteResult;
import java.util.List;
import java.util.Objects;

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
  public record Image(List<Guard> guards, Token highest, Token floor, boolean floorLost) {
    static final Image NONE = new Image(List.of(), Token.NONE, Token.NONE, false);
  }

  /** One run of positions with one token. */
  public record Guard(Interval interval, Token token) {}

  private final Interval bounds;
  private final IntervalMap<Token> tokens = new IntervalMap<>();
  private Token highest;
  private Token floor;
  private boolean floorLost;

  /** Takes the part of {@code image} that lies inside {@code bounds}. */
  Guards(Interval bounds, Image image) {
    this.bounds = bounds;
    for (Guard guard : image.guards()) {
      Interval part = guard.interval().intersection(bounds);
      if (part != null) {
        tokens.put(part, guard.token());
      }
    }
    highest = image.highest();
    floor = image.floor();
    floorLost = image.floorLost();
  }

  /** G4: a write's token must equal the guard. */
  boolean admits(long position, Token token) {
    return token.equals(tokens.get(position));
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
    return Objects.requireNonNullElse(tokens.get(position), Token.NONE);
  }

  /** G2, G3. {@code interval} must start inside the tablet, and may reach past its end. */
  InstallResult install(Interval interval, Token token) {
    Invariant.check(!floorLost, "nothing is installed while the floor is lost");
    Interval here = requireNonNull(interval.intersection(bounds));
    if (isUnderFloor(token)) {
      return new InstallResult.GuardsLost(bounds, floor);
    }
    if (token.isAbove(Token.NONE)) {
      highest = highest.max(token);
      tokens.gaps(here).forEach(gap -> tokens.put(gap, token));
      tokens.update(here, token::max);
    }
    Span<Token> first = tokens.spanAt(here.first());
    if (first == null) {
      return new InstallResult.Covered(tokens.gaps(here).getFirst());
    }
    Interval prefix = requireNonNull(first.interval().intersection(here));
    return first.value().equals(token)
        ? new InstallResult.Covered(prefix)
        : new InstallResult.Outranked(prefix, first.value());
  }

  void lose(boolean floorToo) {
    tokens.clear();
    highest = floorToo ? Token.NONE : highest;
    floor = highest;
    floorLost |= floorToo;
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

  int fragments() {
    return tokens.size();
  }

  Image image() {
    List<Guard> guards =
        tokens.spans().stream().map(s -> new Guard(s.interval(), s.value())).toList();
    return new Image(guards, highest, floor, floorLost);
  }

  private boolean isUnderFloor(Token token) {
    return floor.isAbove(Token.NONE) && !token.isAbove(floor);
  }
}
