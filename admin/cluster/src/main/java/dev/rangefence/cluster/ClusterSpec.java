package dev.rangefence.cluster;

import dev.rangefence.core.link.Role;
import dev.rangefence.gateway.PlainWriters;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster is made of.
 *
 * @param firstPort where its ports begin, or 0 for any free block
 * @param faults whether every link passes through the fault proxy
 * @param storeUrl the JDBC address of a PostgreSQL database that takes the storage nodes' place
 */
public record ClusterSpec(
    int firstPort,
    boolean faults,
    boolean tls,
    @Nullable String storeUrl,
    Map<Role, RoleSpec> roles) {

  /** The roles that have nodes, each of which needs only those before it. */
  public static final List<Role> ROLES =
      List.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE, Role.GATEWAY);

  public ClusterSpec {
    roles = Map.copyOf(roles);
  }

  /** Three controllers, three storage nodes, three cache servers and a gateway. */
  public static ClusterSpec defaults() {
    Map<Role, RoleSpec> roles = new EnumMap<>(Role.class);
    for (Role role : ROLES) {
      roles.put(role, new RoleSpec(role == Role.GATEWAY ? 1 : 3, Map.of(), List.of(), List.of()));
    }
    return new ClusterSpec(0, false, false, null, roles);
  }

  public RoleSpec of(Role role) {
    RoleSpec spec = roles.get(role);
    if (spec == null) {
      throw new IllegalArgumentException("a cluster has no nodes of the role " + role.label());
    }
    return spec;
  }

  public ClusterSpec withFirstPort(int port) {
    return new ClusterSpec(port, faults, tls, storeUrl, roles);
  }

  public ClusterSpec withFaults() {
    return new ClusterSpec(firstPort, true, tls, storeUrl, roles);
  }

  public ClusterSpec withTls() {
    return new ClusterSpec(firstPort, faults, true, storeUrl, roles);
  }

  /** Keeps the data in PostgreSQL, and so starts no storage node. */
  public ClusterSpec withStore(String jdbcUrl) {
    return new ClusterSpec(firstPort, faults, tls, jdbcUrl, roles).withCount(Role.STORAGE, 0);
  }

  public ClusterSpec withCount(Role role, int count) {
    RoleSpec old = of(role);
    return with(role, new RoleSpec(count, old.settings(), old.jvmOptions(), old.commandPrefix()));
  }

  /** Sets what the flag {@code --name} sets, on every node of {@code role}. */
  public ClusterSpec withSetting(Role role, String name, Object value) {
    RoleSpec old = of(role);
    Map<String, String> settings = new HashMap<>(old.settings());
    settings.put(name, value.toString());
    return with(role, new RoleSpec(old.count(), settings, old.jvmOptions(), old.commandPrefix()));
  }

  /** Who may send the gateways SET, DEL and MSET: none, users' names, or *. */
  public ClusterSpec withPlainWrites(String users) {
    return withSetting(Role.GATEWAY, PlainWriters.SETTING, users);
  }

  public String plainWrites() {
    return of(Role.GATEWAY).settings().getOrDefault(PlainWriters.SETTING, PlainWriters.NONE);
  }

  /** Adds options, which win over the role's usual ones. */
  public ClusterSpec withJvmOptions(Role role, String... options) {
    RoleSpec old = of(role);
    List<String> all = new ArrayList<>(old.jvmOptions());
    all.addAll(List.of(options));
    return with(role, new RoleSpec(old.count(), old.settings(), all, old.commandPrefix()));
  }

  /** Starts the role's nodes through a program such as {@code taskset -c 0-1}. */
  public ClusterSpec withCommandPrefix(Role role, List<String> words) {
    RoleSpec old = of(role);
    return with(role, new RoleSpec(old.count(), old.settings(), old.jvmOptions(), words));
  }

  private ClusterSpec with(Role role, RoleSpec changed) {
    Map<Role, RoleSpec> all = new HashMap<>(roles);
    all.put(role, changed);
    return new ClusterSpec(firstPort, faults, tls, storeUrl, all);
  }

  /** Leaves out the store's address, which may hold a password. */
  @Override
  public String toString() {
    return "ClusterSpec[faults=" + faults + ", tls=" + tls + ", roles=" + roles + "]";
  }
}
