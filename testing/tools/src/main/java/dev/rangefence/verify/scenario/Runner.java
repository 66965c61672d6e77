package dev.rangefence.verify.scenario;

import dev.rangefence.client.ClientStats;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.verify.check.Checker;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.HistoryFile;
import dev.rangefence.verify.load.Audit;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.report.Footprints;
import dev.rangefence.verify.report.Report;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plays a scenario on a cluster of its own, and judges the record. */
public final class Runner {
  private static final Logger LOG = System.getLogger(Runner.class.getName());
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  private interface Part {
    void run() throws Exception;
  }

  private Runner() {}

  /** Also saves the timeline and the nodes' logs, and after a failure the history. */
  public static Report run(Scenario scenario, Settings settings, Consumer<String> progress)
      throws IOException {
    if (!scenario.hasOwnDatabase()) {
      return run(scenario, settings, null, progress);
    } else if (settings.storeUrl() != null) {
      throw new IllegalArgumentException(
          scenario.name() + " starts its own PostgreSQL: leave out --store");
    }
    try (OwnDatabase database = new OwnDatabase()) {
      return run(scenario, settings.withStore(database.url()), database, progress);
    }
  }

  private static Report run(
      Scenario scenario,
      Settings settings,
      @Nullable OwnDatabase database,
      Consumer<String> progress)
      throws IOException {
    Files.createDirectories(settings.folder());
    ClusterSpec usual = ClusterSpec.defaults().withFaults().withCount(Role.GATEWAY, 0);
    if (settings.storeUrl() != null) {
      usual = usual.withStore(settings.storeUrl());
    }
    progress.accept("starting a cluster for " + scenario.name() + ", " + settings);
    try (LocalCluster cluster =
            LocalCluster.temporary(scenario.cluster(usual, settings), settings.oldRelease());
        Run run = new Run(cluster, database, settings, scenario.traffic(settings), progress);
        FootprintWatch watch = new FootprintWatch(cluster, run.recorder())) {
      attempt(run, "the scenario is played to its end", () -> play(scenario, run));
      attempt(run, "the cluster recovers, and storage is read back", () -> finish(run));
      Footprints footprints = watch.footprints();
      cluster.saveLogs(settings.folder().resolve("logs"));

      History history = run.recorder().history();
      run.figure("seed", settings.seed());
      Report report =
          new Report(
              scenario.name(),
              history,
              Checker.checkAll(history),
              run.checks(),
              run.figures(),
              footprints,
              settings.folder());
      report.save();
      if (!report.ok()) {
        HistoryFile.write(history, settings.folder().resolve("history.gz"));
      }
      return report;
    }
  }

  private static void play(Scenario scenario, Run run) throws Exception {
    if (scenario.hasLinkedServer()) {
      LinkedServer.join(run);
    }
    run.load().start();
    Waiting.sleep(WARM_UP);
    scenario.play(run);
    List<LocalNode> down =
        run.cluster().nodes().stream().filter(node -> !node.isRunning()).toList();
    run.expect(
        "no node stops by itself",
        down.isEmpty(),
        down.isEmpty() ? "all are running" : "down: " + down);
    if (scenario.hasLinkedServer()) {
      // One that stops leaves its application running as a mere client.
      ClusterQueries.awaitServer(run, LinkedServer.NAME);
    }
  }

  private static void finish(Run run) {
    Load load = run.load();
    run.step(
        "end of the faults",
        () -> {
          if (run.cluster().spec().faults()) {
            run.faults().heal();
          }
          run.cluster().nodes().stream().filter(LocalNode::isRunning).forEach(LocalNode::resume);
          run.cluster().up();
        });
    load.stop();
    run.figure(
        "longest_read_ms",
        RecentOperations.since(run.recorder(), 0).reads().longestNanos() / 1_000_000);
    Audit.by(load.clients().getFirst());
    run.figure("reads_from_leased_copies", load.total(ClientStats::local));
    run.figure("reads_revalidated", load.total(ClientStats::revalidated));
    run.figure("reads_through_backups", load.total(ClientStats::throughBackup));
    run.figure("leases_recalled", load.total(ClientStats::recalls));
  }

  /** Whatever goes wrong, the record so far is still worth checking. */
  private static void attempt(Run run, String claim, Part part) {
    try {
      part.run();
    } catch (Exception e) {
      LOG.log(Level.WARNING, "not true that " + claim, e);
      run.expect(claim, false, ClusterAccess.messageOf(e));
    }
  }
}
