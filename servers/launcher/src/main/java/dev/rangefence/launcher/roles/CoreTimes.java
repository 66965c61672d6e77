package dev.rangefence.launcher.roles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How each core has spent its time since the machine started. */
record CoreTimes(Map<Integer, Ticks> byCore) {
  private static final double NANOS_PER_TICK = 10_000_000;

  /** Threads with a nice value, idleness, and idleness during I/O. */
  private static final List<Integer> SPARE_COLUMNS = List.of(2, 4, 5);

  /** Two kinds of interrupts, and a virtual machine's host. */
  private static final List<Integer> LOST_COLUMNS = List.of(6, 7, 8);

  record Ticks(long spare, long lost) {}

  /**
   * Shares of a period.
   *
   * @param busy what threads of ordinary rank had
   * @param spare what was left for threads of a lower rank
   */
  record Use(double busy, double spare) {}

  static CoreTimes read() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return parse(lines.takeWhile(line -> line.startsWith("cpu")).toList());
    }
  }

  static CoreTimes parse(List<String> lines) {
    Map<Integer, Ticks> byCore = new HashMap<>();
    for (String line : lines) {
      if (!line.startsWith("cpu ")) {
        String[] columns = line.split(" ", -1);
        byCore.put(
            Integer.valueOf(columns[0].substring("cpu".length())),
            new Ticks(sum(columns, SPARE_COLUMNS), sum(columns, LOST_COLUMNS)));
      }
    }
    return new CoreTimes(byCore);
  }

  /** For the {@code nanos} since then. A core that is not listed counts as full. */
  Use useSince(CoreTimes earlier, int core, long nanos) {
    Ticks before = earlier.byCore.get(core);
    Ticks after = byCore.get(core);
    if (before == null || after == null) {
      return new Use(1, 0);
    }
    double spare = (after.spare() - before.spare()) * NANOS_PER_TICK / nanos;
    double lost = (after.lost() - before.lost()) * NANOS_PER_TICK / nanos;
    return new Use(1 - spare - lost, spare);
  }

  private static long sum(String[] columns, List<Integer> places) {
    return places.stream().mapToLong(at -> Long.parseLong(columns[at])).sum();
  }
}
