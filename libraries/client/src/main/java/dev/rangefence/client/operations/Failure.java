package dev.rangefence.client.operations;

import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.protocol.Refusal;
import org.jspecify.annotations.Nullable;

/** What stands, or stood, in an operation's way. */
public record Failure(Reason reason, String detail) {
  public static final Failure HELD_UP =
      new Failure(
          Reason.TIMEOUT,
          "no answer came in time: the client's event loop is held up, perhaps by a callback");

  public static final Failure NO_MEMORY =
      new Failure(Reason.OVERLOADED, "this process ran out of memory");

  public static final Failure CLOSED = new Failure(Reason.CLOSED, "the client is closed");

  public static Failure of(Address server, Refusal refusal) {
    Reason reason =
        switch (refusal) {
          case LARGE -> Reason.TOO_LARGE;
          case OVERLOADED -> Reason.OVERLOADED;
          case FORBIDDEN, UNSUPPORTED -> Reason.DENIED;
          case WRONG_OWNER, UNAVAILABLE, STORAGE_FULL, STORAGE_ERROR, DAMAGED, CROWDED ->
              Reason.UNAVAILABLE;
        };
    return new Failure(reason, server + ": " + refusal.description());
  }

  /**
   * Adds the server's cause, unless that is empty. A ban with a cause is not one of credentials.
   */
  public Failure causedBy(String cause) {
    if (cause.isEmpty()) {
      return this;
    }
    String what = detail.replace(": " + Refusal.FORBIDDEN.description(), "");
    return new Failure(Fronted.isTooLarge(cause) ? Reason.TOO_LARGE : reason, what + ": " + cause);
  }

  public static @Nullable Failure ifTooManyKeys(int keys, int limit) {
    return keys > limit
        ? new Failure(Reason.TOO_LARGE, keys + " keys in one read; the limit is " + limit)
        : null;
  }

  public static Failure tooManyBytes(long limit) {
    return new Failure(
        Reason.TOO_LARGE, "the values of one read have more than " + limit + " bytes");
  }

  public ReadException toReadException() {
    return new ReadException(reason, detail);
  }
}
