package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Bytes;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link Marks} of one connection's transaction. */
final class Trail {
  private final Marks marks;
  private final Caller caller;
  private final Map<Marks.Kind, Marks.Mark> own = new EnumMap<>(Marks.Kind.class);

  /** Of the last watched transaction, if that failed and its client may not have heard so. */
  private Marks.@Nullable Mark failed;

  private boolean failedInSteps;
  private boolean broken;

  Trail(Marks marks, Caller caller) {
    this.marks = marks;
    this.caller = caller;
  }

  CompletableFuture<Void> markWatches(Watches watches, long deadlineNanos) {
    return caller.mayGoOnAfterABreak()
        ? put(Marks.Kind.WATCH, watches.encode(), deadlineNanos)
        : completedFuture(null);
  }

  CompletableFuture<Void> markMulti(long deadlineNanos) {
    return caller.isLibraryThatMayGoOn()
        ? put(Marks.Kind.MULTI, Bytes.EMPTY, deadlineNanos)
        : completedFuture(null);
  }

  private CompletableFuture<Void> put(Marks.Kind kind, Bytes content, long deadlineNanos) {
    CompletableFuture<Void> marked =
        own.computeIfAbsent(kind, _ -> marks.newMark(caller, kind)).put(content, deadlineNanos);
    if (broken) {
      onBreak();
    }
    return marked;
  }

  /**
   * If that reply is lost, the commands with this hash may come again without their watches.
   *
   * @param pipelined false if the client seemed to wait for its {@code MULTI}. It may only have
   *     been slow, and would then resend all at once. So its mark concerns pipelines alone
   */
  void onFailedExec(long hash, boolean pipelined) {
    Marks.Mark watches = own.remove(Marks.Kind.WATCH);
    if (watches != null) {
      forgetFailure();
      failed = watches;
      failedInSteps = !pipelined;
      watches.narrowTo(pipelined ? hash : forPipelinesOnly(hash));
    }
  }

  static long forPipelinesOnly(long scope) {
    return scope ^ (1L << 62);
  }

  /** Spring has a connection for each transaction, and would leave a mark for each that fails. */
  void onPromptClose() {
    if (failedInSteps) {
      forgetFailure();
    }
  }

  /** The rest of a transaction that can commit is under the same tag as what it has queued. */
  void narrowMulti(long position) {
    Marks.Mark multi = own.get(Marks.Kind.MULTI);
    if (multi != null) {
      multi.narrowTo(position);
    }
  }

  /** The client has shown that it has had the reply to its last {@code EXEC}. */
  void forgetFailure() {
    if (failed != null) {
      failed.remove();
      failed = null;
    }
  }

  /**
   * The client has ended its transaction. If it had watched, it has had the replies before that. A
   * {@code WATCH} alone does not show this, since a client whose {@code EXEC} timed out starts so.
   */
  void onEnd() {
    if (own.containsKey(Marks.Kind.WATCH)) {
      forgetFailure();
    }
    own.values().forEach(Marks.Mark::remove);
    own.clear();
  }

  /** The client may get no further reply. */
  void onBreak() {
    broken = true;
    own.values().forEach(Marks.Mark::leave);
    own.clear();
    if (failed != null) {
      failed.leave();
      failed = null;
    }
  }
}
