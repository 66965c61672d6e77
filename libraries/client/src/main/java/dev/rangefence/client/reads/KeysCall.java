package dev.rangefence.client.reads;

import dev.rangefence.client.copies.Copy;
import dev.rangefence.client.copies.CopySlots;
import dev.rangefence.client.copies.CopyTable;
import dev.rangefence.client.copies.LeaseTerm;
import dev.rangefence.client.copies.PageNames;
import dev.rangefence.client.copies.Source;
import dev.rangefence.client.links.Call;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Counters;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request, for keys of any number of queries, and the taking of its answers. {@link Reads}
 * chooses its server, and makes the next attempt at a key that it does not get.
 */
final class KeysCall extends Call {
  /** Sending so much again costs as much as a further exchange. */
  private static final int COSTLY_BYTES = 64 << 10;

  /** A request that has had no reply for so long beyond two round trips stands in a queue. */
  private static final long QUEUED_NANOS = 5_000_000;

  /** Queries that share so long a value share its array too. A shorter one is lent to each. */
  private static final int COPIED_ONCE_BYTES = 4096;

  /** Bounds the queries that one reply ends. */
  private static final int MAX_SHARERS = 1024;

  /** What one client's requests reuse. On the loop. */
  static final class Scratch {
    private final Copy copy = new Copy();

    final Fetches fetches = new Fetches();
    final WarrantyTerm warranty = new WarrantyTerm();

    /** The size of the largest recent request, so that a new one seldom has to grow. */
    private int expectedKeys = 1;
  }

  private final Reads reads;
  private final CopyTable copies;
  private final Counters counters;
  private final Scratch scratch;
  private final Copy copy;
  private final Connection connection;
  private final boolean deputy;
  private final long mapEpoch;
  private final ArrayList<Want> wants;
  private final AskBatch asks;
  private final int seat;
  private Source source = Source.UNSENT;
  private int answered;
  private int sharers;
  private boolean hasLeft;
  private boolean heard;
  private boolean takingReply;
  private boolean hasPages;
  private boolean wantsPageAges;
  private boolean hasSnapshots;
  private boolean readsInPlace;

  /** Of the reply in hand. */
  private int warrantyNanos;

  private @Nullable Query<?> lastQuery;

  /** The latest of its queries' deadlines. */
  private long deadlineNanos;

  /** If it asks for one large value in its turn, how long that was said to be. */
  private int largeLength;

  /** False once other attempts have taken over. It may still answer, but retries nothing. */
  private boolean responsible = true;

  KeysCall(Reads reads, Connection connection, boolean deputy, long mapEpoch) {
    this.reads = reads;
    this.copies = reads.copies();
    this.counters = reads.counters();
    this.scratch = reads.scratch();
    this.copy = scratch.copy;
    this.connection = connection;
    this.deputy = deputy;
    this.mapEpoch = mapEpoch;
    this.wants = new ArrayList<>(scratch.expectedKeys);
    this.asks = new AskBatch(scratch.expectedKeys);
    this.seat = scratch.fetches.seat(this);
  }

  boolean isToDeputy() {
    return deputy;
  }

  /** Its server, unless that is asked as a deputy or for one large value. */
  @Nullable Connection ordinaryServer() {
    return deputy || full() ? null : connection;
  }

  /** Makes this a second read, for keys that their owner stays responsible for. */
  void markSecond() {
    responsible = false;
  }

  /** Makes this the request for one large value, whose turn has come. */
  void markLarge(int length) {
    largeLength = length;
  }

  void start() {
    try {
      connection.startRead(this);
    } catch (OutOfMemoryError full) {
      stopGrowing(); // It may never leave.
      throw full;
    }
  }

