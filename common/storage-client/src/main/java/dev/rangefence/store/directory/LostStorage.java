package dev.rangefence.store.directory;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import java.util.List;
import java.util.Locale;

/**
 * What of storage is lost (G15).
 *
 * @param groups those that have yet to be written off
 * @param tablets theirs, and those that were founded anew and still await their restore
 */
public record LostStorage(List<GroupName> groups, List<TabletRoute> tablets) {
  /** A lost group, and the nodes that held it. */
  public record GroupName(int id, List<String> members) {}

  /** The lost positions, in order, with neighbours joined. */
  public List<Interval> positions() {
    IntervalMap<Boolean> lost = new IntervalMap<>();
    tablets.forEach(tablet -> lost.put(tablet.bounds(), true));
    return lost.spans().stream().map(IntervalMap.Span::interval).toList();
  }

  /** For an operator. */
  public String describe() {
    double share = tablets.stream().mapToDouble(tablet -> tablet.bounds().share()).sum();
    return String.format(
        Locale.ROOT, "%d tablets, with about %.1f%% of all keys", tablets.size(), 100 * share);
  }
}
