package dev.rangefence.client.reads;

import dev.rangefence.core.internal.Payload;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at one key or page, for one round of a query.
 *
 * <p>A request can stay open for one query long after its others have ended. Nothing counts what an
 * ended query has read, so a want lets go of its query once it has no more to do.
 */
final class Want {
  private final int slot;
  private final int round;
  private final int refusals;
  private final @Nullable Payload held;
  private final int keyHash;
  private final boolean copied;
  private boolean follows;
  private @Nullable Want sharer;
  private @Nullable Query<?> query;

  Want(
      Query<?> query, int slot, int refusals, @Nullable Payload held, int keyHash, boolean copied) {
    this.query = query;
    this.slot = slot;
    this.round = query.round();
    this.refusals = refusals;
    this.held = held;
    this.keyHash = keyHash;
    this.copied = copied;
  }

  Want sharedWith(Query<?> other, int itsSlot, int itsRefusals, boolean late) {
    Want next = new Want(other, itsSlot, itsRefusals, held, keyHash, copied);
    next.follows = late;
    next.sharer = this;
    return next;
  }

  boolean needed() {
    return query != null && query.needs(slot) && query.round() == round;
  }

  /** Only until it {@linkplain #letGo lets go}, after which it is not {@link #needed}. */
  Query<?> query() {
    return Objects.requireNonNull(query);
  }

  void letGo() {
    query = null;
  }

  /** Has its query copy the answer out of the frame, unless that query has ended. */
  void outliveFrame() {
    if (query != null) {
      query.outliveFrame(slot);
      if (!needed()) {
        letGo();
      }
    }
  }

  boolean awaitsLarge() {
    return query != null && query.awaitsLarge;
  }

  int slot() {
    return slot;
  }

  int round() {
    return round;
  }

  int refusals() {
    return refusals;
  }

  /** The value of the copy whose version it offers. With none, it may offer the query's own. */
  @Nullable Payload held() {
    return held;
  }

  int keyHash() {
    return keyHash;
  }

  /** Whether the key was found to have a copy when it was asked for. */
  boolean copied() {
    return copied;
  }

  /** Whether it came after the request had left, so that the answer may be too old. */
  boolean follows() {
    return follows;
  }

  /** An earlier want of the same key in the same request, which asks for it only once. */
  @Nullable Want sharer() {
    return sharer;
  }
}
