package dev.rangefence.verify.check;

import static java.util.Comparator.comparingLong;

import dev.rangefence.verify.history.Event;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * A time in which every read, or every write, of one key failed or was slow. It is counted from the
 * fault before its first failure, or from a repair that it had to wait for, and ends at the next
 * prompt answer. The load retries a key that fails, so that the end is known closely.
 *
 * @param last the prompt answer that ended it, or the last failure if none came
 */
record Outage(long fromNanos, Operation first, Operation last) {

  long nanos() {
    return last.endNanos() - fromNanos;
  }

  boolean ended() {
    return isPrompt(last);
  }

  static List<Outage> in(History history) {
    NavigableSet<Long> faults = history.timesOf(Event.Kind.FAULT);
    List<Outage> outages = new ArrayList<>();
    for (List<Operation> key : history.byKey()) {
      find(
          key.stream().filter(operation -> operation.kind() == Kind.READ).toList(),
          faults,
          outages);
      find(key.stream().filter(Operation::isWrite).toList(), faults, outages);
    }
    NavigableSet<Long> repairs = history.timesOf(Event.Kind.REPAIR);
    return outages.stream().map(outage -> outage.countedFromTheLastOf(repairs)).toList();
  }

  private Outage countedFromTheLastOf(NavigableSet<Long> repairs) {
    Long repair = repairs.floor(last.endNanos());
    return repair == null || repair < fromNanos ? this : new Outage(repair, first, last);
  }

  private static void find(
      List<Operation> operations, NavigableSet<Long> faults, List<Outage> outages) {
    long lastPromptNanos = Long.MIN_VALUE;
    @Nullable Outage open = null;
    for (Operation next :
        operations.stream().sorted(comparingLong(Operation::startNanos)).toList()) {
      if (open != null) {
        open = new Outage(open.fromNanos, open.first, next);
      } else if (!isPrompt(next)) {
        // What was in flight, and not yet slow, when a fault struck is that fault's doing.
        Long fault =
            faults.floor(Math.min(next.endNanos(), next.startNanos() + OutagesEnd.SLOW_NANOS));
        // A key that is seldom used, and first fails after the limit, says nothing of the fault.
        boolean explains =
            fault != null
                && fault > lastPromptNanos
                && next.startNanos() - fault <= OutagesEnd.LIMIT_NANOS;
        open =
            new Outage(
                explains ? Math.min(fault, next.startNanos()) : next.startNanos(), next, next);
      }
      if (isPrompt(next)) {
        lastPromptNanos = next.startNanos();
        if (open != null) {
          outages.add(open);
          open = null;
        }
      }
    }
    if (open != null) {
      outages.add(open);
    }
  }

  private static boolean isPrompt(Operation operation) {
    return operation.wasAnswered() && operation.latencyNanos() <= OutagesEnd.SLOW_NANOS;
  }
}
