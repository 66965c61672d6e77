package dev.rangefence.core.internal;

/** Checks that stay on in production. They are for our own bugs, never for bad input. */
public final class Invariant {
  private Invariant() {}

  /**
   * Throws {@link Broken} unless {@code holds}. It first tells the thread's handler of uncaught
   * exceptions, because a future or an event loop would swallow the throw.
   */
  public static void check(boolean holds, String rule) {
    if (!holds) {
      Broken broken = new Broken(rule);
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, broken);
      throw broken;
    }
  }

  /** An {@link Error}, so that nothing carries on past it: a server that sees one stops. */
  public static final class Broken extends AssertionError {
    public Broken(String rule) {
      super("broken invariant: " + rule);
    }
  }
}
