package dev.rangefence.cache.session;

import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Peer;
import dev.rangefence.protocol.Request;
import java.util.HashSet;
import java.util.Set;

/** Holds one link's requests to its user's prefixes, and logs what the user is denied. */
final class Permission {
  private final Set<Class<?>> denied = new HashSet<>();

  /** A read is judged key by key, in {@link ReadCall}, since it carries several callers' keys. */
  static boolean coversKeys(Peer peer, Request request) {
    return Peer.coversAll(peer.keys())
        || switch (request) {
          case Request.ListKeys list -> peer.keys().test(list.page().prefix().asKey());
          case Request.Write write ->
              write.transaction().keysAndPrefixes().stream().allMatch(peer.keys());
          case Request.Scan _ -> false;
          default -> true;
        };
  }

  /** Only the first denial of each kind is logged, so that a loop cannot fill the disk. */
  void noteDenial(Peer peer, Request request) {
    if (denied.add(request.getClass())) {
      Audit.denial(peer.describe(), request.getClass().getSimpleName());
    }
  }
}
