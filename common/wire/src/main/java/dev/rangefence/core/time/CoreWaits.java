package dev.rangefence.core.time;

/** How often a thread has been given a core, and how long it has waited for those in all. */
public record CoreWaits(long count, long nanos) {
  public static final CoreWaits NONE = new CoreWaits(0, 0);
}
