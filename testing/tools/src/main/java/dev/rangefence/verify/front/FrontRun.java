package dev.rangefence.verify.front;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.verify.front.CheckedReaders.Tally;
import dev.rangefence.verify.report.Finding;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Plays episodes on a database and a cluster of its own, while ranges move 500 times a minute.
 *
 * @param duration the episodes are played at least once, and again in a random order for this long
 */
public record FrontRun(
    List<String> episodes,
    Duration duration,
    int stallSeconds,
    @Nullable Sabotage sabotage,
    long seed,
    Path out) {
  public static final List<String> EPISODES = List.copyOf(Episodes.ALL.keySet());

  private static final int MOVES_PER_MINUTE = 500;
  private static final Duration LONGEST_COMMIT = Duration.ofSeconds(13);
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final int LOCAL_HITS_BETWEEN_EPISODES = 100;
  private static final int EXAMPLES = 5;

  public List<Finding> play(Consumer<String> progress) throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withSetting(Role.CACHE, "memory", 64 << 20);
    try (ApplicationDatabase database =
            new ApplicationDatabase("synchronous_commit=off", "max_prepared_transactions=8");
        LocalCluster cluster = LocalCluster.temporary(database.frontedBy(spec));
        FrontAdmin admin = new FrontAdmin(database.url())) {
      progress.accept("PostgreSQL " + database.version() + ", seed " + seed);
      database.psql(Pairs.SCHEMA);
      Pairs.front(admin);
      cluster.admin().reserveFronted().join();
      if (sabotage != null) {
        sabotage.apply(database);
      }
      try {
        return play(cluster, database, admin, progress);
      } finally {
        cluster.saveLogs(out.resolve("logs"));
        database.saveLog(out.resolve("logs/postgres.log"));
      }
    }
  }

  private List<Finding> play(
      LocalCluster cluster,
      ApplicationDatabase database,
      FrontAdmin admin,
      Consumer<String> progress)
      throws IOException {
    try (CheckedReaders readers = new CheckedReaders(cluster, database.url(), seed);
        ReaderProcess other = new ReaderProcess(cluster, database.url(), seed + 1, out)) {
      List<String> mishaps = new ArrayList<>();
      List<String> failedReads = new ArrayList<>();
      long moves = 0;
      int played = 0;
      Writers writers = new Writers(database);
      try (writers) {
        Episodes stage =
            new Episodes(cluster, database, admin, writers, readers, other, stallSeconds);
        RandomGenerator random = new SplittableRandom(seed);
        long endNanos = System.nanoTime() + duration.toNanos();
        awaitLeases(cluster, database, readers);
        for (; played < episodes.size() || System.nanoTime() - endNanos < 0; played++) {
          String name =
              episodes.get(played < episodes.size() ? played : random.nextInt(episodes.size()));
          progress.accept("%tT %s".formatted(System.currentTimeMillis(), name));
          long failedBefore = readers.tally().failed();
          try (Churner churner =
              Churner.start(cluster.access(), MOVES_PER_MINUTE, random.nextLong(), _ -> {})) {
            requireNonNull(Episodes.ALL.get(name)).play(stage);
            awaitLeases(cluster, database, readers);
            moves += churner.completed();
          }
          long failed = readers.tally().failed() - failedBefore;
          if (failed > 0) {
            String line =
                "%,d reads failed in %s, the last with %s"
                    .formatted(failed, name, readers.lastFailure());
            progress.accept(line);
            if (!Episodes.READS_MAY_FAIL.contains(name)) {
              failedReads.add(line);
            }
          }
        }
      } catch (RuntimeException | SQLException e) {
        mishaps.add(e.toString()); // What was read until then is still worth judging.
      }
      Tally tally = readers.tally().plus(other.tally());
      String reads =
          "%,d checked, %,d keys from leased copies, %,d failed"
              .formatted(tally.checked(), tally.local(), tally.failed());
      return List.of(
          finding("no read is stale", reads, tally.stale()),
          finding("no read is torn", "the same reads", tally.torn()),
          finding("no read shows what SQL does not", "the same reads", tally.unreal()),
          finding(
              "no read fails while SQL and most servers answer", "in this process", failedReads),
          finding(
              "no commit fails", "%,d by pgbench".formatted(writers.commits()), writers.failures()),
          Finding.of(
              "no commit waits 13 s",
              writers.commits() > 0 && writers.longestCommit().compareTo(LONGEST_COMMIT) < 0,
              "at most %,d ms".formatted(writers.longestCommit().toMillis())),
          finding(
              "after each episode, clients get leases again",
              "%d episodes, %,d moves".formatted(played, moves),
              mishaps));
    }
  }

  private static void awaitLeases(
      LocalCluster cluster, ApplicationDatabase database, CheckedReaders readers) {
    database.awaitMemoryOf(cluster);
    long wanted = readers.tally().local() + LOCAL_HITS_BETWEEN_EPISODES;
    if (!Waiting.until(PATIENCE, () -> readers.tally().local() >= wanted)) {
      throw new ClusterException("the client reads no leased copies");
    }
  }

  private static Finding finding(String claim, String evidence, List<String> violations) {
    List<String> examples = violations.stream().limit(EXAMPLES).toList();
    return new Finding(claim, violations.isEmpty(), evidence, violations.size(), examples);
  }
}
