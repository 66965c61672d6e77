package dev.rangefence.cli.security;

import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.ExpiredServer;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.node.security.UsersFile.Listed;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Outdates a cluster's older lists of users, by raising the floor of {@code UsersFence}.
 *
 * <ol>
 *   <li>Every node that the controllers know must have the list, so that none is shut out.
 *   <li>Most controllers put the floor on disk. A cache server that joins later hears it from them.
 *   <li>The nodes are named again, and each raises its floor. No gateway gets past them any more.
 *   <li>The read leases that were granted until then run out.
 * </ol>
 */
final class Withdrawal {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Twice their term, for the drift of clocks. */
  private static final Duration READ_LEASES = Duration.ofNanos(2 * ReadLeaseHolder.TERM_NANOS);

  private final ClusterAccess cluster;
  private final AdminClient controllers;
  private final Listed list;
  private final Network network;

  Withdrawal(ClusterAccess cluster, Keyring keyring) throws IOException {
    this.cluster = cluster;
    this.controllers = cluster.admin().withTimeout(PATIENCE);
    this.list = keyring.list();
    String name = cluster.about(controllers.status().join().leader()).join().cluster();
    // Only who has the keyring may shut nodes out. A user who may read must not.
    this.network =
        new NettyNetwork(
            new Identity(name, "user-command", Role.CONTROLLER),
            keyring.of(Role.CONTROLLER).forNode(Role.CONTROLLER));
  }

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
   * @param excusedIfClosed whether it may be down. If it is only paused or cut off, it still counts
   */
  private record Node(String label, Address address, boolean excusedIfClosed) {}

  /** Takes all the steps, or says what has stopped them. It can be repeated. */
  List<String> carryOut() {
    if (!controllers.clusterVersion().join().isAtLeast(ClusterVersion.V0_6)) {
      return List.of(
          "until 'rangefence finish-upgrade', a node with an older list cannot be shut out");
    }
    try (var caller = new Caller<>(network, UsersQuery.PROTOCOL, cluster.loop())) {
      List<String> objections = requireOfAll(caller, 0);
      if (objections.isEmpty() && !isKeptByMostControllers(caller)) {
        return List.of("most controllers have yet to write the list's serial to their disks");
      } else if (objections.isEmpty()) {
        objections = requireOfAll(caller, list.withdrawnAt());
      }
      if (objections.isEmpty()) {
        Waiting.sleep(READ_LEASES);
      }
      return objections;
    }
  }

  private boolean isKeptByMostControllers(Caller<UsersQuery> caller) {
    List<CompletableFuture<Boolean>> kept =
        controllers.status().join().controllers().stream()
            .map(voter ->
                caller
                    .call(voter, new UsersQuery.Require(list.withdrawnAt()), PATIENCE)
                    .handle((answer, _) ->
                        answer instanceof UsersQuery.Required(String _, long floor)
                            && floor >= list.withdrawnAt()))
            .toList();
    return kept.stream().filter(CompletableFuture::join).count() > kept.size() / 2;
  }

  /** Says for each node that is not known to have the list and the floor why not. */
  private List<String> requireOfAll(Caller<UsersQuery> caller, long floor) {
    Roll roll =
        Roll.take(() -> controllers.status().join(), () -> controllers.expiredServers().join());
    if (roll == null) {
      return List.of("a cache server has just lost its lease");
    }
    List<Node> nodes = new ArrayList<>();
    roll.live()
        .forEach(it -> nodes.add(new Node("cache server " + it.name(), it.address(), false)));
    roll.expired()
        .forEach(it -> nodes.add(new Node("cache server " + it.name(), it.address(), true)));
    controllers
        .status()
        .join()
        .controllers()
        .forEach(at -> nodes.add(new Node("controller", at, true)));
    cluster
        .storage()
        .overview()
        .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .join()
        .nodes()
        .forEach(it -> nodes.add(new Node("storage node " + it.name(), it.address(), true)));
    List<CompletableFuture<@Nullable String>> asked =
        nodes.stream().map(node -> require(caller, node, floor)).toList();
    return asked.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
  }

  private CompletableFuture<@Nullable String> require(
      Caller<UsersQuery> caller, Node node, long floor) {
    String who = "the " + node.label + " at " + node.address;
    return caller
        .call(node.address, new UsersQuery.Require(floor), PATIENCE)
        .handleAsync(
            (answer, failure) -> {
              if (!(answer instanceof UsersQuery.Required(String fingerprint, long _))) {
                return node.excusedIfClosed && isClosed(node.address)
                    ? null
                    : who + " does not say which it has (" + ClusterAccess.messageOf(failure) + ")";
              } else if (fingerprint.isEmpty()) {
                return who + " has Accounts of its own, which you must check yourself";
              }
              return fingerprint.equals(list.fingerprint()) ? null : who + " has another";
            },
            Thread::startVirtualThread);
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
