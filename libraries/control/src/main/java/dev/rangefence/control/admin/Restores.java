package dev.rangefence.control.admin;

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

  private Restores() {}
}
