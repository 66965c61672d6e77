package dev.rangefence.bench.groups;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One user, who is in four groups, each of which is in four more, until there are enough. */
record Nesting(int groups) {
  private static final int FAN_OUT = 4;

  String user() {
    return "user-" + groups;
  }

  /** A group that the user is not in. */
  String stranger() {
    return group(groups);
  }

  String farthest() {
    return group(groups - 1);
  }

  /** The groups that the user, and each group that is in any, is directly in. */
  Map<String, List<String>> memberships() {
    Map<String, List<String>> all = new LinkedHashMap<>();
    for (int number = 0; number < groups; number++) {
      String member = number < FAN_OUT ? user() : group(number / FAN_OUT - 1);
      all.computeIfAbsent(member, _ -> new ArrayList<>()).add(group(number));
    }
    return all;
  }

  int levels() {
    int levels = 0;
    for (int number = groups - 1; number >= 0; number = number / FAN_OUT - 1) {
      levels++;
    }
    return levels;
  }

  private String group(int number) {
    return "group-" + groups + "-" + number;
  }
}
