package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.acceptance.Eventually;
import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.cli.data.Scan;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.verify.check.NothingStale;
import dev.rangefence.verify.check.NothingTorn;
import dev.rangefence.verify.history.RecordedRead;
import dev.rangefence.verify.history.Recorder;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.load.Traffic;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backups under load, moves and a crash. Each enters the history as one read of every key, so the
 * checkers of promises 2 and 5 judge it.
 */
@Timeout(300)
final class BackupIT {
  /** Written in turn, one after the other: the same trap as "revoke, then share". */
  private static final List<Key> RING =
      IntStream.range(0, 16).mapToObj(i -> Key.of("ring:" + i)).toList();

  private final Recorder recorder = new Recorder(SystemClock.INSTANCE, 0);
  @TempDir Path path;

  @Test
  void everyBackupIsOfOneInstantAndOnlyAWholeOneIsRestored() throws Exception {
    try (LocalCluster cluster = LocalCluster.temporary(ClusterSpec.defaults());
        RangefenceClient client = cluster.newClient()) {
      backUpUnderLoad(cluster);
      assertThat(new NothingStale().check(recorder.history()).violations()).isEmpty();
      assertThat(new NothingTorn().check(recorder.history()).violations()).isEmpty();

      Cli.on(cluster).ok("backup", path);
      assertThat(Cli.on(cluster).ok("status").out()).containsPattern("last backup: 2\\d{3}-");
      client.put(Key.of("late"), Bytes.wrap(new byte[16 << 20]));
      client.delete(RING.getFirst());
      Cli.on(cluster).ok("backup", path);
      assertThat(values(saved(6))).isEqualTo(contentOf(client));
      assertThat(newLayers(6).mapToLong(Layer::bytes).sum()).isBetween(16L << 20, (17L << 20));
      Cli.on(cluster).run("restore", path).fails(3, "empty");
    }

    ClusterSpec small =
        ClusterSpec.defaults().withCount(Role.CONTROLLER, 1).withCount(Role.STORAGE, 1);
    try (LocalCluster cluster = LocalCluster.temporaryClosed(small)) {
      Cli cli = Cli.on(cluster);
      refusesWhatIsNotWhole(cli);
      assertThat(cluster.admin().isCreated().join()).isFalse();

      cli.ok("restore", path, "--number", 3);
      try (RangefenceClient client = cluster.newClient()) {
        assertThat(contentOf(client)).isEqualTo(values(saved(3)));
        for (Key key : RING) {
          client.delete(key);
        }
        cli.run("restore", path).fails(3, "is open");
        cli.run("restore", path, "--number", 3).fails(3, "is open");
        assertThat(client.getAll(RING)).noneMatch(Versioned::found);
      }
    }
  }

  private void backUpUnderLoad(LocalCluster cluster) throws Exception {
    AtomicBoolean running = new AtomicBoolean(true);
    try (Load load = new Load("app", "k", Traffic.USUAL, 1, cluster::clientBuilder, recorder);
        Churner _ = Churner.start(cluster.access(), 500, 1, _ -> {})) {
      load.start();
      Runnable lap = () -> RING.forEach(key -> load.put(load.clients().getFirst(), key).join());
      for (Key key : RING) {
        // A backup must have the key only if a write of it has been acknowledged.
        Eventually.passes(() ->
            assertThat(load.put(load.clients().getFirst(), key).join())
                .isInstanceOf(WriteOutcome.Committed.class));
      }
      Runnable writeInTurn =
          () -> {
            while (running.get()) {
              lap.run();
            }
          };
      CompletableFuture<Void> ring = CompletableFuture.runAsync(writeInTurn);
      try {
        Waiting.sleep(Duration.ofSeconds(3));
        for (int number = 1; number <= 4; number++) {
          cluster.access().storage().move(RING.get(number).position(), 1 + number % 3);
          RecordedRead read = recorder.startRead("backup", recorder.nanos());
          backUp(cluster, number == 3);
          Map<Key, Versioned> saved = saved(number);
          List<Key> keys = Stream.concat(load.keys().stream(), RING.stream()).toList();
          read.saw(
              keys, keys.stream().map(key -> saved.getOrDefault(key, Versioned.ABSENT)).toList());
          read.finish();
          assertThat(saved).containsKeys(RING.toArray(Key[]::new));
        }
      } finally {
        running.set(false);
        ring.join();
        load.stop();
      }
    }
  }