  void add(Query<?> query, int slot, Key key, int refusals) {
    if (!query.equals(lastQuery)) {
      lastQuery = query;
      queries++;
      hasSnapshots |= query.needsAges();
      readsInPlace |= query.readsInPlace;
      joinedNanos = query.startNanos();
      if (wants.isEmpty() || query.deadlineNanos - deadlineNanos > 0) {
        deadlineNanos = query.deadlineNanos;
      }
    }
    if (PageNames.isPage(key)) {
      hasPages = true;
      wantsPageAges |= query.needsAges();
    }
    int same = scratch.fetches.indexOf(key.hashCode());
    if (mayShare(same, key) && !query.hasPermit()) {
      wants.set(same, wants.get(same).sharedWith(query, slot, refusals, false));
      sharers++;
      return;
    }
    // A query that confirms its own answer needs no copy, and that is no further read of one.
    long toConfirm = query.set().version(slot);
    int place = toConfirm == 0 ? copies.find(key) : CopySlots.NONE;
    boolean offers = copies.toRevalidate(key, place, connection.number(), copy);
    Payload held = offers ? copy.offer() : null;
    if (!deputy && toConfirm == 0 && copies.keepsCopies()) {
      scratch.fetches.asked(key.hashCode(), seat, wants.size());
    }
    // In this order, a failed allocation cannot leave the two lists out of step.
    Want want = new Want(query, slot, refusals, held, key.hashCode(), place >= 0);
    wants.ensureCapacity(wants.size() + 1);
    boolean crowded = !deputy && reads.router().crowded().has(key);
    boolean wantsLease =
        crowded ? copies.wantsLeaseInACrowd(key, place) : !deputy && copies.wantsLease(key, place);
    asks.add(key, offers ? copy.version : toConfirm, wantsLease);
    wants.add(want);
    if (crowded) {
      asks.markCrowded();
    }
    if (query.hasPermit()) {
      asks.markRetried();
    }
  }

  /** Has the deputy answer it even beyond its budget for second reads. */
  void insistOnLastKey() {
    asks.markRetried();
  }

  /**
   * Whether the key is at {@code index}, and any answer yields its value. The longer requests wait,
   * the more they share, so a hot key costs less as the load rises.
   */
  private boolean mayShare(int index, Key key) {
    return !deputy
        && index >= 0
        && index < wants.size()
        && wants.get(index).keyHash() == key.hashCode()
        && sharers < MAX_SHARERS
        && (wants.get(index).held() != null || asks.heldVersion(index) == 0)
        && asks.key(index).equals(key);
  }

  /**
   * Has a read wait for this request, which left before it began, if that spares the server more
   * than it delays the read. The answer may be older than such a <em>follower</em>. So it takes
   * only a copy that is leased by then (R1), and otherwise asks with the other followers. That
   * request leaves after it began, so it never follows twice.
   */
  boolean tryFollow(Connection server, Query<?> query, int slot, int refusals) {
    Key key = query.set().key(slot);
    int index = scratch.fetches.indexOf(key.hashCode());
    boolean follows =
        server.equals(connection)
            && mayShare(index, key)
            && mayLead(query)
            && isWorthAwaiting(index, query.startNanos() - sentNanos);
    if (follows) {
      wants.set(index, wants.get(index).sharedWith(query, slot, refusals, true));
      sharers++;
    }
    return follows;
  }

  private boolean mayLead(Query<?> query) {
    long startNanos = query.startNanos();
    return hasLeft
        && responsible
        && !takingReply // The clocks of the reply must be later than a follower's start.
        && query.round() == 1
        && !query.hasPermit()
        && startNanos - sentNanos >= 0
        && deadlineNanos - startNanos >= (query.deadlineNanos - startNanos) / 2;
  }

  private boolean isWorthAwaiting(int index, long outNanos) {
    Payload held = wants.get(index).held();
    return held == null
        || held.length() >= COSTLY_BYTES
        || asks.wantsLease(index)
        || (!heard && outNanos > QUEUED_NANOS + 2 * connection.window().fastestReplyNanos());
  }

  private void forEachWant(Consumer<Want> action) {
    for (Want last : wants) {
      for (Want want = last; want != null; want = want.sharer()) {
        action.accept(want);
      }
    }
  }

  @Override
  public boolean full() {
    return largeLength > 0 || wants.size() >= connection.window().keysPerRequest();
  }

  @Override
  public int keys() {
    return wants.size();
  }

  @Override
  public boolean keepsValues() {
    return !readsInPlace;
  }

  @Override
  public int missedKeys() {
    return heard ? wants.size() - answered : 0;
  }

  @Override
  public long largeBytes() {
    // It may stand behind any number of others' large values, in the server's memory for replies.
    return wants.stream().anyMatch(Want::awaitsLarge) ? Limits.MAX_VALUE_BYTES : 0;
  }

  private void stopGrowing() {
    if (equals(connection.gathering(deputy))) {
      connection.gather(deputy, null);
    }
  }

