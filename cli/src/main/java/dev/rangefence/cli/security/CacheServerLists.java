package dev.rangefence.cli.security;

import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.ExpiredServer;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.node.security.UsersQuery;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks each cache server that the controllers know, linked ones too, which users it admits. */
final class CacheServerLists {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private CacheServerLists() {}

  /** The controllers' two lists, which they give at different times. */
  record Roll(List<ClusterStatus.Server> live, List<ExpiredServer> expired) {
    /**
     * A server that joins again meanwhile is in the later list. One whose lease runs out meanwhile
     * could be in neither, so the result is then null.
     */
    static @Nullable Roll take(
        Supplier<ClusterStatus> status, Supplier<List<ExpiredServer>> expiredServers) {
      long expiries = status.get().expiredLeases();
      List<ExpiredServer> expired = expiredServers.get();
      ClusterStatus later = status.get();
      return later.expiredLeases() == expiries ? new Roll(later.servers(), expired) : null;
    }
  }

  /**
   * Says for each server that is not known to enforce the list with this fingerprint why not. One
   * whose lease has run out may only be paused or cut off, so it counts unless its port is closed.
   */
  static List<String> objections(ClusterAccess cluster, String wanted) {
    AdminClient controllers = cluster.admin().withTimeout(PATIENCE);
    Roll roll =
        Roll.take(() -> controllers.status().join(), () -> controllers.expiredServers().join());
    if (roll == null) {
      return List.of("a cache server has just lost its lease");
    }
    try (var caller = new Caller<>(cluster.network(), UsersQuery.PROTOCOL, cluster.loop())) {
      List<CompletableFuture<@Nullable String>> asked = new ArrayList<>();
      for (var live : roll.live()) {
        asked.add(ask(caller, live.name(), live.address(), wanted));
      }
      roll.expired().parallelStream()
          .filter(expired -> !isClosed(expired.address()))
          .map(expired -> ask(caller, expired.name(), expired.address(), wanted))
          .forEachOrdered(asked::add);
      return asked.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
    }
  }

  private static CompletableFuture<@Nullable String> ask(
      Caller<UsersQuery> caller, String name, Address address, String wanted) {
    String server = "the cache server " + name + " at " + address;
    return caller
        .call(address, new UsersQuery.Ask(), PATIENCE)
        .handle((answer, failure) -> {
          if (!(answer instanceof UsersQuery.InForce(String fingerprint))) {
            return server + " does not say which it has (" + ClusterAccess.messageOf(failure) + ")";
          } else if (fingerprint.isEmpty()) {
            return server + " has Accounts of its own, which you must check yourself";
          }
          return fingerprint.equals(wanted) ? null : server + " has another";
        });
  }

  private static boolean isClosed(Address address) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()), (int) PATIENCE.toMillis());
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
