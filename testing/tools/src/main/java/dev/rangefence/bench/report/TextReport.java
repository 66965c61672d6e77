package dev.rangefence.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The figures as a table, a column for each system: the median, then the lowest and highest run.
 */
public final class TextReport {
  private static final MathContext THREE_DIGITS = new MathContext(3);
  private static final String NONE = "-";

  private TextReport() {}

  public static String of(String title, Map<String, List<RunResult>> systems) {
    List<List<String>> rows = new ArrayList<>();
    for (Figure.Group group : Figure.GROUPS) {
      List<List<String>> figures = new ArrayList<>();
      for (Figure figure : group.figures()) {
        List<String> cells =
            systems.values().stream().map(runs -> cell(figure.sorted(runs))).toList();
        if (!cells.stream().allMatch(NONE::equals)) {
          figures.add(row("  " + figure.label(), cells));
        }
      }
      if (!figures.isEmpty()) {
        rows.add(List.of());
        rows.add(row(group.title(), List.copyOf(systems.keySet())));
        rows.addAll(figures);
      }
    }
    return title + "\n" + align(rows, systems.size() + 1) + Plot.of(systems);
  }

  static List<String> row(String label, List<String> cells) {
    List<String> row = new ArrayList<>(List.of(label));
    row.addAll(cells);
    return row;
  }

  private static String cell(double[] sorted) {
    if (sorted.length == 0) {
      return NONE;
    }
    double lowest = sorted[0];
    double highest = sorted[sorted.length - 1];
    return number(Figure.median(sorted))
        + (lowest == highest ? "" : " (" + number(lowest) + " to " + number(highest) + ")");
  }

  /** Three digits, with k, M and G for thousands, millions and billions. */
  public static String number(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? NONE : "failed";
    }
    int thousands = value < 10_000 ? 0 : (int) Math.min(3, Math.log10(value) / 3);
    BigDecimal scaled = BigDecimal.valueOf(value).movePointLeft(3 * thousands);
    return scaled.round(THREE_DIGITS).stripTrailingZeros().toPlainString()
        + List.of("", "k", "M", "G").get(thousands);
  }

  static String align(List<List<String>> rows, int columns) {
    int[] widths = new int[columns];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    var text = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        line.append(row.get(column)).repeat(' ', widths[column] + 3 - row.get(column).length());
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
