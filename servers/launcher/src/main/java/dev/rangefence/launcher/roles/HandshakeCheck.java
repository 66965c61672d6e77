package dev.rangefence.launcher.roles;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.StartupException;
import java.time.Duration;
import java.util.List;

/**
 * Ends a starting node that its peers turn away, for its cluster's name or its certificate, rather
 * than let it retry for ever. One peer that accepts it settles the question, and it takes most of
 * them to reject it, so a single peer that is set up wrongly stops nobody else. Another cluster id
 * is no such reason: the address may be taken only for a while.
 */
final class HandshakeCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final NodeHost host;
  private final List<Address> peers;
  private final Caller<ClusterQuery> caller;
  private int rejections;
  private boolean settled;

  private HandshakeCheck(NodeHost host, List<Address> peers) {
    this.host = host;
    this.peers = peers;
    this.caller = new Caller<>(host.network(), ClusterQuery.PROTOCOL, host.loop());
  }

  static void check(NodeHost host, List<Address> known) {
    List<Address> peers = known.stream().filter(peer -> !peer.equals(host.address())).toList();
    peers.forEach(new HandshakeCheck(host, peers)::ask);
  }

  private void ask(Address peer) {
    caller
        .call(peer, new ClusterQuery.Ask(), TIMEOUT)
        .whenComplete((_, failure) -> {
          CallFailure call = failure == null ? null : CallFailure.in(failure);
          if (settled || call == null) {
            settled = true;
            caller.close();
          } else if (call.kind() != CallFailure.Kind.REJECTED) {
            host.loop().schedule(PAUSE, () -> ask(peer));
          } else if (++rejections > peers.size() / 2) {
            host.fail(new StartupException("cannot join the cluster at " + call.getMessage()));
          }
        });
  }
}
