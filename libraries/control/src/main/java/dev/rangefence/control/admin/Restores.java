package dev.rangefence.control.admin;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.GatewayKeys;

/** What the command that restores a backup and the nodes agree on. */
public final class Restores {
  /**
   * The name of the one client that is served while a restore is unfinished. It guards against
   * accidents, and gives no right.
   */
  public static final String CLIENT_NAME = "rangefence-restore";

  /** What everybody else is told. */
  public static final String UNFINISHED =
      "the cluster holds only part of a backup. Let 'rangefence restore' finish, or run it with"
          + " --resume. 'rangefence restore --abandon' gives up the rest";

  /**
   * Has a value from before a restore's first write until after its last, so that controllers which
   * are rebuilt from storage learn of it. Scans and backups leave it out.
   */
  public static final Key MARK = GatewayKeys.prefix("restore").asKey();

  private Restores() {}
}
