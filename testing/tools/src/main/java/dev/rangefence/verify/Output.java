package dev.rangefence.verify;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.verify.report.Finding;
import dev.rangefence.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The flags that say where a report goes. */
final class Output {
  @Option(names = "--json", description = "Prints the verdict as JSON.")
  private boolean json;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the timeline and the logs go. Default: under .rangefence-verify.")
  private @Nullable Path folder;

  Path folder(String name) {
    return folder != null ? folder : Path.of(".rangefence-verify", name);
  }

  /** For a run that has no history. Returns the exit code. */
  int print(List<Finding> findings, CommandSpec command) throws IOException {
    boolean ok = findings.stream().allMatch(Finding::ok);
    StringBuilder text = new StringBuilder();
    findings.forEach(finding -> Report.append(text, "", finding));
    text.append(command.name()).append(ok ? " passed" : " FAILED");
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? new ObjectMapper().writeValueAsString(Map.of("ok", ok, "checks", findings))
                : text);
    return ok ? 0 : 1;
  }

  /** Returns the exit code. */
  int print(Report report, CommandSpec command) {
    command.commandLine().getOut().println(json ? report.toJson() : report);
    return report.ok() ? 0 : 1;
  }
}
