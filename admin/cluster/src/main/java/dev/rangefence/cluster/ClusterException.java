package dev.rangefence.cluster;

import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;

/** A cluster could not do what was asked. The message alone tells the user why. */
public sealed class ClusterException extends CommandFailure {
  public ClusterException(String message) {
    super(Exit.REFUSED, message);
  }

  public ClusterException(String message, Throwable cause) {
    super(Exit.REFUSED, message, cause);
  }

  /** Too few of the given nodes have answered, and none has refused. Waiting may help. */
  public static final class Silence extends ClusterException {
    Silence(String message) {
      super(message);
    }
  }
}
