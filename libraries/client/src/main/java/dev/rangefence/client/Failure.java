package dev.rangefence.client;

import dev.rangefence.core.Address;
import dev.rangefence.protocol.Refusal;

/** What stands, or stood, in an operation's way. */
record Failure(Reason reason, String detail) {
  static final Failure CLOSED = new Failure(Reason.CLOSED, "the client is closed");

  static Failure of(Address server, Refusal refusal) {
    Reason reason =
        switch (refusal) {
          case OVERLOADED -> Reason.OVERLOADED;
          case FORBIDDEN -> Reason.DENIED;
          case WRONG_OWNER, UNAVAILABLE, STORAGE_FULL -> Reason.UNAVAILABLE;
        };
    return new Failure(reason, server + ": " + refusal.description());
  }

  ReadException toReadException() {
    return new ReadException(reason, detail);
  }
}
