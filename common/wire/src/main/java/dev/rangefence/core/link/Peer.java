package dev.rangefence.core.link;

import dev.rangefence.core.Key;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a link. Under TLS the role and the rights are proven; without it, which is only
 * allowed on loopback, a peer is what it says it is and has every right.
 *
 * @param clusterId null if it belonged to no cluster when the link opened
 * @param user whom a client has logged in as, if anybody
 * @param host where the link comes from
 * @param keys those that its rights to read and to write apply to, chosen by their prefixes
 */
public record Peer(
    String cluster,
    @Nullable ClusterId clusterId,
    String name,
    Role role,
    Set<Right> rights,
    @Nullable String user,
    String host,
    Predicate<Key> keys) {
  public static final KeyScope ALL_KEYS = new KeyScope.Fixed(KeyScope.EVERY_KEY);

  /** Only the empty prefix covers it, and that covers every key. */
  private static final Key EMPTY = Key.of("");

  public Peer(String cluster, String name, Role role, Set<Right> rights) {
    this(cluster, null, name, role, rights, null, "", ALL_KEYS);
  }

  public Peer in(@Nullable ClusterId id) {
    return new Peer(cluster, id, name, role, rights, user, host, keys);
  }

  public Peer with(Set<Right> others) {
    return new Peer(cluster, clusterId, name, role, others, user, host, keys);
  }

  /** A peer with every right. */
  public static Peer trusted(String cluster, String name, Role role) {
    return new Peer(cluster, name, role, Set.of(Right.values()));
  }

  public static boolean coversAll(Predicate<Key> keys) {
    return keys.test(EMPTY);
  }

  public boolean may(Right right) {
    return rights.contains(right);
  }

  public boolean mayReadEveryKey() {
    return may(Right.READ) && coversAll(keys);
  }

  /** Whether it may see the state of nodes and ranges. */
  public boolean mayLook() {
    return may(Right.MONITOR) || may(Right.READ) || may(Right.ADMIN);
  }

  /** For a log: the proven user, its address, and the name that the peer chose for itself. */
  public String describe() {
    return Audit.who(user == null ? role.label() : "user " + user, host, name);
  }
}
