package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.LoadReport;
import dev.rangefence.control.lease.LoadReport.RangeLoad;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The smoothed load of each range, which stays with it through moves, splits and merges. */
final class Loads {
  /** The weight of the latest report. */
  private static final float SMOOTHING = 0.5f;

  /** Below this many operations a second a range counts as idle, and is forgotten. */
  private static final float IDLE = 0.1f;

  private final ControllerState state;
  private final Map<Long, RangeLoad> byFirst = new HashMap<>();

  Loads(ControllerState state) {
    this.state = state;
  }

  float of(Range range) {
    return loadOf(byFirst.get(range.first()));
  }

  private static float loadOf(@Nullable RangeLoad load) {
    return load == null ? 0 : load.load();
  }

  /** A position with about half of the range's load below it. */
  long medianOf(Range range) {
    RangeLoad load = byFirst.get(range.first());
    return load != null && range.interval().contains(load.median())
        ? load.median()
        : range.interval().middle();
  }

  void onReport(ServerRecord server, LoadReport report) {
    Map<Long, RangeLoad> latest = new HashMap<>();
    report.ranges().forEach(load -> latest.put(state.ranges().at(load.median()).first(), load));
    server.report = report;
    server.load = 0;
    for (Range range : state.ranges().ownedBy(server.id())) {
      RangeLoad old = byFirst.get(range.first());
      RangeLoad now = latest.get(range.first());
      RangeLoad newest = now == null ? old : now;
      if (newest != null) {
        float smoothed = SMOOTHING * loadOf(now) + (1 - SMOOTHING) * loadOf(old);
        set(range, newest.median(), smoothed);
        server.load += smoothed;
      }
    }
  }

  void onApplied(Effects effects) {
    if (effects.removed.isEmpty() || effects.removed.size() == effects.added.size()) {
      return;
    }
    float total = 0;
    for (Range range : effects.removed) {
      total += of(range);
      byFirst.remove(range.first());
    }
    for (Range range : effects.added) {
      set(range, range.interval().middle(), total / effects.added.size());
    }
  }

  private void set(Range range, long median, float load) {
    if (load < IDLE) {
      byFirst.remove(range.first());
    } else {
      byFirst.put(range.first(), new RangeLoad(median, load));
    }
  }
}
