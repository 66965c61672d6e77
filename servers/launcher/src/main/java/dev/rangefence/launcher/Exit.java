package dev.rangefence.launcher;

/** The exit codes, which scripts rely on. */
public final class Exit {
  public static final int DONE = 0;

  /** Not found, or a check failed. A write's condition is such a check. */
  public static final int NO = 1;

  public static final int USAGE = 2;

  /** Refused, and certainly not applied. */
  public static final int REFUSED = 3;

  public static final int UNKNOWN = 4;

  private Exit() {}
}
