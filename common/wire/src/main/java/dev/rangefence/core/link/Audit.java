package dev.rangefence.core.link;

import dev.rangefence.core.internal.Log;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.function.BooleanSupplier;

/** The audit log: who steered the cluster, and who was turned away. It never names a key. */
public final class Audit {
  private static final Logger LOG = Log.named("dev.rangefence.Audit");
  private static final int MAX_CHARS = 300;

  /** How the message of each kind of line begins. */
  public static final String ACT = "act by ";

  public static final String DENIAL = "denied to ";

  public static final String NO_ROOM =
      "administrative acts are refused, since nothing reads this node's audit log";

  private static volatile BooleanSupplier roomForActs = () -> true;

  private Audit() {}

  /** For a process whose log can fall behind. */
  public static void admitActsWhile(BooleanSupplier hasRoom) {
    roomForActs = hasRoom;
  }

  /** If not, an act must be refused before it begins, with {@link #NO_ROOM}. */
  public static boolean hasRoomForActs() {
    return roomForActs.getAsBoolean();
  }

  /** Names the other end. Nobody has checked {@code program}, which is what it calls itself. */
  public static String who(String identity, String host, String program) {
    return identity + " at " + host + " (program " + program + ")";
  }

  public static void act(String who, Object what, Object outcome) {
    LOG.log(Level.INFO, () -> ACT + plain(who) + ": " + plain(what) + ": " + plain(outcome));
  }

  public static void denial(String who, Object what) {
    LOG.log(Level.WARNING, () -> DENIAL + plain(who) + ": " + plain(what));
  }

  /** A stranger's text must not pass for a line of its own. */
  private static String plain(Object value) {
    String text = String.valueOf(value);
    return text.substring(0, Math.min(text.length(), MAX_CHARS)).replaceAll("[^ -~]", "?");
  }
}
