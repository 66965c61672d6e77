package dev.rangefence.gateway;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds out whether any cache server answers, also while no command asks for one. It pings one
 * server, and turns to several others when that falls silent. On one loop, but for {@link
 * #problem}.
 */
final class Reachability {
  /** In rounds, so that a pause of this process is not taken for the servers' silence. */
  static final int PATIENCE_ROUNDS = 5;

  static final Duration ROUND = Duration.ofSeconds(1);

  private final Network network;
  private final Loop loop;
  private final Supplier<List<Address>> servers;
  private final Map<Address, Probe> probes = new HashMap<>();
  private int silentRounds;
  private String cause = "";
  private volatile Optional<String> problem = Optional.empty();

  Reachability(Network network, Loop loop, Supplier<List<Address>> servers) {
    this.network = network;
    this.loop = loop;
    this.servers = servers;
  }

  Optional<String> problem() {
    return problem;
  }

  void start() {
    loop.schedule(ROUND, this::start);
    if (silentRounds >= PATIENCE_ROUNDS) {
      problem = Optional.of("no cache server has answered for " + silentRounds + " s" + cause);
    }
    if (silentRounds > 0 || probes.isEmpty()) {
      servers.get().forEach(address -> probes.computeIfAbsent(address, Probe::new));
    }
    silentRounds++;
    List.copyOf(probes.values()).forEach(Probe::ping);
  }

  private final class Probe implements Receiver<CacheMessage> {
    private final Address address;
    private final Link<CacheMessage> link;
    private int unanswered;

    Probe(Address address) {
      this.address = address;
      this.link = network.connect(address, CacheMessage.PROTOCOL, loop, this);
    }

    void ping() {
      if (++unanswered > PATIENCE_ROUNDS) {
        end();
      } else {
        link.send(1, new Request.Ping());
      }
    }

    private void end() {
      probes.remove(address, this);
      link.close();
    }

    @Override
    public void onMessage(long call, CacheMessage message) {
      unanswered = 0;
      silentRounds = 0;
      cause = "";
      problem = Optional.empty();
      List.copyOf(probes.values()).stream()
          .filter(other -> !other.address.equals(address))
          .forEach(Probe::end);
    }

    @Override
    public void onClosed(Closure why) {
      if (why.kind() == Closure.Kind.OTHER_CLUSTER) {
        cause = ": " + why.reason() + ". Restart this gateway to join that one";
      }
      probes.remove(address, this);
    }
  }
}
