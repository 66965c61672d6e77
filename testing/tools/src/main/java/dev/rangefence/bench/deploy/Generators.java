package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;

/** The processes that play one system's clients. They begin each step together. */
public final class Generators implements AutoCloseable {
  private final List<GeneratorProcess> processes = new ArrayList<>();

  public Generators(List<Setup> setups, Cores cores, List<String> jvmOptions) throws IOException {
    for (Setup setup : setups) {
      processes.add(new GeneratorProcess(setup, cores, jvmOptions));
    }
  }

  public Measurement run(Step step) throws IOException {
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
    return parts.stream().reduce(Measurement::plus).orElseThrow();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(processes.toArray(GeneratorProcess[]::new));
  }
}
