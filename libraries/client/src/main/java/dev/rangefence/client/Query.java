package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Payload;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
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
 *   <li>If keys have changed again, their owners are asked to pause writes from here on (S5).
 * </ol>
 *
 * Only a {@link ProvisionalReader} sees an answer before the last round has ended.
 */
final class Query<T> extends Operation<T> {
  private static final boolean[] NO_SLOTS = {};

  /** Whether a server has refused it for overload, or would have. */
  boolean turnedAway;

  private final Reads reads;
  private final ReadSet set;
  private final Function<ReadSet, T> result;

  /** The slots that a later round still waits for. The first waits for those with no answer. */
  private boolean[] confirming = NO_SLOTS;

  private int openCount;
  private int round = 1;
  private boolean begun;
  private @Nullable PauseRequests pauses;

  /** Hears of the end, for a caller that has no use for the future. */
  private @Nullable InPlaceRead listener;

  private long startNumber;
  private long startNanos;
  private long firstRoundNanos;

  /** What the set held before any server was asked, in small values and in large ones. */
  private long smallBytes;

  private long largeBytes;

  /** Once the query is slow: why, and how long it had taken at the end of its last round. */
  private @Nullable Delay delay;

  private long slowNanos;

  /**
   * @param result runs once the set is a snapshot, or is contradicted. Values that are lent last
   *     until it returns.
   * @param pauses those of the read that this is a step of, or null if it stands alone
   */
  Query(
      Reads reads,
      ReadSet set,
      Function<ReadSet, T> result,
      @Nullable PauseRequests pauses,
      long deadlineNanos) {
    super(deadlineNanos, set.weightBytes());
    this.reads = reads;
    this.set = set;
    this.result = result;
    this.pauses = pauses;
  }

  /**
   * Answers the set's last slots, those of {@code newKeys}, from leased copies where it can, and
   * ends if nothing more is needed. On the caller's thread, before the query is handed in.
   */
  void tryLocally(Key[] newKeys, Lookups lookups, long nowNanos, long nowMillis) {
    startNanos = nowNanos;
    lookUp(newKeys, lookups, nowNanos, nowMillis);
    if (openCount == 0 && !done() && set.isSnapshot()) {
      deliver();
    } else {
      smallBytes = set.heldBytes(false);
      largeBytes = set.heldBytes(true);
    }
  }

  /**
   * Takes on the set's last slots too, those of a step that began while this query was open. On the
   * loop, in a task of its own.
   */
  void join(Key[] newKeys, Lookups lookups, long nowNanos, long nowMillis) {
    int first = set.size() - newKeys.length;
    lookUp(newKeys, lookups, nowNanos, nowMillis);
    confirming = round == 1 ? confirming : Arrays.copyOf(confirming, set.size());
    long bytes = 0;
    for (int slot = first; slot < set.size(); slot++) {
      bytes += set.value(slot).length();
      if (round > 1) {
        confirming[slot] = !set.isAnswered(slot);
      }
    }
    if (!begun) {
      largeBytes += bytes;
    } else if (!done()) {
      gather(bytes);
      ask(first);
    }
  }

  private void lookUp(Key[] newKeys, Lookups lookups, long nowNanos, long nowMillis) {
    int firstKey = lookups.take(newKeys);
    int first = set.size() - newKeys.length;
    int local = 0;
    int pages = 0;
    try {
      for (int i = 0; i < newKeys.length; i++) {
        if (lookups.find(firstKey + i, newKeys[i], nowNanos, nowMillis)) {
          local++;
          pages += lookups.copy().isPage() ? 1 : 0;
          set.record(first + i, lookups.copy(), nowNanos);
        }
      }
    } catch (RuntimeException | Error thrown) {
      failWith(thrown);
    }
    openCount += newKeys.length - local;
    reads.copies().leaseAccount().countLocalReads(local, openCount == 0);
    reads.counters().countQuery(local - pages, lookups.onLoop());
    if (pages > 0) {
      reads.counters().localListings.add(pages);
    }
  }

  void tell(InPlaceRead listener) {
    this.listener = listener;
  }

  @Override
  void onEnd(@Nullable Throwable failure) {
    if (listener != null) {
      InPlaceReads.end(listener, failure);
    }
  }

  /** In place of {@link #tryLocally}: has a server asked for every key. */
  void skipCopies(long nowNanos) {
    startNanos = nowNanos;
    openCount = set.size();
  }

  private boolean isOpen(int slot) {
    return round == 1 ? !set.isAnswered(slot) : confirming[slot];
  }

  @Override
  void start() {
    startNumber = reads.nextNumber();
    gather(smallBytes);
    if (!done()) {
      reads.admit(this, this::begin);
    }
  }

