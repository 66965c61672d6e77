package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.postgres.PostgresAdmin;
import dev.rangefence.postgres.PostgresStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.RefusedWrite;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.replicated.ReplicatedStore;
import java.util.Comparator;
import java.util.List;

/** What scenarios ask of whichever store is behind a cluster. */
sealed interface BackingStore {
  /** How guards are cut up. PostgreSQL is one tablet. */
  record Shape(int tablets, int guardFragments) {}

  static BackingStore of(LocalCluster cluster, StorageAdmin storage) {
    String url = cluster.spec().storeUrl();
    return url == null ? new Replicated(storage) : new Postgres(new PostgresAdmin(url, null));
  }

  /** Opens the cluster's store as a cache server would. */
  static Store.Opener opener(LocalCluster cluster, Network network) {
    String url = cluster.spec().storeUrl();
    return url == null
        ? ReplicatedStore.opener(network, cluster.addresses(Role.CONTROLLER))
        : PostgresStorage.connect(url, null, cluster.name());
  }

  /** Makes every copy lose its guards, and the floor too where the store can lose that. */
  void dropGuards(boolean floorToo);

  Shape shape();

  /** The store's own account of the writes to {@code key} that it has lately refused. */
  List<String> refusals(Key key);

  record Replicated(StorageAdmin admin) implements BackingStore {
    @Override
    public void dropGuards(boolean floorToo) {
      admin.dropGuards(floorToo).join();
    }

    @Override
    public Shape shape() {
      StorageOverview overview = admin.overview().join();
      return new Shape(overview.tablets().size(), overview.guardFragments());
    }

    @Override
    public List<String> refusals(Key key) {
      return admin.refusedWrites(key.position()).join().stream()
          .sorted(Comparator.comparingLong(RefusedWrite::wallMillis))
          .map(write ->
              "%s at %s, token %s".formatted(write.why(), write.node(), write.version().token()))
          .toList();
    }
  }

  record Postgres(PostgresAdmin admin) implements BackingStore {
    @Override
    public void dropGuards(boolean floorToo) {
      admin.dropGuards();
    }

    @Override
    public Shape shape() {
      return new Shape(1, admin.guardFragments());
    }

    @Override
    public List<String> refusals(Key key) {
      return admin.refusedWrites().stream()
          .filter(write -> write.position() == key.position())
          .map(write -> "FENCED at PostgreSQL, token " + write.version().token())
          .toList();
    }
  }
}
