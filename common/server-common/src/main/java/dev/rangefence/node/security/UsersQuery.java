package dev.rangefence.node.security;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Tls;

/** Asks a cache server which list of users it enforces. A linked one has no HTTP port to say so. */
public sealed interface UsersQuery {
  Protocol<UsersQuery> PROTOCOL =
      Protocol.of("users", 1, UsersQuery.class, Role.CLIENT)
          .servedBy(Role.CACHE)
          .withMaxFrameBytes(4 << 10);

  @Tag(1)
  record Ask() implements UsersQuery {}

  /** See {@link UsersFile#fingerprint}. It is empty if the node's users are in no such file. */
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
}
