package dev.rangefence.bench.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.rangefence.bench.load.Measurement;
import java.util.List;
import java.util.Map;

/** The figures as one JSON object: each system's medians, and under "runs" each run's own. */
public final class JsonReport {
  private JsonReport() {}

  public static String of(String title, Map<String, List<RunResult>> systems) {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("setup", title);
    ObjectNode all = report.putObject("systems");
    systems.forEach((name, runs) -> {
      ObjectNode system = putMedians(all.putObject(name), runs);
      var eachRun = system.putArray("runs");
      for (RunResult run : runs) {
        var curve = putMedians(eachRun.addObject(), List.of(run)).putArray("curve");
        for (Measurement step : run.curve()) {
          ObjectNode point = curve.addObject();
          put(point, "offered_per_second", step.offeredPerSecond());
          put(point, "query_p99_ms", step.tally().queries.millisAt(99));
          put(point, "seconds", step.seconds());
          point.put("errors", step.tally().errors()).put("sustained", step.sustained());
        }
      }
    });
    return report.toPrettyString();
  }

  private static ObjectNode putMedians(ObjectNode node, List<RunResult> runs) {
    for (Figure.Group group : Figure.GROUPS) {
      for (Figure figure : group.figures()) {
        double[] values = figure.sorted(runs);
        if (values.length > 0) {
          put(node, figure.name(), Figure.median(values));
        }
      }
    }
    return node;
  }

  /** JSON has no infinity, so the largest double stands for it, and still compares as slowest. */
  static void put(ObjectNode node, String name, double value) {
    if (Double.isInfinite(value)) {
      node.put(name, Double.MAX_VALUE);
    } else if (value == Math.rint(value)) {
      node.put(name, (long) value);
    } else if (!Double.isNaN(value)) {
      node.put(name, Math.rint(value * 1e6) / 1e6);
    }
  }
}
