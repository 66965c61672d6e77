package dev.rangefence.cluster;

import static java.util.stream.Collectors.joining;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.gateway.PlainWriters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a local cluster writes into a node's config file: the same as an operator would. */
final class NodeSettings {
  private NodeSettings() {}

  static Map<String, String> of(Layout layout, LocalNode node, Keyring keyring) {
    ClusterSpec spec = layout.spec();
    Role role = node.role();
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("cluster", layout.name());
    settings.put("name", node.name());
    settings.put("listen", node.listenAddress().toString());
    settings.put("http", node.httpAddress().toString());
    if (spec.tls()) {
      settings.put("tls", keyring.of(role).path().toString());
    }
    if (role == Role.GATEWAY) {
      settings.put("cache-servers", list(layout.addresses(Role.CACHE)));
      settings.put(PlainWriters.SETTING, spec.plainWrites());
    } else {
      settings.put("advertise", node.address().toString());
      settings.put("controllers", list(layout.addresses(Role.CONTROLLER)));
    }
    if (role == Role.CONTROLLER || role == Role.STORAGE) {
      settings.put("data", node.dataFolder().toString());
    }
    if (role == Role.CONTROLLER) {
      settings.put("initial-servers", "" + spec.of(Role.CACHE).count());
      settings.put("initial-storage", "" + Math.max(1, spec.of(Role.STORAGE).count()));
    }
    if (role == Role.STORAGE && spec.faults()) {
      settings.put("fault-testing", "on");
    }
    String store = spec.storeUrl();
    if (store != null && role != Role.GATEWAY) {
      int relay = node.slot().storePort();
      settings.put("store", relay == 0 ? store : StoreUrls.through(store, Address.loopback(relay)));
    }
    settings.putAll(new TreeMap<>(spec.of(role).settings()));
    return settings;
  }

  private static String list(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(joining(","));
  }
}
