package dev.rangefence.verify.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.apache.commons.io.IOUtils;

/** Fills the timeline's page with a report's data. The page needs no network and no other file. */
final class Timeline {
  private static final int SLICES = 300;
  private static final int PEAK_PERIODS = 120;
  private static final int MAX_MARKS = 200;

  /** The operations that began in one slice of time. Latencies are of those that were answered. */
  record Slice(long answered, long failed, double p50Millis, double p99Millis, double maxMillis) {}

  record Mark(long atNanos, String text) {}

  private Timeline() {}

  static String of(Report report) throws IOException {
    List<Operation> all = report.history().operations();
    long spanNanos =
        1
            + Math.max(
                all.stream().mapToLong(Operation::endNanos).max().orElse(0),
                report.history().events().isEmpty()
                    ? 0
                    : report.history().events().getLast().atNanos());
    List<Mark> violations =
        report.verdicts().stream()
            .flatMap(verdict -> verdict.violations().stream().limit(MAX_MARKS))
            .map(violation -> new Mark(violation.atNanos(), violation.toString()))
            .toList();
    Map<String, Object> data =
        Map.of(
            "scenario", report.scenario(),
            "ok", report.ok(),
            "findings",
                Stream.concat(report.promises().stream(), report.checks().stream()).toList(),
            "figures", report.figures(),
            "peaks", report.footprints().peaks(Footprints.Sample::node, PEAK_PERIODS),
            "spanNanos", spanNanos,
            "events", report.history().events(),
            "violations", violations,
            "reads", slices(all, operation -> operation.kind() == Kind.READ, spanNanos),
            "writes", slices(all, Operation::isWrite, spanNanos));
    // Keys are users' text. With no "<" in it, the data cannot end its script element.
    String json = new ObjectMapper().writeValueAsString(data).replace("<", "\\u003c");
    return IOUtils.resourceToString("/dev/rangefence/verify/timeline.html", UTF_8)
        .replace("{{data}}", json);
  }

  private static List<Slice> slices(
      List<Operation> all, Predicate<Operation> which, long spanNanos) {
    List<Histogram> micros = Stream.generate(() -> new Histogram(2)).limit(SLICES).toList();
    long[] failed = new long[SLICES];
    all.stream()
        .filter(which)
        .forEach(operation -> {
          int slice = Math.clamp(operation.startNanos() * SLICES / spanNanos, 0, SLICES - 1);
          if (operation.wasAnswered()) {
            micros.get(slice).recordValue(operation.latencyNanos() / 1000);
          } else {
            failed[slice]++;
          }
        });
    return IntStream.range(0, SLICES)
        .mapToObj(i ->
            new Slice(
                micros.get(i).getTotalCount(),
                failed[i],
                micros.get(i).getValueAtPercentile(50) / 1e3,
                micros.get(i).getValueAtPercentile(99) / 1e3,
                micros.get(i).getMaxValue() / 1e3))
        .toList();
  }
}
