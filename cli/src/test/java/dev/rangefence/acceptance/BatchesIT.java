package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ConflictException;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.LinkedBuilder;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.postgres.PostgresStorage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.testkit.Installed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Batches and listings on real processes, through a client and through a linked server. */
@Timeout(180)
final class BatchesIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Bytes VALUE = Bytes.utf8("value");
  private static final Prefix SHOP = Prefix.of("{shop}");
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);

  private LocalCluster cluster;
  private RangefenceClient client;
  private LinkedCache app;

  @Test
  void onReplicatedStorage() throws Exception {
    runAll(SMALL.withCount(Role.STORAGE, 1));
  }

  @Test
  void onPostgres(@TempDir Path folder) throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts port = ReservedPorts.any(1);
        LocalPostgres postgres =
            LocalPostgres.start(folder.resolve("pg"), port.port(0), List.of())) {
      runAll(SMALL.withStore(postgres.url()));
    }
  }

  private void runAll(ClusterSpec spec) throws Exception {
    try (LocalCluster started = LocalCluster.temporary(spec);
        ReservedPorts ports = ReservedPorts.any(2);
        RangefenceClient remote = started.newClient();
        LinkedCache linked = join(started, ports.port(0))) {
      cluster = started;
      client = remote;
      app = linked;
      cluster.admin().setSharder(false).join();
      giveShopTo("app");

      aRenameAppliesWholeOrNotAtAll();
      theLargestBatchesCommit();
      aLongListingComesFromMemoryAndCanBeCheckedByTheNextOwner();
      createAndDropIfEmptyNeverBothSucceed();
      aSnapshotOfManyPagesSeesEachRenamedKeyOnce();
      listingGoesOnWhileTheOwnerIsDead();
    }
  }

  static LinkedCache join(LocalCluster cluster, int port) {
    LinkedBuilder builder = LinkedCache.builder("app", "127.0.0.1:" + port);
    String url = cluster.spec().storeUrl();
    if (url != null) {
      builder.store(PostgresStorage.connect(url, null, cluster.name()));
    }
    return builder.join(cluster.addresses(Role.CACHE).getFirst().toString());
  }

  private void aRenameAppliesWholeOrNotAtAll() throws Exception {
    Key from = Key.of("{shop}/rename/from");
    Key to = Key.of("{shop}/rename/to");
    Version first = client.put(from, VALUE);
    Batch rename =
        new Batch()
            .check(from, Condition.ifVersion(first))
            .check(to, Condition.ifAbsent())
            .delete(from)
            .put(to, VALUE);
    client.put(to, VALUE);

    assertThatThrownBy(() -> app.commit(rename))
        .isInstanceOfSatisfying(ConflictException.class, e -> assertThat(e.key()).hasValue(to));
    assertThat(client.get(from).version()).isEqualTo(first);

    client.delete(to);
    BatchOutcome.Committed done = (BatchOutcome.Committed) app.write(rename).join();

    assertThat(done.removed()).containsExactly(from);
    assertThat(client.getAll(List.of(from, to)))
        .containsExactly(Versioned.ABSENT, new Versioned(VALUE, done.version()));
  }

  private void theLargestBatchesCommit() throws Exception {
    Bytes value = Bytes.wrap(new byte[(17 << 10) - 64]);
    List<Key> keys = keys("{shop}/large/", 0, 1024);
    Batch fill = new Batch();
    Batch clear = new Batch();
    keys.forEach(key -> fill.check(key, Condition.ifAbsent()).put(key, value));
    keys.forEach(clear::delete);
    keys("{shop}/large/", 1024, 2048).forEach(key -> clear.check(key, Condition.ifAbsent()));

    Version version = client.commit(fill);

    assertThat(app.getAll(keys)).containsOnly(new Versioned(value, version));
    giveShopTo("cache-1");
    assertThat(((BatchOutcome.Committed) client.write(clear).join()).removed()).isEqualTo(keys);
    giveShopTo("app");
  }

  private void aLongListingComesFromMemoryAndCanBeCheckedByTheNextOwner() throws Exception {
    ListCursor tables = ListCursor.of(Prefix.of("{shop}/table/")).limit(700);
    for (int from = 0; from < 2500; from += 500) {
      Batch batch = new Batch();
      keys("{shop}/table/", from, from + 500).forEach(key -> batch.put(key, VALUE));
      client.commit(batch);
    }
    assertThat(keysOf(pages(client::listPage, tables))).isEqualTo(keys("{shop}/table/", 0, 2500));
    long fetches = app.serverStats().count(Count.STORAGE_LISTINGS);

    client.commit(
        new Batch().delete(key("{shop}/table/", 0)).put(key("{shop}/table/", 2500), VALUE));
    List<Listing> pages = pages(app::listPage, tables);

    assertThat(keysOf(pages)).isEqualTo(keys("{shop}/table/", 1, 2501));
    assertThat(app.serverStats().count(Count.STORAGE_LISTINGS)).isPositive().isEqualTo(fetches);

    Batch seal = new Batch().checkUnchanged(pages.getLast()).put(Key.of("{shop}/sealed"), VALUE);
    giveShopTo("cache-1");
    client.commit(seal);
    client.put(key("{shop}/table/", 1234), VALUE);
    giveShopTo("app");
    assertThatThrownBy(() -> client.commit(seal)).isInstanceOf(ConflictException.class);
  }

  private void createAndDropIfEmptyNeverBothSucceed() throws Exception {
    for (int round = 0; round < 200; round++) {
      Key schema = Key.of("{shop}/schema/" + round);
      Prefix tables = Prefix.of(schema + "/");
      client.put(schema, VALUE);
      Batch create =
          new Batch().check(schema, Condition.ifPresent()).put(Key.of(tables + "t"), VALUE);
      Batch drop = new Batch().checkEmpty(tables).delete(schema);
      CompletableFuture<?> move =
          round % 20 == 0
              ? cluster.admin().move(SHOP.position(), round % 40 == 0 ? "cache-1" : "app")
              : CompletableFuture.completedFuture(null);

      CompletableFuture<BatchOutcome> one = client.write(round % 2 == 0 ? create : drop);
      CompletableFuture<BatchOutcome> other = app.write(round % 2 == 0 ? drop : create);

      assertThat(List.of(one.join(), other.join()))
          .map(outcome -> outcome.getClass().getSimpleName())
          .containsExactlyInAnyOrder("Committed", "Conflict");
      assertThat(app.list(tables).keys()).hasSize(client.get(schema).found() ? 1 : 0);
      move.join();
    }
  }

  private void aSnapshotOfManyPagesSeesEachRenamedKeyOnce() throws Exception {
    String names = "{shop}/name/";
    Batch create = new Batch();
    keys(names, 0, 30).forEach(key -> create.put(key, VALUE));
    client.commit(create);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> renames =
          thread.submit(() -> {
            for (int i = 0; i < 300; i++) {
              client.commit(new Batch().delete(key(names, i)).put(key(names, i + 30), VALUE));
              if (i % 100 == 50) {
                giveShopTo(i == 150 ? "app" : "cache-1");
              }
            }
            return null;
          });
      do {
        List<Versioned> values =
            app.snapshot(view ->
                view.getAll(
                    keysOf(pages(view::listPage, ListCursor.of(Prefix.of(names)).limit(8)))));
        assertThat(values).hasSize(30).allMatch(Versioned::found);
      } while (!renames.isDone());
      renames.get();
    }
  }

  private void listingGoesOnWhileTheOwnerIsDead() throws Exception {
    Key last = Key.of("{shop}/last/key");
    giveShopTo("cache-1");
    client.put(last, VALUE);

    cluster.node("cache-1").kill();

    assertThat(client.list(Prefix.of("{shop}/last/")).keys()).containsExactly(last);
    List<Listing> snapshot =
        client.snapshot(
            view -> pages(view::listPage, ListCursor.of(Prefix.of("{shop}/name/")).limit(8)));
    assertThat(keysOf(snapshot)).isEqualTo(keys("{shop}/name/", 300, 330));
    assertThat(cluster.admin().locate(SHOP.position()).join().owner())
        .as("the answers did not wait for a takeover")
        .isEqualTo("cache-1");
    cluster.up();
  }

  private static List<Listing> pages(Function<ListCursor, Listing> list, ListCursor first) {
    List<Listing> pages = new ArrayList<>(List.of(list.apply(first)));
    while (pages.getLast().next().isPresent()) {
      pages.add(list.apply(pages.getLast().next().orElseThrow()));
    }
    return pages;
  }

  private static List<Key> keysOf(List<Listing> pages) {
    return pages.stream().flatMap(page -> page.keys().stream()).toList();
  }

  private static List<Key> keys(String prefix, int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> key(prefix, number)).toList();
  }

  private static Key key(String prefix, int number) {
    return Key.of(prefix + "%05d".formatted(number));
  }

  /** A server that has only just started may not have joined yet. */
  private void giveShopTo(String server) {
    assertThat(
            Waiting.until(
                PATIENCE,
                () ->
                    cluster
                        .admin()
                        .move(SHOP.position(), server)
                        .handle((_, failure) -> failure == null)
                        .join()))
        .isTrue();
  }
}
