package dev.rangefence.bench.load;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Kind;

/** A write on its way. The client reports exactly one of its four outcomes. */
public final class Write {
  private final Pacer pacer;
  private final FreshnessCheck check;
  private final Change change;
  private final long dueNanos;
  private final int number;

  Write(Pacer pacer, FreshnessCheck check, Change change, long dueNanos) {
    this.pacer = pacer;
    this.check = check;
    this.change = change;
    this.dueNanos = dueNanos;
    number = check.begin(change.key(), deletes());
  }

  public int key() {
    return change.key();
  }

  public boolean deletes() {
    return change.kind() == Kind.DELETE;
  }

  /** Whether to read the key and write only if it is unchanged. Peers may write it plainly. */
  public boolean conditional() {
    return change.kind() == Kind.COMPARE_AND_SET;
  }

  public byte[] newValue() {
    return check.value(key(), number, change.bytes());
  }

  public void committed() {
    check.acknowledged(key(), number, deletes());
    pacer.settleWrite(System.nanoTime() - dueNanos);
  }

  /** Another write came first. That is an answer, not a failure. */
  public void conflicted() {
    check.refused(key(), number, deletes());
    pacer.settleWrite(System.nanoTime() - dueNanos);
  }

  public void refused(Object reason) {
    check.refused(key(), number, deletes());
    pacer.explain("a write was refused: " + reason);
    pacer.settleWrite(Long.MAX_VALUE);
  }

  public void unknown(Object reason) {
    pacer.explain("a write's outcome is unknown: " + reason);
    pacer.settleWrite(Long.MAX_VALUE);
  }
}
