package dev.rangefence.client.reads;

import dev.rangefence.client.Delay;
import dev.rangefence.client.copies.Copy;
import dev.rangefence.client.copies.Lookups;
import dev.rangefence.client.links.Call;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.protocol.Trace;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets answers for the keys of a {@link ReadSet} until they are of one instant (S4). It works in
 * rounds:
 *
 * <ol>
 *   <li>Leased copies answer what they can, on the caller's thread, and servers the rest. Nearly
 *       always the answers' ages prove the snapshot, and this is the only round.
 *   <li>Otherwise the answers that may have ended too soon are confirmed: by their leases if they
 *       still hold, or else by asking again with their versions.
 *   <li>If several keys keep changing, their owners are asked to pause writes from here on (S5).
 * </ol>
 *
 * Only a {@code ProvisionalReader} sees an answer before the last round has ended.
 */
public final class Query<T> extends AdmittedRead<T> {
  private static final boolean[] NO_SLOTS = {};
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final Reads reads;
  private final ReadSet set;
  private final Function<ReadSet, T> result;

  /** The slots that a later round still waits for. The first waits for those with no answer. */
  private boolean[] confirming = NO_SLOTS;

  /** Those of them that a {@link FrontedCall} is out for. */
  private @Nullable BitSet together;

  /** Whether a server has told it of a large value. */
  boolean awaitsLarge;

  /** Whether its caller takes values where they lie. Set before it is handed in. */
  public boolean readsInPlace;

  private int openCount;
  private int round = 1;
  private @Nullable PauseRequests pauses;

  /**
   * Set if the watchdog could end it beside a call of its reader. The loop holds the permit for
   * each such call, and the watchdog takes it for good.
   */
  private @Nullable Semaphore readerTurn;

  private long startNanos;
  private long firstRoundNanos;
  private long roundStartNanos;

  /** The latest {@code from} of a server's answer in this round, less the query's start. */
  private long latestFrom = LONG_AGO;

  /** Once the query is slow: why, and how long it had taken at the end of its last round. */
  private @Nullable Delay delay;

  private long slowNanos;

  /**
   * @param result runs once the set is a snapshot, or is contradicted. Values that are lent last
   *     until it returns.
   * @param pauses those of the read that this is a step of, or null if it stands alone
   */
  public Query(
      Reads reads,
      ReadSet set,
      Function<ReadSet, T> result,
      @Nullable PauseRequests pauses,
      long deadlineNanos) {
    super(reads.admission(), deadlineNanos, Math.max(1, set.unanswered()));
    this.reads = reads;
    this.set = set;
    this.result = result;
    this.pauses = pauses;
  }

  /**
   * Answers the set's last slots, those of {@code newKeys}, from leased copies where it can, and
   * ends if nothing more is needed. On the caller's thread, before the query is handed in.
   */
  public void tryLocally(
      Key[] newKeys, Lookups lookups, long maxBytes, long nowNanos, long nowMillis) {
    startNanos = nowNanos;
    int first = set.size() - newKeys.length;
    try {
      for (int i = 0; i < newKeys.length; i++) {
        if (lookups.find(i, newKeys[i], nowNanos, nowMillis)) {
          set.record(first + i, lookups.copy(), nowNanos);
          if (set.heldBytes() > maxBytes) {
            throw Failure.tooManyBytes(maxBytes).toReadException();
          }
        } else {
          openCount++;
        }
      }
      reads.copySamples().offer(newKeys, set, nowNanos);
    } catch (Throwable thrown) {
      failBy(thrown);
    }
    reads.copies().leaseAccount().countLocalReads(newKeys.length - openCount, openCount == 0);
    reads.counters().countQuery(newKeys.length - openCount, lookups.onLoop());
    if (openCount == 0 && !done() && set.isSnapshot()) {
      deliver();
    }
  }

  /** Its caller may use the reader's memory again once it has ended. Before it is handed in. */
  public void endOnlyBetweenCallsOfItsReader() {
    readerTurn = new Semaphore(1);
  }

  @Override
  public void endFromOutside(Failure failure) {
    if (readerTurn == null || readerTurn.tryAcquire()) {
      super.endFromOutside(failure);
    }
  }

