package dev.rangefence.verify.scenario;

import dev.rangefence.client.ClientStats;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.verify.history.HistoryFile;
import dev.rangefence.verify.history.Recorder;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.load.Traffic;
import java.io.IOException;
import java.nio.file.Path;

/** A client in a process of its own, which leases the load's popular keys and can be paused. */
final class LeasingClient implements AutoCloseable {
  private static final String HISTORY = "lease-holder.gz";
  private static final Traffic READS = new Traffic(1, Traffic.USUAL.keys(), 400, 0, 0);

  private final Run run;
  private final ChildProcess child;
  private final long originNanos;

  LeasingClient(Run run) {
    this.run = run;
    child = new ChildProcess(run, LeasingClient.class);
    originNanos = Long.parseLong(child.hear());
  }

  static void main(String[] arguments) throws IOException {
    Recorder recorder = new Recorder(SystemClock.INSTANCE, 1);
    try (LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
        Load load =
            new Load(
                "holder", Run.keyPrefix(cluster), READS, 1, cluster::clientBuilder, recorder)) {
      load.start();
      IO.println(recorder.originNanos());
      IO.readln();
      load.stop();
      recorder.save(cluster.folder().resolve(HISTORY));
      IO.println(load.total(ClientStats::local));
    }
  }

  ChildProcess process() {
    return child;
  }

  /** Ends it, and adds what it saw to the run's history. */
  @Override
  public void close() throws IOException {
    try (child) {
      child.resume();
      child.say("stop");
      long local = Long.parseLong(child.hear());
      run.recorder().adopt(HistoryFile.read(run.cluster().folder().resolve(HISTORY)), originNanos);
      run.expect("the client that was paused did use leases", local > 0, local + " local reads");
    }
  }
}
