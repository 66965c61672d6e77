package dev.rangefence.control.admin;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.GatewayKeys;
import java.util.List;
import java.util.stream.IntStream;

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
   * These have values from before a restore's first write until after its last, so that controllers
   * which are rebuilt from storage learn of it. They lie all over, since storage may have lost some
   * groups by then. Scans and backups leave them out.
   */
  public static final List<Key> MARKS =
      IntStream.range(0, 64).mapToObj(i -> GatewayKeys.prefix("restore " + i).asKey()).toList();

  private Restores() {}
}