  private boolean beginReaderTurn() {
    if (readerTurn != null && !readerTurn.tryAcquire()) {
      doom();
      return false;
    }
    return true;
  }

  private void endReaderTurn() {
    if (readerTurn != null) {
      readerTurn.release();
    }
  }

  /** In place of {@link #tryLocally}: has a server asked for every key with no answer. */
  public void skipCopies(long nowNanos) {
    startNanos = nowNanos;
    openCount = set.unanswered();
  }

  /** Whether its answers are proven together with others, now or in a later step. */
  boolean needsAges() {
    return set.size() > 1 || pauses != null;
  }

  private boolean isOpen(int slot) {
    return round == 1 ? !set.isAnswered(slot) : confirming[slot];
  }

  @Override
  public void start() {
    gather(set.heldBytes());
    if (done()) {
      return;
    }
    if (openCount == 0) {
      endRound(reads.clock().nanos(), reads.clock().wallMillis());
    } else if (reads.admission().isCalm()) {
      ask();
    } else {
      reads.admission().admit(this, this::ask);
    }
  }

  @Override
  List<Connection> servers() {
    return reads.serversOf(this);
  }

  private void ask() {
    if (pauses != null && pauses.isOn()) {
      // Also the keys that this round leaves alone, which are the ones that changed last.
      pauses.request(set);
    }
    for (int slot = 0; slot < set.size(); slot++) {
      if (isOpen(slot) && (together == null || !together.get(slot))) {
        reads.route(this, slot, 0, false);
      }
    }
  }

  /** Whether this round still waits for an answer in {@code slot}. */
  boolean needs(int slot) {
    return !done() && isOpen(slot);
  }

  /** Loads what an answer in {@code slot} will need. */
  long touch(int slot) {
    return done() ? 0 : set.touch(slot);
  }

  long startNanos() {
    return startNanos;
  }

  int round() {
    return round;
  }

  /** To be used only while it {@link #needs} some answer. */
  ReadSet set() {
    return set;
  }

  /**
   * Takes an answer that it {@link #needs}. Once the frame that it came in has been gone through,
   * the caller must call {@link #outliveFrame}.
   */
  void answer(int slot, long version, Payload value, long fromNanos, Call call, long group) {
    int heldBytes = set.value(slot).length();
    latestFrom = Math.max(latestFrom, fromNanos - startNanos);
    record(slot, version, value, fromNanos, call.trueUntilNanos(), group);
    if (set.churn() != null || PauseRequests.isSlow(call.repliedNanos - startNanos)) {
      noteAge(slot, fromNanos, call);
    }
    answered(slot, (long) set.value(slot).length() - heldBytes, call);
  }

  /**
   * A slow read cannot afford a round only to see its keys change, so it takes a young answer for a
   * change. That of a deputy or a miss is young without one.
   */
  private void noteAge(int slot, long fromNanos, Call call) {
    if (call instanceof KeysCall keys && keys.isToDeputy()) {
      return;
    }
    if (round == 1
        && fromNanos - call.trueUntilNanos() > 0
        && Trace.waitedFor(call.trace) != Trace.Wait.MISS) {
      set.noteChange(slot, false);
    }
    Churn churn = set.churn();
    if (churn != null) {
      churn.noteAge(slot, call.repliedNanos - fromNanos);
    }
  }

  /** Takes a copy that was found leased after the reply to {@code call} had arrived. */
  void answer(int slot, Copy leased, Call call) {
    record(slot, leased, call.repliedNanos);
    answered(slot, set.value(slot).length(), call);
  }

  /** Takes a copy that was found leased after {@code nowNanos}. */
  private void record(int slot, Copy leased, long nowNanos) {
    // Nearly always the version is the one in hand, and its value need not be copied again.
    Payload value = set.version(slot) == leased.version ? set.value(slot) : leased.keep();
    record(slot, leased.encodedVersion, value, leased.sinceNanos, nowNanos, Spans.ALONE);
  }

  private void record(
      int slot, long version, Payload value, long fromNanos, long untilNanos, long group) {
    if (!beginReaderTurn()) {
      return;
    }
    try {
      set.record(slot, version, value, fromNanos, untilNanos, group);
    } catch (Throwable thrown) {
      failBy(thrown); // A reader's failure must not break the link that others share.
    } finally {
      endReaderTurn();
    }
  }

