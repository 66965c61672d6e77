package dev.rangefence.gateway;

import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Causes;
import java.util.concurrent.CompletionException;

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

  /** Whether it says that the cluster gave no verdict, unlike a conflict, say. */
  static boolean isFailure(Resp reply) {
    return reply instanceof Resp.Problem(String text)
        && (text.startsWith("REFUSED ")
            || text.startsWith("UNKNOWN ")
            || text.startsWith("UNAVAILABLE "));
  }

  static boolean isUnknown(Resp reply) {
    return reply instanceof Resp.Problem(String text) && text.startsWith("UNKNOWN ");
  }

  static Resp.Problem ofRead(Throwable failure) {
    return Causes.unwrap(failure) instanceof ReadException read && read.reason() == Reason.TOO_LARGE
        ? new Resp.Problem("ERR " + describe(read))
        : unavailable(describe(failure));
  }

  /** For what stopped a command before any of it was sent. A bug is thrown again. */
  static Resp beforeStart(Throwable failure, boolean ofWrite) {
    return switch (Causes.unwrap(failure)) {
      case BadCommand bad -> bad.reply();
      case ReadException _, MalformedException _ ->
          ofWrite ? refused(describe(failure)) : unavailable(describe(failure));
      default -> throw new CompletionException(Causes.unwrap(failure));
    };
  }

  static String describe(Throwable failure) {
    return String.valueOf(Causes.unwrap(failure).getMessage());
  }
}
