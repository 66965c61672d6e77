package dev.rangefence.core.internal;

/**
 * Java has no prefetch instruction. A lookup that waits for memory several times in a row is
 * therefore <em>touched</em> first, one step at a time for all the keys of a batch: loads that
 * don't depend on each other wait side by side.
 */
public final class Touch {
  private Touch() {}

  /** Takes the sum of what was loaded. The compiler would drop loads that nothing depends on. */
  public static void keep(long sum) {
    if (sum == Long.MIN_VALUE) {
      Thread.onSpinWait();
    }
  }
}