  /** Takes the length of a large value that it {@link #needs}, which has not been asked for yet. */
  void announce(int slot, int length) {
    awaitsLarge = true;
    if (!beginReaderTurn()) {
      return;
    }
    try {
      set.announce(slot, length);
    } catch (Throwable thrown) {
      failBy(thrown);
    } finally {
      endReaderTurn();
    }
  }

  private void answered(int slot, long grownBytes, Call call) {
    if (round > 1) {
      confirming[slot] = false;
    }
    gather(grownBytes);
    if (!done() && (--openCount == 0 || set.isContradicted())) {
      if (round == 1) {
        firstRoundNanos = call.repliedNanos - startNanos;
      }
      if (SlowQueries.isSlow(startNanos, call)) {
        blame(call);
      }
      noteRound(call.repliedNanos);
      endRound(call.repliedNanos, call.repliedMillis);
    }
  }

  private void noteRound(long endNanos) {
    if (needsAges()) {
      reads
          .scratch()
          .warranty
          .noteRound(round == 1 ? startNanos : roundStartNanos, endNanos, startNanos + latestFrom);
    }
    roundStartNanos = endNanos;
    latestFrom = LONG_AGO;
  }

  private void blame(Call last) {
    slowNanos = last.repliedNanos - startNanos;
    if (round == 1) {
      delay = SlowQueries.blame(startNanos, last, obstacle != null);
    } else if (delay == null || slowNanos > 2 * firstRoundNanos) {
      delay = Delay.SECOND_ROUND;
    }
  }

  /** Copies a value that is still in its frame, unless the query has ended meanwhile. */
  void outliveFrame(int slot) {
    if (!done() && set.holdsValues() && set.isAnswered(slot)) {
      try {
        set.keep(slot);
      } catch (OutOfMemoryError full) {
        failBy(full);
      }
    }
  }

  /**
   * Takes whatever a reader or an allocation has thrown, after which the set is not to be trusted.
   */
  private void failBy(Throwable thrown) {
    doom();
    failWith(
        thrown instanceof OutOfMemoryError
            ? Failure.NO_MEMORY.causedBy(thrown.toString()).toReadException()
            : thrown);
  }

  /** Takes the clocks as they were once the last answer had arrived, the wall clock read last. */
  private void endRound(long nowNanos, long nowMillis) {
    set.checkClocks(nowNanos, nowMillis);
    if (set.isContradicted() || set.isSnapshot() || confirmByLeases(nowNanos, nowMillis)) {
      deliver();
      return;
    }
    confirming = new boolean[set.size()]; // First, or a full heap would leave a round without one.
    round++;
    if (round == 2) {
      reads.counters().secondRounds.increment();
    }
    Churn churn = set.churn();
    if (churn != null && churn.needsPauses()) {
      pauses = pauses == null ? new PauseRequests(reads, future, startNanos) : pauses;
      pauses.turnOnForChurn();
    }
    together = FrontedCall.startIfDue(reads, this);
    for (int slot = 0; slot < confirming.length; slot++) {
      if (set.needsConfirming(slot) || together.get(slot)) {
        confirming[slot] = true;
        openCount++;
      }
    }
    reads.flushLast();
    ask();
  }

  /** Says whether that was enough to end the query. A key that was asked for is seldom leased. */
  private boolean confirmByLeases(long nowNanos, long nowMillis) {
    Copy copy = new Copy();
    for (int slot = 0; slot < set.size() && !done(); slot++) {
      if (set.needsConfirming(slot)
          && !set.cameInFrameOfHits(slot)
          && reads.copies().isLeased(set.key(slot), nowNanos, nowMillis, copy)) {
        record(slot, copy, nowNanos);
      }
    }
    return done() || set.isContradicted() || set.isSnapshot();
  }

  private void deliver() {
    if (done()) {
      return;
    }
    if (delay != null) {
      reads.counters().slowQueries.add(delay, slowNanos);
    }
    if (!beginReaderTurn()) {
      return;
    }
    try {
      finish(result.apply(set));
    } catch (Throwable thrown) {
      failBy(thrown);
    } finally {
      endReaderTurn();
    }
  }
}
