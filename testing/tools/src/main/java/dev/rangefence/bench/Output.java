package dev.rangefence.bench;

import dev.rangefence.bench.report.JsonReport;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.report.TextReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** How the results leave the command. */
final class Output {
  @Option(
      names = "--json",
      description = "Print one JSON object instead of the table and the plot.")
  boolean json;

  /** Returns the exit code: 1 if Rangefence gave any stale, wrong or torn answer. */
  int print(CommandSpec command, String title, Map<String, List<RunResult>> results) {
    PrintWriter out = command.commandLine().getOut();
    out.println(json ? JsonReport.of(title, results) : TextReport.of(title, results));
    boolean wrong =
        results.values().stream().flatMap(List::stream).anyMatch(RunResult::breaksPromises);
    return wrong ? 1 : 0;
  }
}
