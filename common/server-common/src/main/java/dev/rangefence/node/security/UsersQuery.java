package dev.rangefence.node.security;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Tls;
import dev.rangefence.net.internal.UsersFence;

/** How the {@code user} commands learn which list a node enforces, and outdate the older ones. */
public sealed interface UsersQuery {
  Protocol<UsersQuery> PROTOCOL =
      Protocol.of("users", 1, UsersQuery.class, Role.CLIENT, Role.CONTROLLER)
          .servedBy(Role.CACHE, Role.STORAGE, Role.CONTROLLER)
          .withMaxFrameBytes(4 << 10);

  /** Any thread may ask. */
  static UsersQuery answer(Security security, Peer caller, UsersQuery question) {
    Tls tls = Tls.of(security);
    String fingerprint = InForce.under(security).fingerprint();
    if (question instanceof Require(long floor) && caller.role() == Role.CONTROLLER) {
      tls.fence().raiseFloor(floor);
      return new Required(
          fingerprint, tls.accounts() instanceof FileAccounts users ? users.keptFloor() : 0);
    }
    return new InForce(fingerprint);
  }

  /** Only release 0.5 sends it. */
  @Tag(1)
  record Ask() implements UsersQuery {}

  /**
   * See {@link UsersFile.Listed#fingerprint}. It is empty if the node's users are in no such file.
   */
  @Tag(2)
  record InForce(String fingerprint) implements UsersQuery {
    /** Any thread may ask. */
    public static InForce under(Security security) {
      return new InForce(
          security.enabled() && Tls.of(security).accounts() instanceof FileAccounts users
              ? users.fingerprint()
              : "");
    }
  }

  /** Raises the floor of the node's {@link UsersFence}. It takes a controller's certificate. */
  @Tag(3)
  record Require(long floor) implements UsersQuery {}

  /** The floor is in force. {@code keptFloor} is the one that the node has on disk. */
  @Tag(4)
  record Required(String fingerprint, long keptFloor) implements UsersQuery {}
}
