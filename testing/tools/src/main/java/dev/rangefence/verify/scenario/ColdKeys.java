package dev.rangefence.verify.scenario;

import static dev.rangefence.verify.scenario.Crowd.OVERLOADED;
import static java.time.Duration.ZERO;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.verify.load.Traffic;
import dev.rangefence.verify.scenario.Crowd.Action;
import dev.rangefence.verify.scenario.Crowd.Outcomes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Readers turn to keys that are not cached, at five times the rate that storage can deliver. Its
 * time must go to fills that are kept, others must be served meanwhile, and the overload must end
 * with its cause. A throttle on storage's replies sets its capacity, so the machine's speed does
 * not.
 */
final class ColdKeys implements Scenario {
  private static final int TIMES_CAPACITY = 5;
  private static final int KEYS_PER_QUERY = 10;
  private static final Duration RECOVERY = Duration.ofSeconds(10);
  private static final Duration SAMPLE = Duration.ofSeconds(2);

  /** With {@code skewed}, the chance of a key falls with its rank, as by Zipf's law. */
  private record Keys(String name, int valueBytes, int readsPerSecond, boolean skewed) {
    Key drawFrom(List<Key> keys) {
      double draw = ThreadLocalRandom.current().nextDouble();
      return keys.get((int) (skewed ? Math.pow(keys.size(), draw) - 1 : keys.size() * draw));
    }
  }

  private static final List<Keys> KINDS =
      List.of(
          new Keys("even", 2000, 1000, false),
          new Keys("skewed", 2000, 1000, true),
          new Keys("large", 20_000, 250, false),
          new Keys("large-skewed", 20_000, 250, true));

  @Override
  public List<String> episodes() {
    return KINDS.stream().map(Keys::name).toList();
  }

  @Override
  public String name() {
    return "cold-keys";
  }

  /** What a server may have at storage must not grow with its loops. */
  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return usual.withSetting(Role.CACHE, "threads", 8);
  }

  /** Few enough keys to be cached again before the flood. */
  @Override
  public Traffic traffic(Settings settings) {
    return Traffic.USUAL.withRates(200, 20).withKeys(512);
  }

  @Override
  public boolean hasLinkedServer() {
    return false; // It would keep its part of the keys.
  }

  @Override
  public void play(Run run) {
    List<String> chosen = run.settings().episodes();
    if (chosen.isEmpty()) {
      play(run, KINDS.getFirst(), "");
    }
    for (Keys kind : KINDS) {
      if (chosen.contains(kind.name)) {
        run.episode(kind.name, () -> play(run, kind, kind.name.replace('-', '_') + "_"));
      }
    }
  }

  /** The names of its figures begin with {@code prefix}. */
  private static void play(Run run, Keys kind, String prefix) {
    Duration time = run.settings().duration(Duration.ofSeconds(40), Duration.ofSeconds(10));
    Bytes value = Crowd.noise(run, kind.valueBytes);
    List<Key> cold =
        run.newKeys("cold").limit(3L * kind.readsPerSecond * time.toSeconds()).toList();
    Crowd.store(run, cold, value);
    Episode.blackout(_ -> run.cluster().nodes(Role.CACHE)).play(run, () -> {});
    Episode.recover(run);
    List<Key> warm = run.newKeys("warm").limit(100).toList();
    Crowd.store(run, warm, value);
    Rule throttle =
        Rule.throttle(
            Role.STORAGE.label(), Role.CACHE.label(), (long) kind.readsPerSecond * kind.valueBytes);
    Episode.onLinks(_ -> List.of(throttle))
        .play(run, () -> flood(run, kind, prefix, time, cold, warm, value));
  }

  private static void flood(
      Run run,
      Keys kind,
      String prefix,
      Duration time,
      List<Key> cold,
      List<Key> warm,
      Bytes value) {
    Action query =
        Crowd.read(
            () -> Stream.generate(() -> kind.drawFrom(cold)).limit(KEYS_PER_QUERY).toList(), value);
    List<Key> own = run.newKeys("light").limit(1000).toList();
    double capacity = (double) kind.readsPerSecond / KEYS_PER_QUERY;
    try (Crowd crowd = new Crowd(run, "crowd", 16, 2);
        Crowd light = new Crowd(run, "light", 1, 1)) {
      long entries = -ClusterQueries.entries(run);
      long backupReads = -ClusterQueries.total(run, Count.BACKUP_READS);
      long startNanos = run.step("the readers turn to cold keys", () -> {});
      Outcomes queries = crowd.offer(TIMES_CAPACITY * capacity, ZERO, time, query);
      Outcomes hits =
          light.offer(200, ZERO, time, Crowd.read(() -> List.of(Crowd.anyOf(warm)), value));
      Outcomes puts = light.offer(10, ZERO, time, Crowd.put(() -> Crowd.anyOf(own), value));
      Waiting.sleep(time);
      entries += ClusterQueries.entries(run);
      double keptShare =
          entries * 1e9 / (run.recorder().nanos() - startNanos) / kind.readsPerSecond;
      backupReads += ClusterQueries.total(run, Count.BACKUP_READS);
      crowd.await(crowd.offer(capacity / 4, ZERO, RECOVERY.minus(SAMPLE), query));
      Outcomes afterwards = crowd.await(crowd.offer(capacity / 4, ZERO, SAMPLE, query));

      run.expect(
          "70% of storage's capacity goes to fills that are kept",
          keptShare >= 0.7, "%.0f%%".formatted(100 * keptShare));
      run.expect(
          "each query is answered or refused",
          crowd.await(queries).doneOr(OVERLOADED),
          queries.toString());
      run.expect("no hit fails", light.await(hits).doneOr(), hits.toString());
      run.expect("nor does a light client's write", light.await(puts).doneOr(), puts.toString());
      run.expect("afterwards, every query is answered", afterwards.doneOr(), afterwards.toString());
      run.figure(prefix + "capacity_kept_share", keptShare);
      run.figure(prefix + "reads_at_backups", backupReads);
      run.figure(prefix + "hits_p99_ms", hits.doneMillisAt(99));
      run.figure(prefix + "light_writes_p99_ms", puts.doneMillisAt(99));
      run.figure(prefix + "queries_afterwards_p99_ms", afterwards.doneMillisAt(99));
    }
  }
}
