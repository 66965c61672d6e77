package dev.rangefence.net.internal;

import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Login;
import org.jspecify.annotations.Nullable;

/** The transport's own messages, which open and end a link, and carry its fence. */
sealed interface Control {
  /** The call number of the frames that carry them. */
  long CALL = Long.MIN_VALUE;

  int MAX_FRAME_BYTES = 4 << 10;

  Codec<Control> CODEC = Codec.of(Control.class);

  /**
   * The call number of a hello that offers {@code version}, or of a welcome that agrees to it. A
   * hello has no room for a field, but release 0.3 ignores this number.
   */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the form on the wire.
  static long callFor(ClusterVersion version) {
    return CALL + version.ordinal();
  }

  /** The newest version that both this process and the sender of {@code call} know. */
  @SuppressWarnings("EnumOrdinal") // Likewise.
  static ClusterVersion versionOf(long call) {
    return ClusterVersion.values()[(int) (Math.min(call, callFor(ClusterVersion.CURRENT)) - CALL)];
  }

  /**
   * The dialer's first frame. It sends no other until it is welcome.
   *
   * @param adopts whether a dialer with no id will take the node's, or else hang up
   */
  @Tag(1)
  record Hello(
      Identity caller,
      @Nullable ClusterId cluster,
      boolean adopts,
      @AtMost(64) String protocol,
      int version,
      @Nullable Login login)
      implements Control {}

  @Tag(2)
  record Welcome(Identity node, @Nullable ClusterId cluster) implements Control {}

  /** Says why the sender is about to close. */
  @Tag(3)
  record Goodbye(Closure why) implements Control {}

  /** Of the sender's list of users, and the floor that it knows. See {@link UsersFence}. */
  @Tag(4)
  record Users(long serial, long withdrawnAt, long floor) implements Control {}
}
