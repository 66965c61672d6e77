package dev.rangefence.core.link;

import dev.rangefence.core.internal.Log;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;

/** The audit log: who steered the cluster, and who was turned away. It never names a key. */
public final class Audit {
  private static final Logger LOG = Log.named("dev.rangefence.Audit");
  private static final int MAX_CHARS = 300;

  private Audit() {}

  /** Names the other end. Nobody has checked {@code program}, which is what it calls itself. */
  public static String who(String identity, String host, String program) {
    return identity + " at " + host + " (program " + program + ")";
  }

  public static void act(String who, Object what, Object outcome) {
    LOG.log(Level.INFO, () -> "act by " + plain(who) + ": " + plain(what) + ": " + plain(outcome));
  }

  public static void denial(String who, Object what) {
    LOG.log(Level.WARNING, () -> "denied to " + plain(who) + ": " + plain(what));
  }

  /** A stranger's text must not pass for a line of its own. */
  private static String plain(Object value) {
    String text = String.valueOf(value);
    return text.substring(0, Math.min(text.length(), MAX_CHARS)).replaceAll("[^ -~]", "?");
  }
}
