package dev.rangefence.verify.check;

import static java.util.Comparator.comparingLong;

import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import dev.rangefence.verify.history.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one key's operations are linearizable, in O(n log n).
 *
 * <p>The general problem needs a search over the orders of the writes. Here there is nothing to
 * search for: versions are promised to rise, so they give the order, and it only remains to check
 * that this order fits real time. Each known version has a {@link VersionSpan}. No operation of an
 * earlier span may start after one of a later span has ended.
 *
 * <p>A write of unknown outcome may take effect at any time after its start, or never. A put joins
 * the order once its value is seen. Answers of "absent" carry no version, and {@link Absences}
 * places them.
 *
 * <p>It never rejects a history that is linearizable in the order of its versions. It is exact if
 * every write's outcome is known or its value seen. Otherwise it grants the unseen writes a little
 * too much: they are not held to their conditions.
 */
public final class Linearizability {
  private final TreeMap<Long, VersionSpan> spans = new TreeMap<>(Map.of(0L, new VersionSpan(0)));
  private final Map<Long, Operation> putsByValue = new HashMap<>();
  private final Map<Long, Operation> doubtfulPuts = new HashMap<>();
  private final List<Operation> doubtfulDeletes = new ArrayList<>();
  private final List<Operation> absentAnswers = new ArrayList<>();
  private @Nullable Violation violation;

  private Linearizability() {}

  /** Returns a violation among {@code operations}, which are all of one key, if there is any. */
  public static Optional<Violation> check(List<Operation> operations) {
    return Optional.ofNullable(of(operations).violation);
  }

  /** Orders the versions of one key, whether or not that order fits real time. */
  static Linearizability of(List<Operation> operations) {
    Linearizability key = new Linearizability();
    operations.stream().filter(Operation::isWrite).forEach(key::addWrite);
    operations.stream().filter(Operation::isObservation).forEach(key::addObservation);
    key.checkAll();
    return key;
  }

  /** The key's versions from the lowest, which is its first absence. */
  List<VersionSpan> order() {
    return List.copyOf(spans.values());
  }

  Absences absences() {
    return new Absences(order(), doubtfulDeletes);
  }

  private void addWrite(Operation write) {
    if (write.kind() == Kind.PUT) {
      putsByValue.put(write.value(), write);
    }
    if (write.isCommit()) {
      if (write.version() == 0) {
        fail("a write was committed without a version", write);
      }
      span(write.version()).writes.add(write);
      span(write.version()).contain(write);
    } else if (write.outcome() == Outcome.UNKNOWN && write.kind() == Kind.PUT) {
      doubtfulPuts.put(write.value(), write);
    } else if (write.outcome() == Outcome.UNKNOWN) {
      doubtfulDeletes.add(write);
    }
  }

  private void addObservation(Operation answer) {
    if (answer.outcome() == Outcome.CONFLICT && answer.accepts(answer.version())) {
      fail("a conflict was reported although the condition held", answer);
    }
    if (answer.version() == 0) {
      absentAnswers.add(answer);
      return;
    }
    VersionSpan span = span(answer.version());
    span.seenPresent = true;
    span.contain(answer);
    if (answer.isRead()) {
      addValue(span, answer);
    }
  }

  private void addValue(VersionSpan span, Operation read) {
    if (span.read != null) {
      if (span.read.value() != read.value()) {
        fail("one version had two values", span.read, read);
      }
      return;
    }
    span.read = read;
    Operation put = putsByValue.get(read.value());
    if (put == null) {
      boolean garbled = read.value() == Values.GARBLED;
      fail(garbled ? "the bytes are damaged or another key's" : "nobody wrote this value", read);
    } else if (doubtfulPuts.remove(read.value()) != null) {
      span.writes.add(put);
      span.notOverBefore(put);
    } else if (!put.isCommit() || put.version() != read.version()) {
      fail("this write did not make this version", put, read);
    }
  }

  private void checkAll() {
    addRequiredVersions();
    List<VersionSpan> order = order();
    List<Operation> unseenPuts = new ArrayList<>(doubtfulPuts.values());
    unseenPuts.sort(comparingLong(Operation::startNanos));
    int unseenUsed = 0;
    for (int i = 1; i < order.size(); i++) {
      VersionSpan span = order.get(i);
      if (span.seenPresent && span.writes.stream().noneMatch(write -> write.kind() == Kind.PUT)) {
        // Only a conflict or a condition saw it. Some put of unknown outcome must have made it.
        if (unseenUsed < unseenPuts.size()) {
          span.notOverBefore(unseenPuts.get(unseenUsed++));
        } else if (span.firstToEnd != null) {
          fail("no write made this version", span.firstToEnd);
        }
      }
    }
    Absences absences = absences();
    for (int i = 1; i < order.size(); i++) {
      for (Operation write : order.get(i).writes) {
        checkCondition(write, order.get(i - 1), order.get(i), !unseenPuts.isEmpty());
        absences.noteCondition(write, i);
      }
    }
    checkOrder(order);
    if (violation == null) {
      violation = absences.check(absentAnswers);
    }
  }

  /** A condition that held is a sighting of the version that it names. */
  private void addRequiredVersions() {
    for (VersionSpan span : List.copyOf(spans.values())) {
      for (Operation write : span.writes) {
        if (write.condition() > 0) {
          VersionSpan required = span(write.condition());
          required.seenPresent = true;
          required.contain(write.isCommit() ? write : write.neverEnding());
        }
      }
    }
  }

  private void checkCondition(
      Operation write, VersionSpan before, VersionSpan own, boolean putsAreUnseen) {
    boolean held =
        write.condition() > 0
            ? before.version == write.condition()
            : write.condition() != Operation.IF_PRESENT
                || before.mayBePresent()
                || putsAreUnseen
                || own.writes.size() > 1;
    if (!held) {
      Operation witness = before.firstToEnd == null ? write : before.firstToEnd;
      fail("a write was applied although its condition did not hold", witness, write);
    }
    for (Operation other : own.writes) {
      if (write.condition() > 0 && other.condition() > 0 && !other.equals(write)) {
        fail("two conditional writes made one version", other, write);
      }
    }
  }

  private void checkOrder(List<VersionSpan> order) {
    VersionSpan earlier = new VersionSpan(0);
    for (VersionSpan span : order) {
      Operation ended = span.firstToEnd;
      Operation lastToStart = earlier.lastToStart;
      for (Operation write : span.writes) {
        if (ended != null && ended.endNanos() < write.startNanos()) {
          fail("a version was known before its write began", ended, write);
        }
      }
      if (ended != null && lastToStart != null && ended.endNanos() < lastToStart.startNanos()) {
        fail("an older version came after a newer one", ended, lastToStart);
      }
      if (span.lastToStart != null) {
        earlier.notOverBefore(span.lastToStart);
      }
    }
  }

  private VersionSpan span(long version) {
    return spans.computeIfAbsent(version, VersionSpan::new);
  }

  private void fail(String what, Operation... proof) {
    if (violation == null) {
      violation = Violation.of(what, proof);
    }
  }
}
