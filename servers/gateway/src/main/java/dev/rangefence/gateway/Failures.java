package dev.rangefence.gateway;

import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.core.internal.Causes;

/**
 * The errors that say what became of a command. None starts with a word on which stock clients send
 * the command again by themselves, such as {@code TRYAGAIN} or {@code LOADING}.
 */
final class Failures {
  private Failures() {}

  /** For a write that was not applied and never will be. */
  static Resp.Problem refused(String why) {
    return new Resp.Problem("REFUSED " + why);
  }

  /** For a write that may have been applied, or may still be. */
  static Resp.Problem unknown(String why) {
    return new Resp.Problem("UNKNOWN " + why);
  }

  /** For a read that has no fresh answer. */
  static Resp.Problem unavailable(String why) {
    return new Resp.Problem("UNAVAILABLE " + why);
  }

  static Resp.Problem ofRead(Throwable failure) {
    return Causes.unwrap(failure) instanceof ReadException read && read.reason() == Reason.TOO_LARGE
        ? new Resp.Problem("ERR " + describe(read))
        : unavailable(describe(failure));
  }

  static String describe(Throwable failure) {
    return String.valueOf(Causes.unwrap(failure).getMessage());
  }
}
