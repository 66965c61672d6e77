package dev.rangefence.controller.state;

import dev.rangefence.core.Address;
import dev.rangefence.protocol.map.CacheServer;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The cache servers whose leases have run out, and that may still answer from storage. One stops
 * counting when a process joins at its address. Expiries are numbered from 1. A snapshot has only
 * their count, so after one is loaded all earlier ones count, with no name.
 */
public final class Strays {
  private static final int MAX_NAMED = 4096;

  private record Stray(CacheServer server, long expiry) {}

  private final SequencedMap<Address, Stray> byAddress = new LinkedHashMap<>();
  private long lastUnnamed;

  Strays(long earlierExpiries) {
    lastUnnamed = earlierExpiries;
  }

  void onExpired(CacheServer server, long expiry) {
    byAddress.putLast(server.address(), new Stray(server, expiry));
    if (byAddress.size() > MAX_NAMED) {
      lastUnnamed = Math.max(lastUnnamed, byAddress.pollFirstEntry().getValue().expiry());
    }
  }

  /** Controllers that are rebuilt cannot say whose leases they have outwaited, and count one. */
  void onForgotten(long expiry) {
    lastUnnamed = expiry;
  }

  void onJoined(Address address) {
    byAddress.remove(address);
  }

  /** Describes one whose lease was not among the first {@code expiries} to run out. */
  public Optional<String> anyAfter(long expiries) {
    return byAddress.values().stream()
        .filter(stray -> stray.expiry() > expiries)
        .map(stray -> stray.server().name() + " at " + stray.server().address())
        .findFirst()
        .or(() -> Optional.of("some cache server").filter(_ -> lastUnnamed > expiries));
  }
}
