package dev.rangefence.node;

import dev.rangefence.core.Address;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Who a node is and where it stands, whatever its role.
 *
 * @param advertise where others reach it
 * @param zone the machines that may fail together with it; empty if nobody has said
 */
public record HostSettings(
    Identity identity,
    Security security,
    Address listen,
    Address advertise,
    List<Address> controllers,
    String zone) {
  public HostSettings {
    if (!zone.matches("[A-Za-z0-9._-]{0,64}")) {
      throw new IllegalArgumentException(
          "a zone has up to 64 letters, digits, dots, dashes and underscores");
    }
  }

  public HostSettings(
      Identity identity,
      Security security,
      Address listen,
      Address advertise,
      List<Address> controllers) {
    this(identity, security, listen, advertise, controllers, "");
  }

  /** Whether {@code address} stands for every interface, so that others cannot dial it. */
  public static boolean isWildcard(Address address) {
    InetAddress host = new InetSocketAddress(address.host(), address.port()).getAddress();
    return host != null && host.isAnyLocalAddress();
  }
}