  /** Large values count only from here: so far they are mostly copies, which take no more heap. */
  private void begin() {
    begun = true;
    gather(largeBytes);
    if (done()) {
      return;
    }
    if (openCount == 0) {
      endRound(reads.clock().nanos(), reads.clock().wallMillis());
    } else {
      ask(0);
    }
  }

  private void ask(int firstSlot) {
    if (pauses != null && pauses.isOn()) {
      // Also the keys that this round leaves alone, which are the ones that changed last.
      pauses.request(IntStream.range(firstSlot, set.size()).mapToObj(set::key).toList());
    }
    for (int slot = firstSlot; !done() && slot < set.size(); slot++) {
      if (isOpen(slot)) {
        reads.route(new Want(this, slot, round, turnedAway ? 1 : 0));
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

  /** From {@link Reads#nextNumber} as it reached the loop, which was after it began. */
  @Override
  boolean wasHeldUpByOverload() {
    return metOverload || (startNumber != 0 && reads.awaitsSheddingServer(this));
  }

  long startNumber() {
    return startNumber;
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
    record(slot, version, value, fromNanos, call.sentNanos, group);
    answered(slot, (long) set.value(slot).length() - heldBytes, call);
  }

  /**
   * As {@link #answer}, for an answer of {@code call} that was found leased after {@code nowNanos}.
   */
  void answerByLease(
      int slot, long version, Bytes value, long fromNanos, long nowNanos, Call call) {
    record(slot, version, value, fromNanos, nowNanos, Spans.ALONE);
    answered(slot, set.value(slot).length(), call);
  }

  /** Takes a copy that was found leased after {@code nowNanos}. */
  private void record(int slot, Copy leased, long nowNanos) {
    // Nearly always the version is the one in hand, and its value need not be copied again.
    Payload value = set.version(slot) == leased.version ? set.value(slot) : leased.keep();
    record(slot, leased.version, value, leased.sinceNanos, nowNanos, Spans.ALONE);
  }

  private void record(
      int slot, long version, Payload value, long fromNanos, long untilNanos, long group) {
    try {
      set.record(slot, version, value, fromNanos, untilNanos, group);
    } catch (RuntimeException | Error thrown) {
      failWith(thrown); // A reader's failure must not break the link that others share.
    }
  }

  /** Takes the length of a large value that it {@link #needs}, which has not been asked for yet. */
  void announce(int slot, int length) {
    awaitsLarge = true;
    try {
      set.announce(slot, length);
    } catch (RuntimeException | Error thrown) {
      failWith(thrown);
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
        if (!turnedAway) {
          reads.servedWithoutPermit();
        }
      }
      if (SlowQueries.isSlow(startNanos, call)) {
        blame(call);
      }
      endRound(call.repliedNanos, call.repliedMillis);
    }
  }

  private void blame(Call last) {
    slowNanos = last.repliedNanos - startNanos;
    if (round == 1) {
      boolean repeated = obstacle != null && obstacle.reason() != Reason.OVERLOADED;
      delay = SlowQueries.blame(startNanos, last, repeated);
    } else if (delay == null || slowNanos > 2 * firstRoundNanos) {
      delay = Delay.SECOND_ROUND;
    }
  }

  /** Copies a value that is still in its frame, unless the query has ended meanwhile. */
  void outliveFrame(int slot) {
    if (!done() && set.holdsValues() && set.isAnswered(slot)) {
      set.keep(slot);
    }
  }

  /** Takes the clocks as they were once the last answer had arrived, the wall clock read last. */
  private void endRound(long nowNanos, long nowMillis) {
    if (set.mayMixClusters(reads.clusterNumber())) {
      fail(new Failure(Reason.UNAVAILABLE, "the cluster was created anew during the read"));
      return;
    }
    set.checkClocks(nowNanos, nowMillis);
    if (set.isContradicted() || set.isSnapshot() || confirmByLeases(nowNanos, nowMillis)) {
      deliver();
      return;
    }
    round++;
    if (round == 2) {
      reads.counters().secondRounds.increment();
    }
    if (PauseRequests.areDue(round, nowNanos - startNanos)) {
      pauses = pauses == null ? new PauseRequests(reads, future, startNanos) : pauses;
      pauses.turnOn();
    }
    confirming = new boolean[set.size()];
    for (int slot = 0; slot < confirming.length; slot++) {
      if (set.needsConfirming(slot)) {
        confirming[slot] = true;
        openCount++;
      }
    }
    reads.flushLast();
    ask(0);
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
    try {
      finish(result.apply(set));
    } catch (RuntimeException | Error thrown) {
      failWith(thrown);
    }
  }
}
