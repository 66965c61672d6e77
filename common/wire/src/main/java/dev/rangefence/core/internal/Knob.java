package dev.rangefence.core.internal;
/** Variants that take turns in one process. */
public final class Knob {
  public static int visit = 1, first = 10, step = 8, spins = 2000, x = 0, y = 0;
  private static final String[] ALL = System.getenv().getOrDefault("KNOBS", "1/10/8/2000/0/0").split(" ");
  public static final int COUNT = ALL.length;
  private static int turn;
  public static int now;
  public static final long[] WORST = new long[20];
  public static Thread deliverer;
  public static java.util.Queue<Runnable> later;
  public static long held, sleeps;
  public static void next() { set(turn++); }
  public static void set(int n) {
    now = n % COUNT;
    String[] p = ALL[now].split("/");
    visit = Integer.parseInt(p[0]); first = Integer.parseInt(p[1]); step = Integer.parseInt(p[2]); spins = Integer.parseInt(p[3]); x = Integer.parseInt(p[4]); y = Integer.parseInt(p[5]);
  }
  static { set(0); }
}
