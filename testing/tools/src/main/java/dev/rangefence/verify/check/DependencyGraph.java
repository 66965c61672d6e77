package dev.rangefence.verify.check;

import dev.rangefence.verify.history.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Transactions, moments in the lives of keys, and which must come before which. A transaction must
 * also lie between its call and its return.
 *
 * <p>Real time needs no edges. Taken in topological order, each node gets the earliest instant that
 * its predecessors allow. A schedule exists exactly if there is no cycle and no transaction's
 * earliest instant lies after its return. That takes linear time. A history has millions of
 * operations, so nodes and edges are indexes into arrays.
 */
final class DependencyGraph {
  private static final int NONE = -1;
  private static final int MAX_PROOF = 12;
  private static final int MAX_SEARCH_STEPS = 128;

  private final Map<Long, Integer> nodesByTransaction = new HashMap<>();

  // By node.
  private int nodes;
  private long[] startNanos = new long[1];
  private long[] endNanos = new long[1];
  private int[] firstEdgeOut = new int[1];

  // By node, as of the last call of violations.
  private long[] earliestNanos = {};
  private long[] latestNanos = {};

  // By edge. One between two moments has no operation.
  private final List<@Nullable Operation> reasons = new ArrayList<>();
  private int[] sources = new int[1];
  private int[] targets = new int[1];
  private int[] nextEdgeOut = new int[1];

  /** Adds moments that follow each other. Their numbers count up from the one that is returned. */
  int addMomentsInOrder(int count) {
    int first = addNode(Long.MIN_VALUE, Long.MAX_VALUE);
    for (int i = 1; i < count; i++) {
      addEdge(first + i - 1, addNode(Long.MIN_VALUE, Long.MAX_VALUE), null);
    }
    return first;
  }

  /** The node of the transaction that {@code operation} is part of. */
  int addTransaction(Operation operation) {
    return operation.transaction() == Operation.ALONE
        ? addNode(operation.startNanos(), operation.endNanos())
        : nodesByTransaction.computeIfAbsent(
            operation.transaction(), _ -> addNode(operation.startNanos(), operation.endNanos()));
  }

  /** Requires that {@code node} lies between two moments, because of {@code operation}. */
  void place(int node, Operation operation, int after, int before) {
    addEdge(after, node, operation);
    addEdge(node, before, operation);
  }

  /** False only if {@code second} must come first. Call it after finding no violations. */
  boolean mayPrecede(int first, int second) {
    return earliestNanos[first] <= latestNanos[second] && !findsWay(second, first);
  }

  /** Gives up on a long way, since time usually shows those. */
  private boolean findsWay(int from, int to) {
    Set<Integer> seen = new HashSet<>();
    Deque<Integer> open = new ArrayDeque<>(List.of(from));
    int steps = 0;
    while (!open.isEmpty()) {
      for (int edge = firstEdgeOut[open.remove()]; edge != NONE; edge = nextEdgeOut[edge]) {
        int next = targets[edge];
        steps++;
        if (next == to || steps > MAX_SEARCH_STEPS) {
          return next == to;
        } else if (earliestNanos[next] <= earliestNanos[to] && seen.add(next)) {
          open.add(next);
        }
      }
    }
    return false;
  }

  /** What follows a cycle is not examined. */
  List<Violation> violations() {
    List<Violation> violations = new ArrayList<>();
    earliestNanos = Arrays.copyOf(startNanos, nodes);
    int[] edgesIn = new int[nodes];
    for (int edge = 0; edge < reasons.size(); edge++) {
      edgesIn[targets[edge]]++;
    }
    int[] delayedBy = new int[nodes];
    Arrays.fill(delayedBy, NONE);
    int[] ready = new int[nodes];
    int found = 0;
    for (int node = 0; node < nodes; node++) {
      if (edgesIn[node] == 0) {
        ready[found++] = node;
      }
    }
    for (int done = 0; done < found; done++) {
      int node = ready[done];
      if (earliestNanos[node] > endNanos[node]) {
        violations.add(
            violation("returned before something began that it depends on", delayedBy, node));
        // Those who depend on it are not blamed as well.
        earliestNanos[node] = Long.MIN_VALUE;
      }
      for (int edge = firstEdgeOut[node]; edge != NONE; edge = nextEdgeOut[edge]) {
        int next = targets[edge];
        if (earliestNanos[node] > earliestNanos[next]) {
          earliestNanos[next] = earliestNanos[node];
          delayedBy[next] = edge;
        }
        edgesIn[next]--;
        if (edgesIn[next] == 0) {
          ready[found++] = next;
        }
      }
    }
    if (found < nodes) {
      violations.add(cycle(edgesIn));
    } else {
      findLatestInstants(ready);
    }
    return violations;
  }

  private void findLatestInstants(int[] topologicalOrder) {
    latestNanos = Arrays.copyOf(endNanos, nodes);
    for (int i = nodes - 1; i >= 0; i--) {
      int node = topologicalOrder[i];
      for (int edge = firstEdgeOut[node]; edge != NONE; edge = nextEdgeOut[edge]) {
        latestNanos[node] = Math.min(latestNanos[node], latestNanos[targets[edge]]);
      }
    }
  }

  /** Each node that is left has a predecessor that is left too, so a walk back ends in a cycle. */
  private Violation cycle(int[] edgesIn) {
    int[] blockedBy = new int[nodes];
    int node = NONE;
    for (int edge = 0; edge < reasons.size(); edge++) {
      if (edgesIn[sources[edge]] > 0) {
        node = targets[edge];
        blockedBy[node] = edge;
      }
    }
    for (int steps = 0; steps < nodes; steps++) {
      node = sources[blockedBy[node]];
    }
    return violation(
        "each of these must come before the next, and the last before the first", blockedBy, node);
  }

  /**
   * The proof is the way back from {@code end}, until that ends or has come round. It leaves out an
   * operation that the way only passes through, along one key, since versions give that order
   * anyway.
   */
  private Violation violation(String what, int[] edgeBack, int end) {
    Set<Operation> way = new LinkedHashSet<>();
    int node = end;
    do {
      Operation reason = reasons.get(edgeBack[node]);
      if (reason != null && !way.add(reason)) {
        way.remove(reason);
      }
      node = sources[edgeBack[node]];
    } while (node != end && edgeBack[node] != NONE);
    return new Violation(what, way.stream().limit(MAX_PROOF).toList().reversed());
  }

  private int addNode(long fromNanos, long toNanos) {
    if (nodes == firstEdgeOut.length) {
      startNanos = Arrays.copyOf(startNanos, 2 * nodes);
      endNanos = Arrays.copyOf(endNanos, 2 * nodes);
      firstEdgeOut = Arrays.copyOf(firstEdgeOut, 2 * nodes);
    }
    startNanos[nodes] = fromNanos;
    endNanos[nodes] = toNanos;
    firstEdgeOut[nodes] = NONE;
    nodes++;
    return nodes - 1;
  }

  private void addEdge(int source, int target, @Nullable Operation reason) {
    int edge = reasons.size();
    if (edge == sources.length) {
      sources = Arrays.copyOf(sources, 2 * edge);
      targets = Arrays.copyOf(targets, 2 * edge);
      nextEdgeOut = Arrays.copyOf(nextEdgeOut, 2 * edge);
    }
    reasons.add(reason);
    sources[edge] = source;
    targets[edge] = target;
    nextEdgeOut[edge] = firstEdgeOut[source];
    firstEdgeOut[source] = edge;
  }
}
