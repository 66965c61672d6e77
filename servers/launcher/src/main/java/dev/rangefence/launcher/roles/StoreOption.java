package dev.rangefence.launcher.roles;

import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.StoreAddress;
import dev.rangefence.node.Host;
import dev.rangefence.node.StartupException;
import dev.rangefence.postgres.PostgresStorage;
import dev.rangefence.postgres.UnfitDatabaseException;
import dev.rangefence.store.Store;
import dev.rangefence.store.replicated.ReplicatedStore;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Chooses the backing store, on which controllers and cache servers must agree. */
final class StoreOption {
  private static final Logger LOG = System.getLogger(StoreOption.class.getName());
  private static final long RETRY_NANOS = 1_000_000_000;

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

  Store.Opener open(Host host, boolean compressReads) {
    if (url == null) {
      return ReplicatedStore.opener(host.network(), host.controllers());
    }
    try {
      PostgresStorage storage = PostgresStorage.at(url, null, host.clusterName());
      if (host.identity().role() == Role.CONTROLLER) {
        awaitDatabase(storage, host);
      } else {
        storage.startOrAwait(host.security().enabled());
      }
      storage.compressReads(compressReads);
      return storage;
    } catch (UnfitDatabaseException e) {
      throw new StartupException(String.valueOf(e.getMessage()), e);
    }
  }

  /** A controller may have to create the tables, so it does nothing until it has seen them. */
  private static void awaitDatabase(PostgresStorage storage, Host host) {
    Optional<String> logged = Optional.empty();
    while (true) {
      Optional<String> away =
          storage
              .tryStartOrCreate(host.security().enabled())
              .map(why -> "waiting for the database: " + why);
      host.addHealthCheck("start", () -> away);
      if (away.isEmpty()) {
        return;
      } else if (!away.equals(logged)) {
        LOG.log(Level.WARNING, away.get());
        logged = away;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }
}
