package dev.rangefence.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "merge", description = "Adds up what several generators saved with --out.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE")
  List<Path> files;

  @Mixin Output output;
  @Spec CommandSpec command;

  @Override
  public Integer call() {
    SavedResults sum =
        files.stream().map(SavedResults::read).reduce(SavedResults::plus).orElseThrow();
    return output.print(command, files.size() + " generators of " + sum.title(), sum.systems());
  }
}
