package dev.rangefence.node;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.List;

/** What every node says about itself, so that any one address leads to the rest of its cluster. */
public sealed interface About {
  int MOST_LISTED = 64;

  Protocol<About> PROTOCOL =
      Protocol.of("about", 1, About.class, Role.values())
          .servedBy(Role.CONTROLLER, Role.STORAGE, Role.CACHE)
          .openTo(Protocol.Audience.NEWCOMERS)
          .withMaxFrameBytes(64 << 10);

  @Tag(1)
  record Ask() implements About {}

  /**
   * @param problems why the node is not ready, if it is not
   * @param cacheServers some live cache servers, if this node knows of any
   */
  @Tag(2)
  record Answer(
      String cluster,
      String name,
      Role role,
      String zone,
      long pid,
      State state,
      @AtMost(MOST_LISTED) List<String> problems,
      @AtMost(MOST_LISTED) List<Address> controllers,
      @AtMost(MOST_LISTED) List<Address> cacheServers)
      implements About {}

  /** Where a running node is in its life. */
  enum State {
    /** It has not yet been ready. */
    STARTING,
    UP,
    /** It was ready once, and now a health check fails. */
    UNHEALTHY,
    DRAINING
  }
}