  /** With a crash, a leader is killed as soon as the backup has its instant. */
  private void backUp(LocalCluster cluster, boolean crash) throws Exception {
    LocalNode killed = null;
    Process backup = Cli.on(cluster).builder("backup", path).redirectErrorStream(true).start();
    StringBuilder said = new StringBuilder();
    try (BufferedReader out = backup.inputReader()) {
      for (String line = out.readLine(); line != null; line = out.readLine()) {
        said.append(line).append('\n');
        if (crash && line.startsWith("writes waited") && killed == null) {
          killed = leaderOfFirstTablet(cluster);
          killed.kill();
        }
      }
    }
    assertThat(backup.waitFor()).as("%s", said).isZero();
    if (crash) {
      assertThat(killed).as("%s", said).isNotNull();
      killed.start();
      killed.awaitReady();
    }
  }

  /** While a lead is handed over, there is a moment in which neither node has reported it. */
  private static LocalNode leaderOfFirstTablet(LocalCluster cluster) {
    return cluster.node(
        Eventually.present(
            "the first tablet's leader",
            () -> {
              var storage = cluster.access().storage().overview().join();
              return storage.leaderOf(storage.tablets().getFirst());
            }));
  }

  private void refusesWhatIsNotWhole(Cli cli) throws IOException {
    Layer layer =
        manifest(6).layers().stream().filter(it -> it.values().bytes() > 0).findAny().orElseThrow();
    Path values = path.resolve(layer.values().file());
    byte[] whole = Files.readAllBytes(values);
    byte[] flipped = whole.clone();
    flipped[0] ^= 1;
    Files.write(values, flipped);
    cli.run("restore", path).fails(3, "checksum");
    Cli.rangefence().run("restore", path, "--check").fails(1, "checksum");
    Files.write(values, new byte[0]);
    cli.run("restore", path).fails(3, "has 0 bytes");
    Files.delete(values);
    cli.run("restore", path).fails(3, "is missing");
    Files.write(values, whole);

    Path unfinished = Files.createDirectory(path.resolve("000007"));
    cli.run("restore", path).fails(3, "no manifest", "--number 6");
    Files.writeString(unfinished.resolve("manifest.json"), "{\"format\": 1, \"clu");
    cli.run("restore", path).fails(3, "not a manifest");
    Files.delete(unfinished.resolve("manifest.json"));
    Files.delete(unfinished);
    Cli.rangefence().ok("restore", path, "--check");
  }

  private Manifest manifest(int number) throws IOException {
    return new BackupFolder(path).manifest(number).orElseThrow();
  }

  private Stream<Layer> newLayers(int number) throws IOException {
    List<Layer> earlier = manifest(number - 1).layers();
    return manifest(number).layers().stream().filter(layer -> !earlier.contains(layer));
  }

  private Map<Key, Versioned> saved(int number) throws IOException {
    Map<Key, Versioned> all = new HashMap<>();
    for (Manifest.Part part : manifest(number).parts()) {
      try (PartReader reader = new PartReader(new BackupFolder(path), part.layers())) {
        for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
          all.put(entry.key(), new Versioned(reader.valueOf(entry), entry.version()));
        }
      }
    }
    return all;
  }

  private static Map<Key, Bytes> values(Map<Key, Versioned> saved) {
    Map<Key, Bytes> values = new HashMap<>();
    saved.forEach((key, versioned) -> values.put(key, versioned.value()));
    return values;
  }

  private static Map<Key, Bytes> contentOf(RangefenceClient client) {
    Map<Key, Bytes> values = new HashMap<>();
    Scan scan = new Scan(client);
    for (Page.Item item = scan.next(); item != null; item = scan.next()) {
      values.put(item.key(), item.value());
    }
    return values;
  }
}
