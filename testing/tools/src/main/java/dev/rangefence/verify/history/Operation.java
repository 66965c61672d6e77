package dev.rangefence.verify.history;

import dev.rangefence.client.Reason;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;

/**
 * One read or write of one key, as its client saw it. A history has millions, so it is flat.
 *
 * @param condition {@link #ALWAYS}, {@link #IF_PRESENT}, or the version that a write required
 * @param value the {@link Values id} of the value that was put or read, or {@link Values#NONE}
 * @param version what a read found, a write committed, or a conflict reported; 0 is "absent"
 * @param transaction shared by the operations that must take effect at one instant: the keys of a
 *     read, the steps of a snapshot, a listing or a batch. Otherwise {@link #ALONE}
 */
public record Operation(
    String client,
    Key key,
    Kind kind,
    long condition,
    long value,
    Outcome outcome,
    long version,
    long startNanos,
    long endNanos,
    long transaction) {

  public static final long ALWAYS = -1;
  public static final long IF_PRESENT = -2;
  public static final long IF_ABSENT = 0;
  public static final long ALONE = 0;

  /** The order is part of the file format. */
  public enum Kind {
    READ,
    /** A read of storage itself, past every cache. */
    AUDIT,
    PUT,
    DELETE,
    /** Sees a version and no value: a listing, or a batch's condition on a key that it leaves. */
    CHECK
  }

  /** The order is part of the file format. */
  public enum Outcome {
    OK,
    CONFLICT,
    /** A failed read, or a write that was certainly not applied. */
    REFUSED,
    UNKNOWN,
    /** Its batch was answered, but neither changed this key nor told its version. */
    SKIPPED
  }

  /** An operation that is no part of a transaction. */
  public Operation(
      String client,
      Key key,
      Kind kind,
      long condition,
      long value,
      Outcome outcome,
      long version,
      long startNanos,
      long endNanos) {
    this(client, key, kind, condition, value, outcome, version, startNanos, endNanos, ALONE);
  }

  /** Whether it was given a key's value, or told that there is none. */
  public boolean isRead() {
    return kind == Kind.READ || kind == Kind.AUDIT;
  }

  public boolean isWrite() {
    return kind == Kind.PUT || kind == Kind.DELETE;
  }

  /** Whether it got an answer, as opposed to a failure. */
  public boolean wasAnswered() {
    return outcome != Outcome.REFUSED && outcome != Outcome.UNKNOWN;
  }

  /** Whether its version is one that it found, rather than one that it made. */
  public boolean isObservation() {
    return outcome == Outcome.CONFLICT || (outcome == Outcome.OK && !isWrite());
  }

  public boolean isCommit() {
    return isWrite() && outcome == Outcome.OK;
  }

  /** Whether its condition holds of a key at {@code current}. */
  public boolean accepts(long current) {
    return condition == ALWAYS || (condition == IF_PRESENT ? current != 0 : current == condition);
  }

  /** Whether it is a write that has not returned yet. */
  public boolean isOpen() {
    return outcome == Outcome.UNKNOWN && endNanos == startNanos;
  }

  public long latencyNanos() {
    return endNanos - startNanos;
  }

  public Operation withoutCondition() {
    return new Operation(
        client, key, kind, ALWAYS, value, outcome, version, startNanos, endNanos, transaction);
  }

  /** The same with no end, as befits a write that may land at any time. */
  public Operation neverEnding() {
    return between(startNanos, Long.MAX_VALUE);
  }

  /** What a part of a batch of unknown outcome did, if the batch made {@code batchVersion}. */
  public Operation appliedAs(long batchVersion) {
    return committed(batchVersion, Long.MAX_VALUE);
  }

  /** A condition that held shows the key's version, unless all it asked for was some value. */
  Operation committed(long made, long endNanos) {
    if (isWrite()) {
      return ended(Outcome.OK, made, endNanos);
    }
    return condition < 0
        ? ended(Outcome.SKIPPED, 0, endNanos)
        : ended(Outcome.OK, condition, endNanos);
  }

  /** The same, but holding the given copy of its key and the JVM's copy of its client's name. */
  Operation sharing(Key same) {
    return new Operation(
        client.intern(),
        same,
        kind,
        condition,
        value,
        outcome,
        version,
        startNanos,
        endNanos,
        transaction);
  }

  Operation ended(Outcome outcome, long version, long endNanos) {
    return new Operation(
        client, key, kind, condition, value, outcome, version, startNanos, endNanos, transaction);
  }

  Operation sawAbsence(long endNanos) {
    return new Operation(
        client, key, Kind.CHECK, ALWAYS, Values.NONE, Outcome.OK, 0, startNanos, endNanos, ALONE);
  }

  /** A client that is closed leaves its writes {@linkplain #isOpen open}. */
  Operation unknown(Reason why, long endNanos) {
    return ended(Outcome.UNKNOWN, 0, why == Reason.CLOSED ? startNanos : endNanos);
  }

  Operation between(long startNanos, long endNanos) {
    return new Operation(
        client, key, kind, condition, value, outcome, version, startNanos, endNanos, transaction);
  }

  @Override
  public String toString() {
    String valueText =
        value == Values.GARBLED ? "garbled bytes" : "value " + Long.toHexString(value);
    String request =
        switch (kind) {
          case READ -> "read";
          case AUDIT -> "read storage";
          case PUT -> "put " + valueText;
          case DELETE -> "delete";
          case CHECK -> "check";
        };
    if (condition != ALWAYS) {
      request += condition == IF_PRESENT ? " if present" : " if " + versionText(condition);
    }
    String result =
        switch (outcome) {
          case OK -> versionText(version) + (isRead() && version != 0 ? ", " + valueText : "");
          case CONFLICT -> "conflict with " + versionText(version);
          case REFUSED -> "refused";
          case UNKNOWN -> "unknown";
          case SKIPPED -> "no change";
        };
    return "%.6f to %.6f s, %s: %s -> %s"
        .formatted(startNanos / 1e9, endNanos / 1e9, client, request, result);
  }

  private static String versionText(long number) {
    Version named = new Version(number);
    return named.isAbsent() ? "absent" : "version " + named.token() + "." + named.sequence();
  }
}