  @Override
  public Request send() {
    hasLeft = true;
    lastQuery = null;
    stopGrowing();
    scratch.expectedKeys = Math.max(wants.size(), scratch.expectedKeys - scratch.expectedKeys / 4);
    reads.secondReads().askedOwner(deputy ? 0 : wants.size());
    copies.leaseAccount().countRequest(wants.size());
    source = new Source(connection.number(), reads.router().opened());
    // A deputy that stands in would have to read a declined value from storage again.
    boolean smallOnly = deputy ? !responsible : largeLength == 0;
    long leftMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - reads.clock().nanos()) + 1;
    Request.Read read =
        new Request.Read(
            mapEpoch,
            deputy,
            smallOnly,
            !deputy && copies.takesLeases(),
            asks,
            (int) Math.min(Request.Read.NO_TIMEOUT, leftMillis),
            hasSnapshots && !deputy ? scratch.warranty.nanos(sentNanos) : 0);
    return hasPages ? reads.pageAsks().toRequest(read, wantsPageAges) : read;
  }

  @Override
  public boolean onReply(Reply reply) {
    heard = true;
    takingReply = true;
    if (reply instanceof Reply.Answers part) {
      warrantyNanos = part.warrantyNanos();
      takeAll(part.answers(), part.simultaneous() ? reads.nextNumber() : Spans.ALONE);
      answered += part.answers().size();
    } else {
      Refusal why = reply instanceof Reply.Refused refused ? refused.why() : Refusal.UNAVAILABLE;
      String cause = reply instanceof Reply.Refused refused ? refused.cause() : "";
      forEachWant(want -> onDeclined(want, why, cause));
      answered = wants.size();
    }
    takingReply = false;
    boolean last = answered >= wants.size();
    if (last) {
      resign();
    }
    return last;
  }

  @Override
  public long trueUntilNanos() {
    return sentNanos + warrantyNanos;
  }

  private void takeAll(AnswerBatch answers, long group) {
    prepareToTake(answers);
    int row = 0;
    try {
      for (; row < answers.size(); row++) {
        take(answers, row, group);
      }
    } finally {
      try {
        outliveFrame(answers, Math.min(row + 1, answers.size()));
      } finally {
        answers.endLoans();
      }
    }
  }

  /** Queries that this frame completed have used their values in place. Others copy them. */
  private void outliveFrame(AnswerBatch answers, int rows) {
    for (int row = 0; row < rows; row++) {
      for (Want want = wants.get(answers.index(row)); want != null; want = want.sharer()) {
        want.outliveFrame();
      }
    }
  }

  /** The queries have left the processor's cache while they waited. See {@link Touch}. */
  private void prepareToTake(AnswerBatch answers) {
    long touched = 0;
    for (int row = 0; row < answers.size(); row++) {
      Want want = wants.get(answers.index(row));
      touched += copies.touchCount(want.keyHash()) + want.query().round();
    }
    for (int row = 0; row < answers.size(); row++) {
      Want want = wants.get(answers.index(row));
      touched += want.query().touch(want.slot());
    }
    Touch.keep(touched);
  }

  private void take(AnswerBatch answers, int row, long group) {
    int index = answers.index(row);
    Want want = wants.get(index);
    scratch.fetches.answered(want.keyHash(), seat, index);
    Payload value = answers.value(row);
    if (largeLength == 0) {
      connection.window().answered(value.length());
    }
    counters.valueBytesReceived.add(Compression.storedLength(Compression.header(value)));
    if (answers.kind(row) == AnswerBatch.Kind.DECLINED) {
      takeDeclined(want, answers, row);
      return;
    }
    boolean unchanged = answers.kind(row) == AnswerBatch.Kind.UNCHANGED;
    long version = unchanged ? asks.heldVersion(index) : answers.encodedVersion(row);
    Invariant.check(!unchanged || version != 0, "a server confirms only what was offered");
    // Null if this confirms the query's own answer, which then needs no value.
    Payload whole = unchanged ? want.held() : value;
    if (unchanged && whole != null) {
      whole = copies.confirmed(asks.key(index), whole, copy);
      if (whole == null) {
        askAgain(want);
        return;
      }
    }
    boolean kept =
        whole != null && learn(want, asks.key(index), version, whole, answers.leased(row));
    long fromNanos = repliedNanos - answers.ageNanos(row);
    if (kept && copy.sinceNanos - fromNanos < 0 && !PageNames.mayReturn(asks.key(index), version)) {
      fromNanos = copy.sinceNanos;
    }
    Payload best = whole != null ? whole : value;
    if (want.sharer() != null && best.length() >= COPIED_ONCE_BYTES) {
      best = ReadSet.onHeap(best);
    }
    for (Want each = want; each != null; each = each.sharer()) {
      if (each.follows()) {
        answerFollower(each, asks.key(index));
      } else if (each.needed()) {
        count(each, unchanged);
        if (deputy && !responsible) {
          reads.secondReads().onWin();
        }
        if (group == Spans.ALONE) {
          reads.admission().missed(each.query()); // Hits come in frames that are of one instant.
          noteIfFleeting(version);
        }
        each.query().answer(each.slot(), version, best, fromNanos, this, group);
      }
      if (each.query().done()) {
        each.letGo(); // At once, as one frame can end a thousand queries.
      }
    }
  }

  private void noteIfFleeting(long version) {
    if (Fronted.isFleeting(version)) {
      reads.lastToReadSql = connection;
    }
  }

  private void answerFollower(Want follower, Key key) {
    if (follower.needed() && copies.isLeased(key, repliedNanos, repliedMillis, copy)) {
      count(follower, true);
      follower.query().answer(follower.slot(), copy, this);
    } else {
      routeAgain(follower);
    }
  }

  private void takeDeclined(Want want, AnswerBatch answers, int row) {
    for (Want each = want; each != null; each = each.sharer()) {
      if (answers.largeLength(row) > 0) {
        awaitTurn(each, answers.largeLength(row));
      } else {
        onDeclined(each, answers.refusal(row), answers.cause(row));
      }
    }
  }

  /** The copy that was offered has left the table, so the next request offers none. */
  private void askAgain(Want last) {
    for (Want want = last; want != null; want = want.sharer()) {
      routeAgain(want);
    }
  }

  private void routeAgain(Want want) {
    if (responsible && want.needed()) {
      reads.route(want.query(), want.slot(), want.refusals(), false);
    }
  }

  private boolean learn(Want want, Key key, long version, Payload value, boolean leased) {
    boolean copied = want.copied() || (want.round() > 1 && copies.find(key) != CopySlots.NONE);
    float earlierReads = copied ? 0 : copies.countMiss(want.keyHash());
    for (Want other = want.sharer(); other != null && !copied; other = other.sharer()) {
      earlierReads = copies.countMiss(want.keyHash());
    }
    if (leased && !copied) {
      earlierReads = Math.max(earlierReads, copies.readsToGetIn()); // R5
    }
    if (!copied && !copies.mayAdmit(Compression.header(value), earlierReads)) {
      return false;
    }
    // R3: the only place where a copy gains a lease, in the order of the link's recalls.
    LeaseTerm granted = leased ? connection.leaseTerm() : null;
    return copies.learn(key, version, value, earlierReads, repliedNanos, source, granted, copy);
  }

  private void count(Want want, boolean revalidated) {
    if (!want.query().set().isAnswered(want.slot())) {
      (revalidated ? counters.revalidated : counters.sentWhole).add(1);
      counters.throughBackup.add(deputy ? 1 : 0);
    }
  }

  /** An owner that was taken for silent has the value at hand, where its deputy may take long. */
  private void awaitTurn(Want want, int length) {
    if ((responsible || !deputy) && want.needed()) {
      want.query().announce(want.slot(), length);
      reads.awaitLarge(connection, want, length);
    }
  }

  private void onDeclined(Want want, Refusal why, String cause) {
    if (want.follows() && why != Refusal.OVERLOADED) {
      routeAgain(want); // The cause may have passed before it began.
    } else if (responsible && want.needed()) {
      reads.declined(want, connection, deputy, mapEpoch, why, cause);
    }
  }

  @Override
  public void onSlow() {
    forEachWant(want -> {
      if (!deputy && largeLength == 0 && want.needed()) {
        reads.askSecond(connection, want.query(), want.slot());
      }
    });
  }

  @Override
  public void onMute() {
    onSlow();
  }

  @Override
  public void onSilence(Failure why) {
    onLost(why);
  }

  @Override
  public void onLost(Failure why) {
    if (responsible) {
      resign();
      forEachWant(want -> reads.lost(want, why));
    }
  }

  @Override
  public boolean abandoned() {
    for (Want last : wants) {
      for (Want want = last; want != null; want = want.sharer()) {
        if (want.needed()) {
          return false;
        }
      }
    }
    resign();
    return true;
  }

  private void resign() {
    scratch.fetches.leave(seat, this);
    stopGrowing();
    if (responsible && deputy) {
      reads.leftDeputy(wants.size());
    }
    boolean heldAPlace = responsible && largeLength > 0;
    responsible = false;
    if (heldAPlace) {
      reads.largeEnded(connection, largeLength);
    }
  }
}
