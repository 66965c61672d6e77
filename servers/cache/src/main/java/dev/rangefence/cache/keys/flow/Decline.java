package dev.rangefence.cache.keys.flow;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.history.Gate;
import org.jspecify.annotations.Nullable;

/**
 * Why a read gets no answer.
 *
 * @param cause in storage's own words, or empty
 */
public record Decline(Refusal refusal, String cause) {
  public static final Decline UNAVAILABLE = new Decline(Refusal.UNAVAILABLE, "");
  public static final Decline OVERLOADED = new Decline(Refusal.OVERLOADED, "");
  public static final Decline CLOSED = new Decline(Refusal.STORAGE_ERROR, Loading.CLOSED);
  public static final Decline RESERVED = new Decline(Refusal.FORBIDDEN, GatewayKeys.RESERVED);
  public static final Decline OPEN = new Decline(Refusal.FORBIDDEN, Loading.OPEN);
  public static final Decline UNWELCOMED =
      new Decline(Refusal.UNAVAILABLE, "the server has started, and waits for the controllers");

  /** The database is well, but the controllers do not record its commits (H8). */
  public static final Decline UNRECORDED = after(Gate.unrecorded());

  /** What a reader is told when storage has failed its read. */
  public static Decline after(@Nullable Throwable failure) {
    if (failure == null || !(Causes.unwrap(failure) instanceof StoreUnavailable error)) {
      return UNAVAILABLE;
    }
    String cause = String.valueOf(error.getMessage());
    if (error.isRejected()) {
      boolean forGood = cause.startsWith(Fronted.UNREADABLE);
      return new Decline(forGood ? Refusal.FORBIDDEN : Refusal.STORAGE_ERROR, cause);
    }
    return error.isOverloaded() ? OVERLOADED : new Decline(Refusal.UNAVAILABLE, cause);
  }

  /** As {@link #after}, and reports the failure unless storage was only busy. */
  public static Decline report(Ownership ownership, long position, @Nullable Throwable failure) {
    Decline why = after(failure);
    if (!why.isOverload()) {
      ownership.storageFailed(position);
    }
    return why;
  }

  public boolean isOverload() {
    return refusal == Refusal.OVERLOADED;
  }
}
