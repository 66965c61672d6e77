package dev.rangefence.verify.check;

import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Operation;
import java.util.List;

/** A broken promise, and the operations that prove it. The last is the wrong one. */
public record Violation(String what, List<Operation> proof) {
  static Violation of(String what, Operation... proof) {
    return new Violation(what, List.of(proof));
  }

  public Key key() {
    return proof.getLast().key();
  }

  public long atNanos() {
    return proof.getLast().endNanos();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(key() + ": " + what);
    boolean oneKey = proof.stream().allMatch(operation -> operation.key().equals(key()));
    for (Operation operation : proof) {
      text.append("\n    ").append(oneKey ? "" : operation.key() + ": ").append(operation);
    }
    return text.toString();
  }
}
