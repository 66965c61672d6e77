package dev.rangefence.bench.report;

import static dev.rangefence.bench.report.TextReport.number;
import static java.util.Comparator.comparingDouble;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Rangefence in many cases, worst ratio of p99s first. Each ratio is to the peer that is best at
 * it.
 */
public final class Scoreboard {
  private static final Figure P99 = Figure.named("query_p99_ms");
  private static final Figure WORST_SECOND = Figure.named("worst_second_query_p99_ms");
  private static final Figure PER_CORE = Figure.named("common_load_queries_per_core_second");

  private record Row(
      String workload,
      int valueBytes,
      String way,
      RunResult ours,
      RunResult rival,
      RunResult cheapest) {
    /** If both failed, that is no tie: it counts as the worst. */
    double ratio(Figure figure) {
      return Double.isInfinite(figure.of(ours))
          ? Double.POSITIVE_INFINITY
          : figure.of(ours) / figure.of(rival);
    }
  }

  private record Column(String name, String label, ToDoubleFunction<Row> formula) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("value_bytes", "values, B", Row::valueBytes),
          new Column("query_p99_ratio", "p99 ratio", row -> row.ratio(P99)),
          ours(P99.name(), "p99, ms"),
          new Column("rival_query_p99_ms", "rival's", row -> P99.of(row.rival())),
          ours(WORST_SECOND.name(), "worst second"),
          new Column("rival_worst_second_ms", "rival's", row -> WORST_SECOND.of(row.rival())),
          new Column(
              "cpu_ratio",
              "CPU ratio",
              row -> PER_CORE.of(row.cheapest()) / PER_CORE.of(row.ours())),
          ours("second_round_share", "second rounds"),
          ours("write_p99_ms", "write p99"),
          ours("stale_reads", "stale"),
          ours("torn_queries", "torn"),
          ours("errors", "errors"),
ours("set_up_errors", "of those, untimed"),
          ours("steal_percent", "steal, %"));

  private final List<Row> rows = new ArrayList<>();
  private boolean wrongAnswers;

  private static Column ours(String name, String label) {
    Figure figure = Figure.named(name);
    return new Column(name, label, row -> figure.of(row.ours()));
  }

  public void add(
      String workload, int valueBytes, String way, RunResult ours, List<RunResult> rivals) {
    rows.add(
        new Row(
            workload,
            valueBytes,
            way,
            ours,
            Collections.min(rivals, comparingDouble(P99::of)),
            Collections.max(rivals, comparingDouble(PER_CORE::of))));
    rows.sort(comparingDouble((Row row) -> row.ratio(P99)).reversed());
    wrongAnswers |= ours.breaksPromises();
  }

  public boolean hasWrongAnswers() {
    return wrongAnswers;
  }

  public String text(String title) {
    List<String> header = new ArrayList<>(List.of("workload", "interface", "rival"));
    COLUMNS.forEach(column -> header.add(column.label()));
    List<List<String>> lines = new ArrayList<>(List.of(header));
    for (Row row : rows) {
      List<String> cells =
          new ArrayList<>(List.of(row.workload(), row.way(), row.rival().contender().toString()));
      COLUMNS.forEach(column -> cells.add(number(column.formula().applyAsDouble(row))));
      lines.add(cells);
    }
    return title + "\n" + TextReport.align(lines, header.size());
  }

  public String json(String title) {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("setup", title);
    var all = report.putArray("rows");
    for (Row row : rows) {
      ObjectNode node = all.addObject().put("workload", row.workload()).put("interface", row.way());
      node.put("rival", row.rival().contender().toString());
      COLUMNS.forEach(
          column -> JsonReport.put(node, column.name(), column.formula().applyAsDouble(row)));
    }
    return report.toPrettyString();
  }
}
