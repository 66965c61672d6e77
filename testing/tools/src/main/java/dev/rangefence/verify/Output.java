package dev.rangefence.verify;

import dev.rangefence.verify.report.Report;
import java.nio.file.Path;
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

  /** Returns the exit code. */
  int print(Report report, CommandSpec command) {
    command.commandLine().getOut().println(json ? report.toJson() : report);
    return report.ok() ? 0 : 1;
  }
}
