package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.LoadReport;
import dev.rangefence.control.lease.LoadReport.RangeLoad;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import java.util.HashMap;
import java.util.Map;

/**
 * The load of each range, which stays with it through moves, splits and merges. It is smoothed over
 * a few seconds, and again over about twenty. One sample makes a quiet range look busy in the
 * first.
 */
final class Loads {
  // The weights of the latest report.
  private static final float SMOOTHING = 0.5f;
  private static final float STEADY_SMOOTHING = 0.1f;

  /** Below this many operations a second a range counts as idle, and is forgotten. */
  private static final float IDLE = 0.1f;

  private record Load(long median, float recent, float steady) {
    static final Load NONE = new Load(0, 0, 0);
  }

  private final ControllerState state;
  private final Map<Long, Load> byFirst = new HashMap<>();

  Loads(ControllerState state) {
    this.state = state;
  }

  float of(Range range) {
    return loadOf(range).recent();
  }

  float steadyOf(Range range) {
    return loadOf(range).steady();
  }

  private Load loadOf(Range range) {
    return byFirst.getOrDefault(range.first(), Load.NONE);
  }

  /** A position with about half of the range's load below it. */
  long medianOf(Range range) {
    Load load = byFirst.get(range.first());
    return load != null && range.interval().contains(load.median())
        ? load.median()
        : range.interval().middle();
  }

  void onReport(ServerRecord server, LoadReport report) {
    Map<Long, RangeLoad> latest = new HashMap<>();
    report.ranges().forEach(load -> latest.put(state.ranges().at(load.median()).first(), load));
    server.report = report;
    server.load = 0;
    server.steadyLoad = 0;
    for (Range range : state.ranges().ownedBy(server.id())) {
      Load old = loadOf(range);
      RangeLoad now = latest.get(range.first());
      float reported = now == null ? 0 : now.load();
      Load load =
          new Load(
              now == null ? old.median() : now.median(),
              old.recent() + SMOOTHING * (reported - old.recent()),
              old.steady() + STEADY_SMOOTHING * (reported - old.steady()));
      set(range, load);
      server.load += load.recent();
      server.steadyLoad += load.steady();
    }
  }

  void onApplied(Effects effects) {
    int parts = effects.added.size();
    if (effects.removed.isEmpty() || effects.removed.size() == parts) {
      return;
    }
    float recent = 0;
    float steady = 0;
    for (Range range : effects.removed) {
      recent += of(range);
      steady += steadyOf(range);
      byFirst.remove(range.first());
    }
    for (Range range : effects.added) {
      set(range, new Load(range.interval().middle(), recent / parts, steady / parts));
    }
  }

  private void set(Range range, Load load) {
    if (Math.max(load.recent(), load.steady()) < IDLE) {
      byFirst.remove(range.first());
    } else {
      byFirst.put(range.first(), load);
    }
  }
}
