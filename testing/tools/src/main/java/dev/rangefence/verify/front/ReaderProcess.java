package dev.rangefence.verify.front;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.verify.front.CheckedReaders.Tally;
import dev.rangefence.verify.scenario.ChildProcess;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** {@link CheckedReaders} in a process that can be paused and killed. */
final class ReaderProcess implements AutoCloseable {
  private final Supplier<ChildProcess> starter;
  private ChildProcess process;
  private Tally ofTheKilled = new Tally(0, 0, 0, List.of(), List.of(), List.of());

  ReaderProcess(LocalCluster cluster, String url, long seed, Path out) {
    this.starter = () -> new ChildProcess(cluster, out, CheckedReaders.class, url, "" + seed);
    this.process = starter.get();
  }

  ChildProcess process() {
    return process;
  }

  void restart() {
    ofTheKilled = tally();
    process.close();
    process = starter.get();
  }

  Tally tally() {
    process.say("tally");
    try {
      return ofTheKilled.plus(new ObjectMapper().readValue(process.hear(), Tally.class));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
