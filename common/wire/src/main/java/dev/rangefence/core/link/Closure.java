package dev.rangefence.core.link;

/**
 * Why a link ended.
 *
 * @param rejected whether the two ends cannot work together as they are set up: another cluster or
 *     version, or bad credentials. Trying again will not help, and the user should see the reason.
 */
public record Closure(String reason, boolean rejected) {
  public static Closure lost(String reason) {
    return new Closure(reason, false);
  }

  public static Closure rejected(String reason) {
    return new Closure(reason, true);
  }
}
