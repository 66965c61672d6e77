package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.FrontedStore.Register;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The key that names a cluster's fronted database, as {@code front release} reaches it (F15). */
record PrimaryKeyOfClient(RangefenceClient client, ClusterId cluster) implements Register {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  static PrimaryKeyOfClient of(Target target) {
    RangefenceClient client = target.client(TIMEOUT);
    if (!client.get(Fronted.RESERVATION).found()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "this cluster fronts no table: run 'rangefence front resume' first, or add"
              + " --without-cluster if none serves the database");
    }
    return new PrimaryKeyOfClient(
        client, ClusterId.parse(target.access().clusterId().orElseThrow()));
  }

  @Override
  public CompletableFuture<Stored> read() {
    return client
        .getAsync(Fronted.PRIMARY)
        .thenApply(it -> it.found() ? new Stored(it.version(), it.value()) : Stored.ABSENT);
  }

  @Override
  public CompletableFuture<?> replace(Version version, Bytes value) {
    return client.putAsync(
        Fronted.PRIMARY,
        value,
        version.isAbsent() ? Condition.ifAbsent() : Condition.ifVersion(version));
  }
}
