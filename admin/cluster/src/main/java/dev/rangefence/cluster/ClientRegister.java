package dev.rangefence.cluster;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore.Register;
import dev.rangefence.store.Stored;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The key that names a cluster's fronted database, as a command reaches it (F15). */
public record ClientRegister(RangefenceClient client, ClusterId cluster) implements Register {
  /** Empty if the cluster fronts no table. */
  public static Optional<Register> of(RangefenceClient client, ClusterAccess access) {
    return client.get(Fronted.RESERVATION).found()
        ? Optional.of(new ClientRegister(client, ClusterId.parse(access.clusterId().orElseThrow())))
        : Optional.empty();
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
