package dev.rangefence.raft.history;

import static dev.rangefence.raft.history.Violation.Check.NOTHING_LOST;
import static dev.rangefence.raft.history.Violation.Check.NO_STALE_BARRIER;
import static dev.rangefence.raft.history.Violation.Check.ONE_HISTORY;

import dev.rangefence.raft.history.Sequence.Prefix;
import dev.rangefence.raft.history.Violation.Check;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What clients were told. Each answer is a prefix of the sequence, so linearizability needs no
 * search: an answer must reach as far as every answer that came before its call, and all answers
 * must be prefixes of one sequence.
 */
final class History {
  /**
   * An operation that has begun.
   *
   * @param floor the longest answer that any client had at that moment
   */
  record Call(long id, String node, Answer floor) {}

  record Answer(String node, Prefix prefix) {
    @Override
    public String toString() {
      return "%d writes at %s".formatted(prefix.length(), node);
    }
  }

  private final Map<Integer, Answer> answersByLength = new HashMap<>();
  private final Map<Long, Answer> acknowledged = new HashMap<>();
  private final Set<Long> refused = new HashSet<>();
  private @Nullable Violation violation;
  private Answer longest = new Answer("the start", Prefix.EMPTY);
  private long calls;
  private long reads;

  synchronized Call begin(String node) {
    return new Call(++calls, node, longest);
  }

  synchronized void acknowledged(Call write, Prefix result) {
    Answer answer = note(write, result);
    acknowledged.put(write.id(), answer);
    if (result.length() <= write.floor().prefix().length()) {
      report(NOTHING_LOST, "a write made " + answer + ", after a client had seen " + write.floor());
    }
  }

  synchronized void refused(Call write) {
    refused.add(write.id());
  }

  synchronized void read(Call read, Prefix seen) {
    reads++;
    Answer answer = note(read, seen);
    if (seen.length() < read.floor().prefix().length()) {
      report(
          NO_STALE_BARRIER, "a read saw " + answer + ", after a client had seen " + read.floor());
    }
  }

  synchronized int acknowledgedWrites() {
    return acknowledged.size();
  }

  synchronized long passedBarriers() {
    return reads;
  }

  /** Who gave the longest answer. */
  synchronized String lastToAnswer() {
    return longest.node();
  }

  /** How many writes the longest answer so far has. */
  synchronized int reach() {
    return longest.prefix().length();
  }

  /** Holds the answers of up to {@code reach} writes to the sequence that the members agree on. */
  synchronized void compareWith(List<Long> sequence, int reach) {
    List<Prefix> prefixes = new ArrayList<>(List.of(Prefix.EMPTY));
    Set<Long> ids = new HashSet<>();
    for (long id : sequence) {
      prefixes.add(prefixes.getLast().plus(id));
      if (!ids.add(id) || refused.contains(id)) {
        report(ONE_HISTORY, "write " + id + " was applied twice, or after it was refused");
      }
    }
    acknowledged.forEach((id, answer) -> {
      if (answer.prefix().length() <= reach && !ids.contains(id)) {
        report(NOTHING_LOST, "the write that made " + answer + " is gone");
      }
    });
    answersByLength.forEach((length, answer) -> {
      if (length <= reach
          && (length >= prefixes.size() || !prefixes.get(length).equals(answer.prefix()))) {
        report(ONE_HISTORY, answer + " is no prefix of what the members hold now");
      }
    });
  }

  /** Throws the first violation, if there has been one. */
  synchronized void check() {
    if (violation != null) {
      throw violation;
    }
  }

  private Answer note(Call call, Prefix prefix) {
    Answer answer = new Answer(call.node(), prefix);
    Answer other = answersByLength.putIfAbsent(prefix.length(), answer);
    if (other != null && !other.prefix().equals(prefix)) {
      report(ONE_HISTORY, answer + " differ from " + other);
    }
    if (prefix.length() > longest.prefix().length()) {
      longest = answer;
    }
    return answer;
  }

  private void report(Check check, String details) {
    if (violation == null) {
      violation = new Violation(check, details);
    }
  }
}
