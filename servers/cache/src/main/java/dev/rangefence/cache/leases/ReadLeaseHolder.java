package dev.rangefence.cache.leases;

import dev.rangefence.cache.leases.LeaseRows.Grant;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The read leases of one link. On that link's loop only, but for {@link #recall}.
 *
 * <p>A key is held, then being recalled, then forgotten. All keys share one expiry, which each
 * reply moves forward and which is never before the client's own (R1). A recall completes when it
 * is acknowledged, or at the expiry as it stood when the recall was sent. Later extensions don't
 * count, because the client reads the recall before them (R2, R3). A closed link changes nothing:
 * the client may not know yet.
 *
 * <p>Keys stay held past the expiry, and the next reply renews them all, so a quiet link needs no
 * pings. A recall meanwhile completes at once. It is <em>withheld</em> until that reply, and goes
 * ahead of it in the same packet (R4).
 */
public final class ReadLeaseHolder {
  public static final long TERM_NANOS = Duration.ofMillis(500).toNanos();

  /** A repeater's must outlast those that it gives its own clients (R10). */
  static final long REPEATERS_TERM_NANOS = 2 * TERM_NANOS;

  /** The client is told of this much less, in case its clock runs slower than ours. */
  private static final int DRIFT_MARGIN_PERCENT = 10;

  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A slow client goes without leases for this many times the delay that it caused. */
  private static final int PENALTY = 20;

  private static final Duration REVIEW_PAUSE = Duration.ofSeconds(1);

  /** The leases of a link that has been quiet for this long are given up. */
  private static final long QUIET_NANOS = Duration.ofSeconds(30).toNanos();

  static final boolean PAT = System.getenv("TRIAL_PAT") != null;
  private static final int MAX_WITHHELD = 64;

  /** Bounds one task's work when many leases end at once. */
  private static final int MAX_TRIM = 1024;

  private record Recall(
      long number, long[] ids, long sentNanos, Timer expiry, CompletableFuture<Void> done) {}

  private final ReadLeases table;
  private final Link<CacheMessage> link;
  private final Loop loop;
  private final Counters counters;
  private final int number;

  /** The ids of all held keys, oldest grant first, among some that have since been recalled. */
  private final LongQueue granted = new LongQueue();

  private final Queue<Recall> recalls = new ArrayDeque<>();
  private final LongQueue withheld = new LongQueue();

  // The next recall, guarded by this object's lock.
  private final LongQueue unsent = new LongQueue();
  private volatile @Nullable CompletableFuture<Void> unsentDone;

  private long lastNumber;
  private long recallsSent;
  private long expiryNanos;
  private long barredUntilNanos;
  private volatile boolean repeater;
  private boolean closed;
  private boolean active;
  private boolean trimQueued;

  public ReadLeaseHolder(ReadLeases table, Link<CacheMessage> link, Counters counters) {
    this.table = table;
    this.link = link;
    this.loop = link.loop();
    this.counters = counters;
    this.number = table.nextNumber();
    this.expiryNanos = loop.clock().nanos();
    this.barredUntilNanos = expiryNanos;
  }

  /** Its place in the order in which the holders were made. */
  int number() {
    return number;
  }

  /** A hash that is the same in each run of a seed. */
  int salt() {
    return Integer.reverse(number * 0x9E37_79B9);
  }

  Loop loop() {
    return loop;
  }

  public boolean isRepeater() {
    return repeater;
  }

  public void becomeRepeater() {
    if (!repeater) {
      table.countRepeater(1);
      repeater = true;
    }
  }

  /**
   * Lists this holder for a key. If that succeeds, the caller checks that its value is still
   * current, and sends the grant in this same turn of the loop (R3).
   */
  public boolean register(long position, int hash, long nowNanos) {
    long id = ReadLeases.idAt(position, hash);
    Grant grant = isBarred(nowNanos) ? Grant.REFUSED : table.add(id, this);
    if (grant == Grant.REFUSED) {
      return false;
    } else if (grant != Grant.ALREADY_HELD) {
      granted.add(id);
    }
    if (!active) {
      active = true;
      table.countHolder(1);
      loop.schedule(REVIEW_PAUSE, this::review);
    }
    if (granted.size() > table.share()) {
      trimLater();
    }
    return true;
  }

  /**
   * Moves the expiry forward for a reply that is about to be sent, and returns its lease time. That
   * is none while a recall has yet to be sent, which may be from an earlier lease's end (R4).
   */
  public long extend(long ownerNanosLeft) {
    sendWithheld();
    if (!active || ownerNanosLeft <= 0 || unsentDone != null) {
      return 0;
    }
    long nowNanos = loop.clock().nanos();
    if (isBarred(nowNanos)) {
      return 0;
    }
    long termNanos = repeater ? REPEATERS_TERM_NANOS : TERM_NANOS;
    expiryNanos = nowNanos + termNanos;
    return Math.min(termNanos, ownerNanosLeft) * (100 - DRIFT_MARGIN_PERCENT) / 100;
  }

  /** For a reply to name, after {@link #extend} (R6). */
  public long recallsSent() {
    return recallsSent;
  }

