package dev.rangefence.bench.driver;

import dev.rangefence.core.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a running system is, and what to talk to it with.
 *
 * @param credentials with TLS, a user's folder; of a peer's, only the authority is used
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

  /** Names the servers again and again, so that a client has links as if there were this many. */
  public Endpoint asIfServers(int count) {
    return new Endpoint(
        library,
        IntStream.range(0, count).mapToObj(i -> servers.get(i % servers.size())).toList(),
        credentials,
        evicts);
  }
}
