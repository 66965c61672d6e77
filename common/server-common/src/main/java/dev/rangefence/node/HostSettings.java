package dev.rangefence.node;

import dev.rangefence.core.Address;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import java.util.List;

/**
 * Who a node is and where it stands, whatever its role.
 *
 * @param advertise where others reach it
 */
public record HostSettings(
    Identity identity,
    Security security,
    Address listen,
    Address advertise,
    List<Address> controllers) {}