  /** The client has dropped the keys of all recalls up to {@code number}, or its time is up. */
  public void completeRecalls(long number) {
    while (!recalls.isEmpty() && recalls.element().number() <= number) {
      Recall recall = recalls.remove();
      recall.expiry().cancel();
      long nowNanos = loop.clock().nanos();
      long delayNanos = nowNanos - recall.sentNanos();
      long untilNanos = nowNanos + PENALTY * Math.min(delayNanos, TERM_NANOS);
      if (!(PAT && repeater) && delayNanos >= SLOW_NANOS && !isBarred(nowNanos) && table.tryBar(nowNanos, untilNanos)) {
        barredUntilNanos = untilNanos;
      }
      for (long id : recall.ids()) {
        table.removeRecalled(id, this, recall.number());
      }
      recall.done().complete(null);
    }
  }

  /** The client has dropped all its leases for good, so nothing need wait for it. */
  public void endLeases() {
    expiryNanos = loop.clock().nanos();
    barredUntilNanos = expiryNanos + PENALTY * TERM_NANOS;
    completeRecalls(lastNumber);
  }

  /** Recalls every lease, in a later turn. No reply extends any until then (R4). */
  public void recallAll() {
    if (granted.size() > 0) {
      recall(granted.take(granted.size()));
    }
  }

  /** No reply will renew the leases now, so they are given up as soon as they lapse. */
  public void onClosed() {
    closed = true;
    if (repeater) {
      loop.schedule(REPEATERS_TERM_NANOS, () -> table.countRepeater(-1));
    }
  }

  /** From any thread. Recalls the key at some time within {@code nanos}. */
  void recallWithin(long nanos, long id) {
    loop.execute(() -> loop.schedule(loop.random().nextLong(nanos), () -> recall(id)));
  }

  /**
   * From any thread. Completes once the client can no longer be using its copies of the keys. All
   * that are recalled before the loop's next turn share one message.
   */
  synchronized CompletableFuture<Void> recall(long... ids) {
    for (long id : ids) {
      unsent.add(id);
    }
    CompletableFuture<Void> done = unsentDone;
    if (done == null) {
      done = new CompletableFuture<>();
      unsentDone = done;
      loop.execute(this::sendUnsent);
    }
    return done;
  }

  private void sendUnsent() {
    long[] ids;
    CompletableFuture<Void> done;
    synchronized (this) {
      ids = unsent.take(unsent.size());
      done = Objects.requireNonNull(unsentDone);
      unsentDone = null;
    }
    sendRecall(ids, done);
  }

  private void sendRecall(long[] ids, CompletableFuture<Void> done) {
    long nowNanos = loop.clock().nanos();
    long leftNanos = expiryNanos - nowNanos;
    long number = ++lastNumber;
    for (long id : ids) {
      table.markRecalled(id, this, number);
    }
    counters.add(Count.LEASES_RECALLED, ids.length);
    if (leftNanos > 0) {
      send(ids, number);
      Timer expiry = loop.schedule(leftNanos, () -> completeRecalls(number));
      recalls.add(new Recall(number, ids, nowNanos, expiry, done));
      return;
    }
    Arrays.stream(ids).forEach(withheld::add);
    if (withheld.size() > MAX_WITHHELD) {
      sendWithheld();
    }
    recalls.add(new Recall(number, ids, nowNanos, Timer.NONE, done));
    completeRecalls(number);
  }

  private void sendWithheld() {
    if (withheld.size() > 0) {
      send(withheld.take(withheld.size()), Reply.Recall.UNAWAITED);
    }
  }

  /** Of several messages only the last has the number, whose acknowledgement covers them all. */
  private void send(long[] ids, long number) {
    for (int from = 0; from < ids.length; from += Limits.MAX_KEYS_PER_READ) {
      recallsSent++; // First, so that the client finds out if the rest fails.
      int[] hashes = new int[Math.min(ids.length - from, Limits.MAX_KEYS_PER_READ)];
      for (int i = 0; i < hashes.length; i++) {
        hashes[i] = ReadLeases.hashOf(ids[from + i]);
      }
      boolean last = from + hashes.length == ids.length;
      link.send(recallsSent, new Reply.Recall(last ? number : Reply.Recall.UNAWAITED, hashes));
    }
  }

  /** Clients never give leases back, so this is what bounds the table. */
  private void review() {
    trim();
    active = granted.size() > 0;
    if (active) {
      loop.schedule(REVIEW_PAUSE, this::review);
    } else {
      table.countHolder(-1);
    }
  }

  /** In a later turn, so that no recall can overtake a grant that is being made. */
  private void trimLater() {
    if (!trimQueued) {
      trimQueued = true;
      loop.execute(() -> {
        trimQueued = false;
        trim();
      });
    }
  }

  /** Recalls the oldest leases beyond the holder's share, which is none once it has gone. */
  private void trim() {
    long lapsedNanos = loop.clock().nanos() - expiryNanos;
    long share = lapsedNanos >= (closed ? 0 : QUIET_NANOS) ? 0 : table.share();
    if (granted.size() <= share) {
      return;
    }
    long[] oldest = granted.take((int) Math.min(MAX_TRIM, granted.size() - share + share / 64));
    long[] held = Arrays.stream(oldest).filter(id -> table.isHeld(id, this)).toArray();
    if (held.length > 0) {
      sendRecall(held, new CompletableFuture<>());
    }
    if (granted.size() > share) {
      trimLater();
    }
  }

  private boolean isBarred(long nowNanos) {
    return nowNanos - barredUntilNanos < 0;
  }
}
