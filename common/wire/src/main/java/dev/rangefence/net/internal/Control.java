package dev.rangefence.net.internal;

import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Login;
import org.jspecify.annotations.Nullable;

/** The transport's own messages, which open and end a link. */
sealed interface Control {
  /** The call number of the frames that carry them. */
  long CALL = Long.MIN_VALUE;

  int MAX_FRAME_BYTES = 4 << 10;

  Codec<Control> CODEC = Codec.of(Control.class);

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
}
