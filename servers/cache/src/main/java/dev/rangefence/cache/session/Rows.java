package dev.rangefence.cache.session;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.Stored;

/** Adds one read's answers to its replies, and leaves out the values that need not or cannot go. */
final class Rows {
  private final ClientSession session;
  private final boolean smallOnly;
  private int unchanged;

  Rows(ClientSession session, Request.Read request) {
    this.session = session;
    this.smallOnly = request.smallOnly();
  }

  /**
   * Adds an answer whose value is on the heap, and returns how many of its bytes are sent.
   *
   * @param bound for an absence that has none of its own (C12)
   */
  int add(
      AnswerBatch answers,
      int index,
      long held,
      Stored stored,
      long bound,
      boolean leased,
      long ageNanos) {
    Bytes value = stored.value();
    long version = stored.version().value();
    if (value == null) {
      answers.absent(index, leased, ageNanos, Absence.of(stored.version(), bound).encode());
    } else if (!addWithNoValue(answers, index, held, version, value.length(), leased, ageNanos)) {
      answers.found(index, leased, ageNanos, version, value);
      return value.length();
    }
    return 0;
  }

  /** Adds the answer and returns true, unless its value has to be sent. */
  boolean addWithNoValue(
      AnswerBatch answers,
      int index,
      long held,
      long version,
      int length,
      boolean leased,
      long ageNanos) {
    if (version == held) {
      unchanged++;
      answers.unchanged(index, leased, ageNanos);
    } else if (length >= Request.Read.LARGE_BYTES && smallOnly) {
      answers.large(index, length);
    } else if (!session.link().hasRoomFor(length)) {
      session.shared().counters().add(Count.SHED);
      answers.declined(index, Refusal.OVERLOADED);
    } else {
      return false;
    }
    return true;
  }

  /** Call it for each reply. */
  void count() {
    session.shared().counters().add(Count.UNCHANGED, unchanged);
    unchanged = 0;
  }
}
