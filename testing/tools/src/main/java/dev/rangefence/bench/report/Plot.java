package dev.rangefence.bench.report;

import dev.rangefence.bench.load.Measurement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Query p99 against offered load, in text, with a letter for each system. */
final class Plot {
  private static final int COLUMNS = 72;
  private static final int ROWS_PER_DECADE = 4;
  private static final int LOWEST_EXPONENT = -2;
  private static final int DECADES = 5;
  private static final int TOP_ROW = ROWS_PER_DECADE * DECADES;

  private Plot() {}

  /** Empty if there is only one load to show. */
  static String of(Map<String, List<RunResult>> systems) {
    List<Measurement> all = steps(systems.values().stream().flatMap(List::stream).toList());
    if (all.stream().mapToDouble(Measurement::offeredPerSecond).distinct().count() < 2) {
      return "";
    }
    double highestLoad =
        all.stream().mapToDouble(Measurement::offeredPerSecond).max().orElseThrow();
    char[][] grid = new char[TOP_ROW + 1][COLUMNS + 1];
    Arrays.stream(grid).forEach(row -> Arrays.fill(row, ' '));
    List<String> legend = new ArrayList<>();
    systems.forEach((name, runs) -> {
      char mark = name.charAt(name.lastIndexOf('-') + 1);
      legend.add(mark + " " + name);
      for (Measurement step : steps(runs)) {
        double decades = Math.log10(step.tally().queries.millisAt(99)) - LOWEST_EXPONENT;
        int row = Math.clamp(Math.round(decades * ROWS_PER_DECADE), 0, TOP_ROW);
        int column = (int) Math.round(step.offeredPerSecond() / highestLoad * COLUMNS);
        grid[row][column] = grid[row][column] == ' ' || grid[row][column] == mark ? mark : '*';
      }
    });

    var text = new StringBuilder("\nQuery p99 in ms against queries/s offered (");
    text.append(String.join(", ", legend)).append(", * several)\n");
    for (int row = TOP_ROW; row >= 0; row--) {
      String label =
          row % ROWS_PER_DECADE == 0
              ? TextReport.number(Math.pow(10, LOWEST_EXPONENT + (double) row / ROWS_PER_DECADE))
              : "";
      text.append("%6s |%s".formatted(label, new String(grid[row])).stripTrailing()).append('\n');
    }
    text.append("       +").repeat('-', COLUMNS + 1).append("\n        0");
    for (int quarter = 1; quarter <= 4; quarter++) {
      text.append("%18s".formatted(TextReport.number(highestLoad * quarter / 4)));
    }
    return text.append('\n').toString();
  }

  private static List<Measurement> steps(List<RunResult> runs) {
    return runs.stream().flatMap(run -> run.curve().stream()).toList();
  }
}
