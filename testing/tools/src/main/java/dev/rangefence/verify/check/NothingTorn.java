package dev.rangefence.verify.check;

import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Promise 5: reads of several keys, listings and batches are strictly serializable. Each takes
 * effect at one instant between its call and its return.
 *
 * <p>Versions give each key's order, so nothing is searched for. A version's writers come after the
 * readers of the version before, and before its own. Those constraints go into a {@link
 * DependencyGraph}, which finds out whether any choice of instants meets them all.
 *
 * <p>It never rejects a history that is strictly serializable in the order of its versions. It is
 * exact but for answers of "absent", which name no version: see {@link PlacedAbsence}. A delete of
 * unknown outcome may land at any time, so it leaves such answers about its key to real time.
 */
public final class NothingTorn implements Checker {
  /** Each round takes linear time, and hardly any history gains from more than two. */
  private static final int MAX_NARROWINGS = 8;

  @Override
  public Verdict check(History history) {
    List<Violation> violations = new ArrayList<>();
    for (History life : history.lives()) {
      DependencyGraph graph = new DependencyGraph();
      List<PlacedAbsence> ambiguous = new ArrayList<>();
      new History(withSeenWritesApplied(life.operations()), List.of())
          .byKey()
          .forEach(operations -> addKey(operations, graph, ambiguous));
      violations.addAll(violationsOf(graph, ambiguous));
    }
    String evidence =
        "%,d reads of several keys, %,d listings or checks, %,d batches"
            .formatted(
                transactions(history, Kind.READ),
                transactions(history, Kind.CHECK),
                transactions(history, Kind.PUT));
    return new Verdict(
        "no read or batch is torn: all are strictly serializable", evidence, violations);
  }

  private static List<Violation> violationsOf(
      DependencyGraph graph, List<PlacedAbsence> ambiguous) {
    List<Violation> violations = graph.violations();
    for (int round = 0; round < MAX_NARROWINGS && violations.isEmpty(); round++) {
      boolean narrowed = false;
      for (PlacedAbsence absence : ambiguous) {
        narrowed |= absence.narrow();
      }
      if (!narrowed) {
        break;
      }
      violations = graph.violations();
    }
    return violations;
  }

  private static long transactions(History history, Kind kind) {
    return history.operations().stream()
        .filter(part -> part.kind() == kind && part.outcome() == Outcome.OK)
        .mapToLong(Operation::transaction)
        .filter(transaction -> transaction != Operation.ALONE)
        .distinct()
        .count();
  }

  /** If any value of a batch of unknown outcome was read, all of it must have that version. */
  private static List<Operation> withSeenWritesApplied(List<Operation> operations) {
    Map<Long, Long> doubtfulIdsByValue = new HashMap<>();
    for (Operation put : operations) {
      if (put.kind() == Kind.PUT && put.outcome() == Outcome.UNKNOWN) {
        doubtfulIdsByValue.put(put.value(), idOf(put));
      }
    }
    Map<Long, Long> versionsById = new HashMap<>();
    for (Operation read : operations) {
      Long id = read.isRead() ? doubtfulIdsByValue.get(read.value()) : null;
      if (id != null) {
        versionsById.putIfAbsent(id, read.version());
      }
    }
    return operations.stream()
        .map(part -> {
          Long version = part.outcome() == Outcome.UNKNOWN ? versionsById.get(idOf(part)) : null;
          return version == null ? part : part.appliedAs(version);
        })
        .toList();
  }

  /** Transactions and values are numbered from one sequence. */
  private static long idOf(Operation write) {
    return write.transaction() == Operation.ALONE ? write.value() : write.transaction();
  }

  /**
   * Each version has two moments in the graph, one before its writers and one after them, which
   * keeps the edges as few as the operations. A write's condition needs none: {@link NothingStale}
   * checks it against the version just before the write's own.
   */
  private static void addKey(
      List<Operation> operations, DependencyGraph graph, List<PlacedAbsence> ambiguous) {
    Linearizability key = Linearizability.of(operations);
    long[] versions = key.order().stream().mapToLong(span -> span.version).toArray();
    Absences absences = key.absences();
    int first = graph.addMomentsInOrder(2 * versions.length + 1);
    for (Operation operation : operations) {
      int span = Arrays.binarySearch(versions, operation.version());
      if (operation.isCommit()) {
        graph.place(
            graph.addTransaction(operation), operation, first + 2 * span, first + 2 * span + 1);
      } else if (operation.isObservation() && span > 0) {
        graph.place(
            graph.addTransaction(operation), operation, first + 2 * span + 1, first + 2 * span + 2);
      } else if (operation.isObservation()) {
        Optional.ofNullable(absences.candidatesFor(operation))
            .map(candidates -> new PlacedAbsence(graph, operation, absences, first, candidates))
            .filter(PlacedAbsence::isAmbiguous)
            .ifPresent(ambiguous::add);
      }
    }
  }
}
