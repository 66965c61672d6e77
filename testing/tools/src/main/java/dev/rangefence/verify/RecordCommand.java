package dev.rangefence.verify;

import dev.rangefence.cluster.ConnectOptions;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.load.Recording;
import dev.rangefence.verify.load.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rangefence verify record}. */
@Command(
    name = "record",
    description =
        "Puts load on a running cluster and saves the history, while you cause the faults. Run it"
            + " on any number of machines, then 'verify check' all their files.",
    showDefaultValues = true)
final class RecordCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectOptions connect;

  @Parameters(paramLabel = "FILE", description = "Where the history goes.")
  private Path file;

  @Option(
      names = "--run",
      required = true,
      paramLabel = "NAME",
      description = "What the keys start with: the same on every machine, and never used before.")
  private String run;

  @Option(names = "--for", paramLabel = "TIME", defaultValue = "60s", description = "How long.")
  private Duration duration;

  @Option(names = "--clients", paramLabel = "N", description = "Clients on this machine.")
  private int clients = Traffic.USUAL.clients();

  @Option(names = "--keys", paramLabel = "N", description = "Keys that the machines share.")
  private int keys = Traffic.USUAL.keys();

  @Option(
      names = "--queries",
      paramLabel = "N",
      description = "Queries a second from this machine.")
  private int queries = Traffic.USUAL.queriesPerSecond();

  @Option(names = "--writes", paramLabel = "N", description = "Writes a second from this machine.")
  private int writes = Traffic.USUAL.writesPerSecond();

  @Override
  public Integer call() throws IOException {
    if (!connect.isGiven()) {
      throw new ParameterException(spec.commandLine(), "name a node of the cluster with --connect");
    }
    Traffic traffic = new Traffic(clients, keys, queries, writes, Traffic.USUAL.valueBytes());
    Recording recording = new Recording(file);
    recording.play(connect, run + ":", traffic, duration);
    History history = recording.recorder().history();
    spec.commandLine()
        .getOut()
        .printf("recorded %,d operations in %s%n", history.operations().size(), file);
    return 0;
  }
}
