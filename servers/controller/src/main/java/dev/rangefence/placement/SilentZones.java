package dev.rangefence.placement;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers which nodes were silent together with their whole zone. Such a zone has more likely
 * lost its network or its power than its disks.
 */
final class SilentZones {
  private final Map<String, Long> lastSilentNanos = new HashMap<>();

  void survey(NodeReports reports, long nowNanos) {
    Collection<String> nodes = reports.plan.nodes.keySet();
    lastSilentNanos.keySet().retainAll(nodes);
    Collection<List<String>> zones =
        nodes.stream()
            .filter(node -> !reports.zoneOf(node).isEmpty())
            .collect(groupingBy(reports::zoneOf))
            .values();
    for (List<String> zone : zones) {
      if (zone.stream().noneMatch(reports::isReporting)) {
        note(zone, nowNanos);
      }
    }
    // Only reports name zones, so a leader that took over from one in the lost zone has to guess.
    List<String> unheard = nodes.stream().filter(it -> reports.lastReport(it).isEmpty()).toList();
    if (zones.stream().anyMatch(zone -> zone.size() <= 2 * unheard.size())) {
      note(unheard, nowNanos);
    }
  }

  boolean wasSilentSince(String node, long nanos) {
    Long last = lastSilentNanos.get(node);
    return last != null && last - nanos >= 0;
  }

  /** The only node of a zone is as likely to be broken as any other. */
  private void note(List<String> zone, long nowNanos) {
    if (zone.size() > 1) {
      zone.forEach(node -> lastSilentNanos.put(node, nowNanos));
    }
  }
}
