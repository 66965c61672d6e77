package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.net.Security;
import dev.rangefence.node.security.TlsFolder;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags by which a command finds a cluster that is not its own. */
public final class ConnectOptions {
  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT[,...]",
      description = "Any controllers, storage nodes or cache servers of a cluster.")
  private @Nullable String nodes;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A user's folder from 'rangefence user add', for a cluster with TLS.")
  private @Nullable Path credentials;

  public boolean isGiven() {
    return nodes != null;
  }

  public @Nullable TlsFolder credentials() {
    return credentials == null ? null : new TlsFolder(credentials);
  }

  public List<Address> addresses() {
    return Address.parseList(Objects.requireNonNull(nodes));
  }

  /** Opens the cluster that {@code --connect} names. */
  public ClusterAccess open() {
    return open("");
  }

  /** Refuses a cluster of another name or id than {@code cluster}, unless that is empty. */
  public ClusterAccess open(String cluster) {
    TlsFolder login = credentials();
    Optional<ClusterId> id = Optional.of(cluster).filter(ClusterId::isId).map(ClusterId::parse);
    return new ClusterAccess(
        id.isPresent() ? "" : cluster,
        addresses(),
        List::of,
        () -> id,
        login == null ? Security.none() : login.forClient(),
        false);
  }
}
