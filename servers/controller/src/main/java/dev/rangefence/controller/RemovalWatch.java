package dev.rangefence.controller;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Affiliation.SignOfLife;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this controller has been removed. Raft only stops talking to it, which looks like
 * the death of the others. So while it has no leader, it asks them for the cluster's latest sign of
 * life, which names the controllers (I3). One loop only.
 */
final class RemovalWatch {
  private static final Logger LOG = System.getLogger(RemovalWatch.class.getName());
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Address self;
  private final Affiliation affiliation;
  private final Caller<ClusterQuery> caller;
  private final Map<Address, Long> signMillis = new HashMap<>();
  private volatile @Nullable String verdict;

  RemovalWatch(Address self, Network network, Loop loop) {
    this.self = self;
    this.affiliation = network.affiliation();
    this.caller = new Caller<>(network, ClusterQuery.PROTOCOL, loop);
  }

  /** For any thread. */
  Optional<String> verdict() {
    return Optional.ofNullable(verdict);
  }

  void onSecond(boolean hasLeader, List<Address> controllers) {
    if (hasLeader) {
      verdict = null;
      signMillis.clear();
    } else if (affiliation.id() != null) {
      controllers.stream().filter(other -> !other.equals(self)).forEach(this::ask);
    }
  }

  private void ask(Address other) {
    caller
        .call(other, new ClusterQuery.Ask(), TIMEOUT)
        .thenAccept(reply -> {
          if (reply instanceof ClusterQuery.Member member
              && Objects.equals(member.cluster(), affiliation.id())) {
            hear(other, member.alive());
          }
        });
  }

  /** A sign that has not changed may be from before this controller was added. */
  private void hear(Address from, SignOfLife sign) {
    Long before = signMillis.put(from, sign.wallMillis());
    if (verdict == null
        && before != null
        && sign.wallMillis() > before
        && sign.controllers().size() < SignOfLife.MAX_CONTROLLERS
        && !sign.controllers().contains(self)) {
      String news =
          "this controller was removed: the cluster's controllers are now %s. Stop it, or add it again"
              .formatted(sign.controllers());
      verdict = news;
      LOG.log(Level.WARNING, news);
    }
  }
}
