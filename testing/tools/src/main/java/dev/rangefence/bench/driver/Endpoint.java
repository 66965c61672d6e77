package dev.rangefence.bench.driver;

import dev.rangefence.core.Address;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a running system is, and what to talk to it with.
 *
 * @param credentials with TLS, a user's folder; of a peer's, only the authority is used
 * @param evicts whether a peer has less memory than the data needs
 * @param compresses whether a peer's clients compress values
 */
public record Endpoint(
    Library library,
    List<Address> servers,
    @Nullable Path credentials,
    boolean evicts,
    boolean compresses) {
  public Endpoint(Library library, List<Address> servers, @Nullable Path credentials) {
    this(library, servers, credentials, false, false);
  }

  public Endpoint evicting(boolean whether) {
    return new Endpoint(library, servers, credentials, whether, compresses);
  }

  public Endpoint compressing(boolean whether) {
    return new Endpoint(library, servers, credentials, evicts, whether);
  }
}
