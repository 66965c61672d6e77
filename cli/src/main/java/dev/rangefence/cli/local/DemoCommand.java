package dev.rangefence.cli.local;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@link Tour} on a cluster that it starts and removes. */
@Command(name = "demo", description = "Start a real cluster, show what it does, and clean up.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--front",
      description = "Show it in front of a PostgreSQL table. Needs PostgreSQL installed.")
  private boolean front;

  @Override
  public Integer call() throws WriteException, IOException {
    if (front) {
      FrontTour.run();
      return Exit.DONE;
    }
    System.out.println("Starting 3 controllers, 3 storage nodes, 3 cache servers and a gateway...");
    try (LocalCluster cluster = LocalCluster.temporary(ClusterSpec.defaults().withFaults());
        RangefenceClient admin = cluster.newClient();
        RangefenceClient application = cluster.newClient()) {
      new Tour(cluster, admin, application).run();
    }
    System.out.println(
        "\nThe cluster and its data are gone. For one that stays: rangefence cluster up");
    return Exit.DONE;
  }
}
