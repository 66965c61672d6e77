package dev.rangefence.verify.check;

import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time for which one version was a key's latest, and the operations that bound it. It can have
 * several writes, since those that queue on a key commit as one (C5); only the last is ever seen.
 */
final class VersionSpan {
  final long version;
  final List<Operation> writes = new ArrayList<>(1);

  /** A read of its value, if there was any. */
  @Nullable Operation read;

  /** Whether anything shows that it had a value: a read, a conflict or a condition that held. */
  boolean seenPresent;

  /** Of the operations that took effect in it, the one that ended first. */
  @Nullable Operation firstToEnd;

  /** Of the operations that took effect in it, the one that started last. */
  @Nullable Operation lastToStart;

  VersionSpan(long version) {
    this.version = version;
  }

  /** Notes that {@code operation} took effect while this version was the latest. */
  void contain(Operation operation) {
    notOverBefore(operation);
    if (firstToEnd == null || operation.endNanos() < firstToEnd.endNanos()) {
      firstToEnd = operation;
    }
  }

  void notOverBefore(Operation operation) {
    if (lastToStart == null || operation.startNanos() > lastToStart.startNanos()) {
      lastToStart = operation;
    }
  }

  boolean mayBeAbsent() {
    return version == 0
        || (!seenPresent && writes.stream().anyMatch(write -> write.kind() == Kind.DELETE));
  }

  boolean mayBePresent() {
    return seenPresent || writes.stream().anyMatch(write -> write.kind() == Kind.PUT);
  }
}
