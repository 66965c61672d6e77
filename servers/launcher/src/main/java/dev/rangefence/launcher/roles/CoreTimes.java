package dev.rangefence.launcher.roles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** For each core, the time since the machine started that no thread of ordinary rank has had. */
record CoreTimes(Map<Integer, Long> spareNanos) {
  private static final long NANOS_PER_TICK = 10_000_000;

  /**
   * Threads with a nice value, idleness, idleness during I/O, two kinds of interrupts, the host.
   */
  private static final List<Integer> SPARE_COLUMNS = List.of(2, 4, 5, 6, 7, 8);

  static CoreTimes read() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return parse(lines.takeWhile(line -> line.startsWith("cpu")).toList());
    }
  }

  static CoreTimes parse(List<String> lines) {
    Map<Integer, Long> spare = new HashMap<>();
    for (String line : lines) {
      if (!line.startsWith("cpu ")) {
        String[] columns = line.split(" ", -1);
        long ticks = SPARE_COLUMNS.stream().mapToLong(at -> Long.parseLong(columns[at])).sum();
        spare.put(Integer.valueOf(columns[0].substring("cpu".length())), ticks * NANOS_PER_TICK);
      }
    }
    return new CoreTimes(spare);
  }

  /** How busy {@code core} was in the {@code nanos} since then. One that is not listed was full. */
  double busyShareSince(CoreTimes earlier, int core, long nanos) {
    Long before = earlier.spareNanos.get(core);
    Long after = spareNanos.get(core);
    return before == null || after == null ? 1 : 1 - (double) (after - before) / nanos;
  }
}
