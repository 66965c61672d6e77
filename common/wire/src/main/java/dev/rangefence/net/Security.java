package dev.rangefence.net;

import dev.rangefence.net.internal.Tls;
import java.nio.file.Path;

/**
 * How a process proves who it is, and whom it believes. All files are PEM.
 *
 * <p>A cluster has a certificate authority of its own, which signs node certificates and nothing
 * else. A certificate's organizational unit is the node's role, such as {@code OU=cache}. Host
 * names are not checked: that authority's signature is what makes a node one of the cluster's.
 */
public abstract class Security {
  /** Applications use the factory methods. */
  protected Security() {}

  /** No TLS and no credentials. A node with this listens on loopback only. */
  public static Security none() {
    return Tls.OFF;
  }

  /** A node, which shows its certificate both ways and lets in the clients of {@code accounts}. */
  public static Security node(Path authority, Path certificate, Path key, Accounts accounts) {
    return Tls.forNode(authority, certificate, key, accounts);
  }

  /** A client, which checks nodes against {@code authority} and then logs in. */
  public static Security client(Path authority, Login login) {
    return Tls.forClient(authority, login);
  }

  /** Whether links use TLS. */
  public abstract boolean enabled();
}
