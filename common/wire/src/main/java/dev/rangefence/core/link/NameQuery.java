package dev.rangefence.core.link;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import java.util.List;

/**
 * Asks a cache server what another's host name stands for. An application's JVM keeps a name's
 * addresses for 30 s, and a library cannot change that. A node's JVM keeps them for one.
 */
public sealed interface NameQuery {
  int MOST_FOUND = 8;

  Protocol<NameQuery> PROTOCOL =
      Protocol.of("names", 1, NameQuery.class, Role.values())
          .servedBy(Role.CACHE)
          .withMaxFrameBytes(4 << 10);

  @Tag(1)
  record Ask(Address server) implements NameQuery {}

  /** The list is empty if the name is unknown, or is no cache server's. */
  @Tag(2)
  record Found(@AtMost(MOST_FOUND) List<String> ipAddresses) implements NameQuery {}
}
