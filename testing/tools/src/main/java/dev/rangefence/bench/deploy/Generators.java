package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** The processes that play one system's clients. They begin each step together. */
public final class Generators implements AutoCloseable {
  private final List<GeneratorProcess> processes = new ArrayList<>();

  public Generators(List<Setup> setups, Cores cores, List<String> jvmOptions) throws IOException {
    for (Setup setup : setups) {
      processes.add(new GeneratorProcess(setup, cores, jvmOptions));
    }
  }

  /** Gives the same processes other clients. */
  public void replace(List<Setup> setups) throws IOException {
    for (int i = 0; i < processes.size(); i++) {
      processes.get(i).replace(setups.get(i));
    }
  }

  public Measurement run(Step step) throws IOException {
    return runAll(step, processes).stream().reduce(Measurement::plus).orElseThrow();
  }

  /** Runs a step together with {@code others}, of whose part only the writes are counted. */
  public Measurement runBeside(Generators others, Step step) throws IOException {
    List<Measurement> parts =
        runAll(step, Stream.concat(processes.stream(), others.processes.stream()).toList());
    Measurement own =
        parts.stream().limit(processes.size()).reduce(Measurement::plus).orElseThrow();
    parts.stream()
        .skip(processes.size())
        .forEach(part -> own.tally().writes.add(part.tally().writes));
    return own;
  }

  private static List<Measurement> runAll(Step step, List<GeneratorProcess> processes)
      throws IOException {
    for (GeneratorProcess process : processes) {
      process.prepare(step);
    }
    for (GeneratorProcess process : processes) {
      process.awaitReady();
    }
    for (GeneratorProcess process : processes) {
      process.begin();
    }
    List<Measurement> parts = new ArrayList<>();
    for (GeneratorProcess process : processes) {
      parts.add(process.result());
    }
    return parts;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(processes.toArray(GeneratorProcess[]::new));
  }
}
