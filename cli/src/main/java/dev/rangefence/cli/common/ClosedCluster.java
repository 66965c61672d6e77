package dev.rangefence.cli.common;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;

/** Keeps a command that reads storage directly, past the cache servers, from half a load. */
public final class ClosedCluster {
  private ClosedCluster() {}

  /** Ask before reading. A cluster that is open stays so. */
  public static void refuse(AdminClient admin) {
    if (admin.isClosed().join()) {
      throw new CommandFailure(Exit.REFUSED, Loading.CLOSED);
    }
  }
}
