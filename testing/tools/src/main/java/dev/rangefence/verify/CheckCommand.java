package dev.rangefence.verify;

import dev.rangefence.verify.check.AcrossMachines;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.HistoryFile;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Timeframes;
import dev.rangefence.verify.report.Finding;
import dev.rangefence.verify.report.Footprints;
import dev.rangefence.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rangefence verify check}. */
@Command(
    name = "check",
    description =
        "Checks the histories of one run against the promises, without assuming that the machines'"
            + " clocks agree. The timeline shows the first.",
    showDefaultValues = true)
final class CheckCommand implements Callable<Integer> {
  private static final long MAX_BLUR_NANOS = 1_000_000_000;

  @Spec private CommandSpec spec;
  @Mixin private Output output;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Every file that the run recorded.")
  private List<Path> files;

  @Option(
      names = "--drift",
      paramLabel = "SHARE",
      defaultValue = "0.01",
      description = "How far the rates of monotonic clocks may differ. 1 assumes nothing.")
  private double drift;

  @Override
  public Integer call() throws IOException {
    List<History> histories = new ArrayList<>();
    for (Path file : files) {
      histories.add(HistoryFile.read(file));
    }
    Timeframes frames = new Timeframes(histories, drift);
    List<Finding> checks = new ArrayList<>();
    long busy =
        histories.stream()
            .filter(history -> history.operations().stream().anyMatch(Operation::wasAnswered))
            .count();
    checks.add(
        Finding.of(
            "every machine got answers",
            busy == histories.size(),
            busy + " of " + histories.size()));
    if (histories.size() > 1) {
      long blurNanos = frames.medianBlurNanos();
      boolean tied = blurNanos <= MAX_BLUR_NANOS;
      checks.add(
          Finding.of(
              "the machines saw enough of each other's writes to order their histories",
              tied,
              tied
                  ? "to %.1f ms at the median".formatted(blurNanos / 1e6)
                  : "not even to a second"));
    }
    Map<String, Number> figures =
        Map.of(
            "operations_on_all_machines",
            histories.stream().mapToLong(history -> history.operations().size()).sum());
    Report report =
        new Report(
            "check",
            histories.getFirst(),
            AcrossMachines.check(histories, frames),
            checks,
            figures,
            Footprints.NONE,
            output.folder("check"));
    report.save();
    return output.print(report, spec);
  }
}
