package dev.rangefence.client.routing;

import dev.rangefence.client.copies.PageNames;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.links.Connections;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.RangeMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys that servers have called crowded, and their repeaters (R11). A key is known by its hash,
 * and stays here until a server takes its word back or another key takes its slot. On the loop.
 */
public final class CrowdedKeys {
  private static final int SLOTS = 4096;

  /**
   * A write costs the owner one recall for each repeater, and each of those one for each client.
   */
  private static final int MAX_REPEATERS = 24;

  /** With fewer servers, the others could not take the owner's share of the crowd. */
  private static final int SERVERS_TO_SPARE_THE_OWNER = 4;

  private final Loop loop;
  private final Connections connections;

  /** Null until the first word. An empty slot has a hash that belongs in another. */
  private int @Nullable [] hashes;

  /** Spreads the clients over the repeaters. */
  private int salt;

  CrowdedKeys(Loop loop, Connections connections) {
    this.loop = loop;
    this.connections = connections;
  }

  public boolean has(Key key) {
    return hashes != null
        && hashes[slotOf(key.hashCode())] == key.hashCode()
        && !PageNames.isPage(key);
  }

  public void set(int hash, boolean crowded) {
    if (hashes == null) {
      int[] empty = new int[SLOTS];
      Arrays.setAll(empty, slot -> ~slot);
      salt = loop.random().nextInt(Integer.MAX_VALUE);
      hashes = empty;
    }
    if (crowded || hashes[slotOf(hash)] == hash) {
      hashes[slotOf(hash)] = crowded ? hash : ~hash;
    }
  }

  private static int slotOf(int hash) {
    return hash & (SLOTS - 1);
  }

  /**
   * This client's own choice among the key's repeaters, or null if none works. A move changes the
   * choice only of the clients whose repeater has become the owner, and they spread over the rest.
   * So do those of a slow one, until it has caught up.
   */
  public @Nullable Connection ownRepeater(Key key, RangeMap map) {
    int count = Math.min(MAX_REPEATERS, map.servers().size());
    Connection slow = null;
    for (int i = 0; i < count; i++) {
      int step = i == 0 ? 0 : 1 + (salt / count + i) % (count - 1);
      CacheServer server = repeaterAt(key, map, (salt % count + step) % count);
      Connection connection = server == null ? null : connections.usable(server);
      if (connection != null && !connection.isSlow()) {
        return connection;
      }
      slow = slow == null ? connection : slow;
    }
    return slow;
  }

  public boolean isRepeater(Connection connection, Key key, RangeMap map) {
    for (int place = 0; place < Math.min(MAX_REPEATERS, map.servers().size()); place++) {
      CacheServer server = repeaterAt(key, map, place);
      if (server != null && server.address().equals(connection.address())) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable CacheServer repeaterAt(Key key, RangeMap map, int place) {
    List<CacheServer> servers = map.servers();
    CacheServer server = servers.get(Math.floorMod((long) key.hashCode() + place, servers.size()));
    boolean spared =
        servers.size() >= SERVERS_TO_SPARE_THE_OWNER && server.equals(map.ownerAt(key.position()));
    return spared ? null : server;
  }
}
