package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;

import dev.rangefence.client.Condition;
import dev.rangefence.core.Bytes;
import dev.rangefence.protocol.Request;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A grant stalls until its client has given up on it, and arrives after a revocation. The client
 * lives on and answers the roll call (C14), so only the grant's deadline keeps it out (C10).
 */
public final class StalledGrant extends WriteStory {
  private StalledGrant(long seed) {
    super(seed);
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) throws IOException {
    StalledGrant story = new StalledGrant(seed);
    story.start();
    try {
      return story.play().equals("none") ? null : "a write that had ended undid a later one";
    } finally {
      story.end();
    }
  }

  private String play() {
    world.wires().holdAt("app", OWNER, Request.Write.class::isInstance);
    world.await(app.write(ACL, Bytes.utf8("editor"), Condition.always(), ofMillis(100)));
    world.await(other.putAsync(ACL, Bytes.utf8("none")));
    world.wires().heal();
    world.runFor(ofMillis(500));
    return world.await(other.getAsync(ACL)).value().toUtf8();
  }
}
