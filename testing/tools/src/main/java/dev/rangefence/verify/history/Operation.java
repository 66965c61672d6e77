package dev.rangefence.verify.history;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;

/**
 * One read or write of one key, as its client saw it. A history has millions, so it is flat.
 *
 * @param condition {@link #ALWAYS}, {@link #IF_PRESENT}, or the version that a write required
 * @param value the {@link Values id} of the value that was put or read, or {@link Values#NONE}
 * @param version what a read found, a write committed, or a conflict reported; 0 is "absent"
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
    long endNanos) {

  public static final long ALWAYS = -1;
  public static final long IF_PRESENT = -2;
  public static final long IF_ABSENT = 0;

  /** The order is part of the file format. */
  public enum Kind {
    READ,
    /** A read of storage itself, past every cache. */
    AUDIT,
    PUT,
    DELETE
  }

  /** The order is part of the file format. */
  public enum Outcome {
    OK,
    CONFLICT,
    /** A failed read, or a write that was certainly not applied. */
    REFUSED,
    UNKNOWN
  }

  public boolean isWrite() {
    return kind == Kind.PUT || kind == Kind.DELETE;
  }

  /** Whether it got an answer about the key, as opposed to a failure. */
  public boolean wasAnswered() {
    return outcome == Outcome.OK || outcome == Outcome.CONFLICT;
  }

  /** Whether its version is one that it found, rather than one that it made. */
  public boolean isObservation() {
    return outcome == (isWrite() ? Outcome.CONFLICT : Outcome.OK);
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
    return new Operation(client, key, kind, ALWAYS, value, outcome, version, startNanos, endNanos);
  }

  /** The same with no end, as befits a write that may land at any time. */
  public Operation neverEnding() {
    return between(startNanos, Long.MAX_VALUE);
  }

  /** The same, but holding the given copy of its key and the JVM's copy of its client's name. */
  Operation sharing(Key same) {
    return new Operation(
        client.intern(), same, kind, condition, value, outcome, version, startNanos, endNanos);
  }

  Operation ended(Outcome outcome, long version, long endNanos) {
    return new Operation(
        client, key, kind, condition, value, outcome, version, startNanos, endNanos);
  }

  Operation between(long startNanos, long endNanos) {
    return new Operation(
        client, key, kind, condition, value, outcome, version, startNanos, endNanos);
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
        };
    if (condition != ALWAYS) {
      request += condition == IF_PRESENT ? " if present" : " if " + versionText(condition);
    }
    String result =
        switch (outcome) {
          case OK -> versionText(version) + (isWrite() || version == 0 ? "" : ", " + valueText);
          case CONFLICT -> "conflict with " + versionText(version);
          case REFUSED -> "refused";
          case UNKNOWN -> "unknown";
        };
    return "%.6f to %.6f s, %s: %s -> %s"
        .formatted(startNanos / 1e9, endNanos / 1e9, client, request, result);
  }

  private static String versionText(long number) {
    Version named = new Version(number);
    return named.isAbsent() ? "absent" : "version " + named.token() + "." + named.sequence();
  }
}
