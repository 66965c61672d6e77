package dev.rangefence.launcher.roles;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.HostSettings;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a node that other nodes connect to, which is any but a gateway. */
abstract class MemberCommand extends NodeCommand {
  @Option(
      names = "--controllers",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "127.0.0.1:7000",
      description = "Every controller's advertised address (default: ${DEFAULT-VALUE}).")
  private String controllers;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach this node (default: --listen).")
  private @Nullable Address advertise;

  MemberCommand(Role role, int defaultPort) {
    super(role, defaultPort);
  }

  @Override
  final Address advertised(Address listening) {
    Address address = Objects.requireNonNullElse(advertise, listening);
    if (HostSettings.isWildcard(address)) {
      throw new IllegalArgumentException(
          "others cannot reach "
              + address
              + ": give --advertise HOST:PORT, and --tls for any address beyond loopback");
    }
    return address;
  }

  @Override
  final List<Address> controllers() {
    List<Address> all = Address.parseList(controllers);
    if (Set.copyOf(all).size() < all.size()) {
      throw new IllegalArgumentException("--controllers names one address twice: " + controllers);
    }
    return all;
  }
}
