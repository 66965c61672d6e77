package dev.rangefence.launcher.roles;

import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.StoreAddress;
import dev.rangefence.node.Host;
import dev.rangefence.node.StartupException;
import dev.rangefence.postgres.PostgresStorage;
import dev.rangefence.postgres.UnfitDatabaseException;
import dev.rangefence.store.Store;
import dev.rangefence.store.replicated.ReplicatedStore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Chooses the backing store, on which controllers and cache servers must agree. */
final class StoreOption {
  @Option(
      names = "--store",
      paramLabel = "JDBC_URL",
      description =
          "A PostgreSQL database, in place of storage nodes. With a password, set it in"
              + " the config file or the environment.")
  private @Nullable String url;

  boolean isDatabase() {
    return url != null;
  }

  void check() {
    StoreAddress.check(url);
  }

  Store.Opener open(Host host) {
    if (url == null) {
      return ReplicatedStore.opener(host.network(), host.controllers());
    }
    try {
      PostgresStorage storage = PostgresStorage.at(url, null, host.clusterName());
      if (host.identity().role() == Role.CONTROLLER) {
        storage.startOrCreate(host.security().enabled());
      } else {
        storage.startOrAwait(host.security().enabled());
      }
      return storage;
    } catch (UnfitDatabaseException e) {
      throw new StartupException(String.valueOf(e.getMessage()), e);
    }
  }
}
