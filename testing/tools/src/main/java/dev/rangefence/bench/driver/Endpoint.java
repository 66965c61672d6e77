package dev.rangefence.bench.driver;

import dev.rangefence.core.Address;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a running system is, and what to talk to it with.
 *
 * @param credentials a user's folder, for a Rangefence cluster with TLS
 * @param evicts whether a peer has less memory than the data needs
 */
public record Endpoint(
    Library library, List<Address> servers, @Nullable Path credentials, boolean evicts) {
  public Endpoint(Library library, List<Address> servers, @Nullable Path credentials) {
    this(library, servers, credentials, false);
  }

  public Endpoint evicting(boolean whether) {
    return new Endpoint(library, servers, credentials, whether);
  }
}
