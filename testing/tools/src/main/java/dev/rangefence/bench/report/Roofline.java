package dev.rangefence.bench.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Tally;
import dev.rangefence.client.Delay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Each system's costs, and their ratios to the floor's. */
public final class Roofline {
  /** One system's turns at the full load, and nearly idle. */
  public record Turns(Measurement busy, Measurement idle) {}

  private record Row(
      String name, String label, boolean hasRatio, ToDoubleFunction<Turns> formula) {}

  private static final List<Row> ROWS =
      List.of(
          busy("query_p50_ms", "query p50, ms", true, tally -> tally.queries.millisAt(50)),
          busy("query_p99_ms", "query p99, ms", true, tally -> tally.queries.millisAt(99)),
          busy("query_p999_ms", "query p99.9, ms", true, tally -> tally.queries.millisAt(99.9)),
          slowBy("slow_in_client_percent", "slow queries' time, %: in the client", Delay.CLIENT),
          slowBy("slow_at_server_percent", "  on the way to a server, or at it", Delay.SERVER),
          slowBy("slow_in_reply_percent", "  on the way back", Delay.REPLY),
          busy(
              "client_micros_per_key",
              "client CPU for a key that travels, us",
              true,
              tally -> tally.get(Count.CLIENT_CPU_NANOS) / 1e3 / travelled(tally)),
          busy(
              "server_micros_per_key",
              "server CPU for a key that travels, us",
              true,
              tally -> tally.get(Count.CACHE_CPU_NANOS) / 1e3 / travelled(tally)),
          busy(
              "travelling_keys_per_query",
              "for each query: keys that travel",
              false,
              tally -> travelled(tally) / tally.queries.answered()),
          perQuery("messages_per_query", "  messages sent", Count.CLIENT_PACKETS_SENT),
          perQuery("wake_ups_per_query", "  wake-ups in the client", Count.CLIENT_WAKE_UPS),
          perQuery("wire_bytes_per_query", "  bytes, both ways", Count.CLIENT_WIRE_BYTES),
          new Row(
              "idle_client_millis_per_second",
              "nearly idle: client CPU, ms a second",
              true,
              turns -> idle(turns, Count.CLIENT_CPU_NANOS) / 1e6),
          new Row(
              "idle_messages_per_second",
              "  messages a second",
              false,
              turns -> idle(turns, Count.CLIENT_PACKETS_SENT)),
          new Row(
              "idle_wake_ups_per_second",
              "  wake-ups a second",
              false,
              turns -> idle(turns, Count.CLIENT_WAKE_UPS)),
          new Row(
              "idle_server_millis_per_second",
              "  server CPU, ms a second",
              false,
              turns -> idle(turns, Count.CACHE_CPU_NANOS) / 1e6),
          busy("stale_reads", "stale reads", false, tally -> tally.get(Count.STALE_READS)),
          busy("errors", "errors", false, Tally::errors));

  private final Turns floor;
  private final Map<String, Turns> systems = new LinkedHashMap<>();

  public Roofline(Turns floor, Map<String, Turns> others) {
    this.floor = floor;
    systems.put("floor", floor);
    systems.putAll(others);
  }

  private static Row busy(
      String name, String label, boolean ratio, ToDoubleFunction<Tally> formula) {
    return new Row(name, label, ratio, turns -> formula.applyAsDouble(turns.busy().tally()));
  }

  private static Row perQuery(String name, String label, Count count) {
    return busy(name, label, false, tally -> (double) tally.get(count) / tally.queries.answered());
  }

  /** As a percentage of the time of all slow queries. Only Rangefence's client keeps count. */
  private static Row slowBy(String name, String label, Delay delay) {
    return busy(
        name,
        label,
        false,
        tally -> {
          long all =
              Arrays.stream(Delay.values())
                  .mapToLong(each -> tally.get(Count.slowNanos(each)))
                  .sum();
          return 100.0 * tally.get(Count.slowNanos(delay)) / Math.max(1, all);
        });
  }

  private static double travelled(Tally tally) {
    return (double) tally.get(Count.READS) - tally.get(Count.READS_LOCAL);
  }

  private static double idle(Turns turns, Count count) {
    return turns.idle().tally().get(count) / turns.idle().seconds();
  }

  private double ratio(Row row, Turns turns) {
    return row.formula().applyAsDouble(turns) / row.formula().applyAsDouble(floor);
  }

  public String text(String title) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(TextReport.row("", List.copyOf(systems.keySet())));
    for (Row row : ROWS) {
      lines.add(line(row.label(), row.formula()));
      if (row.hasRatio()) {
        lines.add(line("  times the floor", turns -> ratio(row, turns)));
      }
    }
    return title + "\n" + TextReport.align(lines, systems.size() + 1);
  }

  private List<String> line(String label, ToDoubleFunction<Turns> formula) {
    return TextReport.row(
        label,
        systems.values().stream().mapToDouble(formula).mapToObj(TextReport::number).toList());
  }

  public String json(String title) {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("setup", title);
    ObjectNode all = report.putObject("systems");
    systems.forEach((name, turns) -> {
      ObjectNode system = all.putObject(name);
      for (Row row : ROWS) {
        JsonReport.put(system, row.name(), row.formula().applyAsDouble(turns));
        if (row.hasRatio()) {
          JsonReport.put(system, row.name() + "_to_floor", ratio(row, turns));
        }
      }
    });
    return report.toPrettyString();
  }
}
