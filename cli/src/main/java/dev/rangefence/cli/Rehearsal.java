package dev.rangefence.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Output;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import dev.rangefence.node.HostSettings;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.ReservedPorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.List;

/**
 * Loads the classes that short commands use, for the launcher to archive. It runs them against a
 * node of its own that has no role, so each gets as far as the handshake.
 */
final class Rehearsal {
  private Rehearsal() {}

  static void main() throws IOException {
    try (ReservedPorts ports = ReservedPorts.any(1)) {
      Address address = Address.loopback(ports.port(0));
      Identity identity = new Identity("rehearsal", "rehearsal", Role.CACHE);
      HostSettings settings =
          new HostSettings(identity, Security.none(), address, address, List.of(address));
      try (NodeHost host = new NodeHost(settings, new SimpleMeterRegistry())) {
        host.server();
        host.advertiseCacheServers(() -> List.of(address));
        Main.run(
            List.of("put", "key", "value", "--timeout", "50ms", "--connect", address.toString()));
        Main.run(List.of("--help"));
        Output.json(new ObjectMapper().convertValue(ClusterSpec.defaults(), ClusterSpec.class));
      }
    }
  }
}
