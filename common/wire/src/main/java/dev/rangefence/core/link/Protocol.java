package dev.rangefence.core.link;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Limits;
import java.util.Set;

/**
 * What one connection speaks, in both directions. The handshake refuses another version, and a
 * process of the wrong role or cluster at either end, before a single message is parsed.
 *
 * @param servers the roles that a dialer believes; if there are none, its own role
 */
public record Protocol<M>(
    String name,
    int version,
    Codec<M> codec,
    Set<Role> callers,
    Set<Role> servers,
    Audience audience,
    int maxFrameBytes) {

  /** Which cluster ids the two ends may have (I1). Two ends that both have none yet may talk. */
  public enum Audience {
    /** The same id. */
    MEMBERS,
    /** The same id, or one end has none yet. */
    NEWCOMERS,
    /** Any. Only for asking which cluster a node belongs to. */
    ANYONE
  }

  /** A protocol among members of one cluster that have the same role, until it is widened. */
  public static <M> Protocol<M> of(String name, int version, Class<M> messages, Role... callers) {
    return new Protocol<>(
        name,
        version,
        Codec.of(messages),
        Set.of(callers),
        Set.of(),
        Audience.MEMBERS,
        Limits.MAX_FRAME_BYTES);
  }

  public Protocol<M> servedBy(Role... roles) {
    return new Protocol<>(name, version, codec, callers, Set.of(roles), audience, maxFrameBytes);
  }

  public Protocol<M> named(String other) {
    return new Protocol<>(other, version, codec, callers, servers, audience, maxFrameBytes);
  }

  public Protocol<M> openTo(Audience wider) {
    return new Protocol<>(name, version, codec, callers, servers, wider, maxFrameBytes);
  }

  public Protocol<M> withMaxFrameBytes(int bytes) {
    return new Protocol<>(name, version, codec, callers, servers, audience, bytes);
  }

  /** Whether a dialer of role {@code caller} may believe a server of role {@code server}. */
  public boolean isServedBy(Role server, Role caller) {
    return servers.isEmpty() ? server == caller : servers.contains(server);
  }
}
