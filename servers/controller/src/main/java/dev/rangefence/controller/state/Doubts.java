package dev.rangefence.controller.state;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The positions that storage has yet to vouch for, because their group was silent when a leader
 * took over (I7). Each has a <em>limit</em>: the last token that had been issued then.
 *
 * <p>If the controllers have forgotten an owner there, its guard is above the limit, and is the
 * only trace of it. The last token soon passes that guard, so the limit is replicated, and outlasts
 * its leader. No token above the limit is installed there meanwhile, so the trace stays as well.
 */
public final class Doubts {
  record Limit(Interval interval, Token token) {}

  /** As a snapshot holds them. */
  record Image(List<Limit> limits, List<Token> floors) {
    static final Image NONE = new Image(List.of(), List.of());
  }

  private final IntervalMap<Token> limits = new IntervalMap<>();

  /** Issued since the doubts began. Earlier releases let a tablet start from one (G6). */
  private final Set<Token> floors = new LinkedHashSet<>();

  Doubts(Image image) {
    image.limits().forEach(limit -> limits.put(limit.interval(), limit.token()));
    floors.addAll(image.floors());
  }

  Image image() {
    return new Image(
        limits.spans().stream().map(span -> new Limit(span.interval(), span.value())).toList(),
        List.copyOf(floors));
  }

  public boolean isEmpty() {
    return limits.isEmpty();
  }

  /** Whether any position of {@code interval} is in doubt. */
  public boolean touch(Interval interval) {
    return !limits.isEmpty() && !limits.spans(interval).isEmpty();
  }

  /** The parts of {@code interval} that are in doubt, in order. */
  public List<Interval> within(Interval interval) {
    return limits.spans(interval).stream().map(IntervalMap.Span::interval).toList();
  }

  /** The parts of {@code interval} that are not, in order. */
  public List<Interval> outside(Interval interval) {
    return limits.gaps(interval);
  }

  /** Whether {@code token} is above the limit anywhere in {@code interval}. */
  public boolean isAboveLimit(Interval interval, Token token) {
    return limits.spans(interval).stream().anyMatch(span -> token.isAbove(span.value()));
  }

  public boolean isFloor(Token token) {
    return floors.contains(token);
  }

  void noteFloor(Token floor) {
    if (!isEmpty()) {
      floors.add(floor);
    }
  }

  /** Leaves only {@code silent} in doubt, and returns what no longer is. No limit ever rises. */
  List<Interval> set(List<Interval> silent, Token lastToken) {
    IntervalMap<Boolean> asked = new IntervalMap<>();
    silent.forEach(interval -> asked.put(interval, true));
    List<Interval> cleared = new ArrayList<>();
    asked.gaps(Interval.ALL).forEach(answered -> cleared.addAll(within(answered)));
    cleared.forEach(limits::remove);
    silent.forEach(interval -> outside(interval).forEach(gap -> limits.put(gap, lastToken)));
    if (isEmpty()) {
      floors.clear();
    }
    return cleared;
  }
}
