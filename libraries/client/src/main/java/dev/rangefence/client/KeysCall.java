package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request, for keys of any number of queries, and the taking of its answers. {@link Reads}
 * chooses its server, and makes the next attempt at a key that it does not get.
 */
final class KeysCall extends Call {
  /** A request that has waited this long for its link shows that too many reads are let in. */
  private static final long BACKLOG_NANOS = 100_000_000;

  /** What one client's requests reuse. On the loop. */
  static final class Scratch {
    private final Copy copy = new Copy();

    /** The size of the largest recent request, so that a new one seldom has to grow. */
    private int expectedKeys = 1;
  }

  private final Reads reads;
  private final CopyTable copies;
  private final Counters counters;
  private final Scratch scratch;
  private final Copy copy;
  private final Connection connection;
  private final boolean backup;
  private final long mapEpoch;
  private final List<Fetch> fetches;
  private final AskBatch asks;
  private Source source = Source.UNSENT;
  private int answered;
  private long startedNanos;

  /** From {@link Reads#nextNumber} as it left, or 0. */
  private long leftNumber;

  /** If it asks for one large value in its turn, how long that was said to be. */
  private int largeLength;

  /** False once other attempts have taken over. It may still answer, but retries nothing. */
  private boolean responsible = true;

  KeysCall(Reads reads, Connection connection, boolean backup, long mapEpoch) {
    this.reads = reads;
    this.copies = reads.copies();
    this.counters = reads.counters();
    this.scratch = reads.scratch();
    this.copy = scratch.copy;
    this.connection = connection;
    this.backup = backup;
    this.mapEpoch = mapEpoch;
    this.fetches = new ArrayList<>(scratch.expectedKeys);
    this.asks = new AskBatch(scratch.expectedKeys);
  }

  /** Makes this a hedge, for keys that their owner stays responsible for. */
  void markHedge() {
    responsible = false;
  }

  /** Makes this the request for one large value, whose turn has come. */
  void markLarge(int length) {
    largeLength = length;
  }

  /** 0 unless it is the request for one large value. */
  int largeLength() {
    return largeLength;
  }

  boolean goesTo(Connection server, boolean asBackup) {
    return connection.equals(server) && backup == asBackup;
  }

  boolean hasLeft() {
    return leftNumber != 0;
  }

  boolean leftAfter(Query<?> query) {
    return leftNumber > query.startNumber();
  }

  void start() {
    startedNanos = reads.clock().nanos();
    connection.startRead(this);
  }

  Fetch add(Want want, Fetch.@Nullable Offer offer, boolean hasPermit) {
    synchronized (copies) {
      return addWithCopy(want, offer, hasPermit);
    }
  }

  private Fetch addWithCopy(Want want, Fetch.@Nullable Offer offer, boolean hasPermit) {
    Key key = want.key();
    // A query that confirms its own answer needs no copy, and that is no further read of one.
    long version = want.query().set().version(want.slot());
    int place = version == 0 ? copies.find(key) : CopySlots.NONE;
    Payload held = null;
    if (version == 0 && offer != null && connection.equals(offer.from())) {
      version = offer.version();
      held = offer.value();
    } else if (copies.toRevalidate(key, place, connection.number(), copy)) {
      version = copy.version;
      held = copy.offer();
    }
    Fetch fetch = new Fetch(this, key, version, held, place >= 0, hasPermit);
    fetch.sharers.add(want);
    fetches.add(fetch);
    asks.add(key, version, !backup && copies.wantsLease(key, place));
    if (hasPermit) {
      asks.markRetried();
    }
    return fetch;
  }

  @Override
  boolean full() {
    return largeLength > 0 || fetches.size() >= connection.pipeline().keysPerRequest();
  }

  @Override
  boolean isLarge() {
    return fetches.stream()
        .anyMatch(fetch -> fetch.sharers.stream().anyMatch(want -> want.query().awaitsLarge));
  }

  private void stopGrowing() {
    if (equals(connection.gathering(backup))) {
      connection.gather(backup, null);
    }
  }

  @Override
  Request send() {
    leftNumber = reads.nextNumber();
    stopGrowing();
    scratch.expectedKeys =
        Math.max(fetches.size(), scratch.expectedKeys - scratch.expectedKeys / 4);
    reads.hedges().askedOwner(backup ? 0 : fetches.size());
    copies.leaseAccount().countRequest(fetches.size());
    source = reads.sourceNow(connection);
    long longestNanos = 0;
    for (Fetch fetch : fetches) {
      for (Want want : fetch.sharers) {
        longestNanos = Math.max(longestNanos, want.query().deadlineNanos - sentNanos);
        if (sentNanos - startedNanos > BACKLOG_NANOS) {
          reads.stoodInBacklog(want.query());
        }
      }
    }
    // A backup that stands in would have to read a declined value from storage again.
    boolean smallOnly = backup ? !responsible : largeLength == 0;
    return new Request.Read(
        mapEpoch,
        backup,
        smallOnly,
        !backup && copies.takesLeases(),
        asks,
        connection.deadline(sentNanos + longestNanos));
  }

  @Override
  boolean onReply(Reply reply) {
    if (reply instanceof Reply.Answers part) {
      takeAll(part.answers(), part.simultaneous() ? reads.nextNumber() : Spans.ALONE);
      answered += part.answers().size();
    } else {
      Refusal why = reply instanceof Reply.Refused refused ? refused.why() : Refusal.UNAVAILABLE;
      fetches.forEach(fetch -> onDeclined(fetch, why, ""));
      answered = fetches.size();
    }
    boolean last = answered >= fetches.size();
    if (last) {
      resign();
    }
    return last;
  }

  private void takeAll(AnswerBatch answers, long group) {
    prepareToTake(answers);
    int row = 0;
    try {
      for (; row < answers.size(); row++) {
        take(answers, row, group);
      }
    } finally {
      // Queries that this frame completed have used their values in place. Others copy them.
      for (int taken = 0; taken < row; taken++) {
        for (Want want : fetches.get(answers.index(taken)).sharers) {
          want.query().outliveFrame(want.slot());
        }
      }
    }
  }

  /** The queries have left the processor's cache while they waited. See {@link Touch}. */
  private void prepareToTake(AnswerBatch answers) {
    long touched = 0;
    for (int row = 0; row < answers.size(); row++) {
      Fetch fetch = fetches.get(answers.index(row));
      touched += copies.touchCount(fetch.key.hashCode()) + fetch.sharers.get(0).query().round();
    }
    for (int row = 0; row < answers.size(); row++) {
      Want want = fetches.get(answers.index(row)).sharers.get(0);
      touched += want.query().touch(want.slot());
    }
    Touch.keep(touched);
  }

  private void take(AnswerBatch answers, int row, long group) {
    Fetch fetch = fetches.get(answers.index(row));
    Payload value = answers.value(row);
    if (largeLength == 0) {
      connection.pipeline().answered(value.length());
    }
    counters.valueBytesReceived.add(value.length());
    Copy.endOffer(fetch.held);
    if (answers.kind(row) == AnswerBatch.Kind.DECLINED) {
      if (answers.largeLength(row) > 0) {
        awaitTurn(fetch, answers.largeLength(row));
      } else {
        onDeclined(fetch, answers.refusal(row), answers.cause(row));
      }
      return;
    }
    if (fetch.admitted) {
      reads.servedWithPermit(repliedNanos);
    }
    boolean unchanged = answers.kind(row) == AnswerBatch.Kind.UNCHANGED;
    long version = unchanged ? fetch.version : answers.version(row);
    Invariant.check(!unchanged || version != 0, "a server confirms only what was offered");
    // Null if this confirms the queries' own answer, which then needs no value.
    Payload whole = !unchanged ? value : fetch.held;
    boolean kept = whole != null && learn(fetch, version, whole, answers.leased(row));
    long fromNanos = repliedNanos - answers.ageNanos(row);
    if (kept && version != 0 && copy.sinceNanos - fromNanos < 0) {
      fromNanos = copy.sinceNanos;
    }
    Payload shared = kept ? copy.shared() : null;
    Payload best = shared != null ? shared : whole != null ? whole : value;
    if (fetch.others() > 0 && best.length() > CopyCells.MAX_SMALL_BYTES) {
      best = ReadSet.onHeap(best); // One array for the whole crowd.
    }
    List<Want> followers = reads.end(fetch);
    if (!followers.isEmpty()) {
      passOn(followers, fetch.key, version, ReadSet.onHeap(best), fromNanos);
    }
    for (Want want : fetch.sharers) {
      if (want.needed()) {
        count(want, unchanged);
        want.query().answer(want.slot(), version, best, fromNanos, this, group);
      }
    }
  }

  /** The request left before these reads began, so only a lease makes its answer theirs. */
  private void passOn(List<Want> followers, Key key, long version, Bytes value, long fromNanos) {
    long nowMillis = reads.clock().wallMillis();
    long nowNanos = reads.clock().nanos();
    boolean leased = copies.isLeased(key, nowNanos, nowMillis, copy) && copy.version == version;
    // Between two absences the key may have had a value, so an absence counts from its lease.
    long leasedFromNanos = leased && version == 0 ? copy.sinceNanos : fromNanos;
    Fetch.Offer offer = new Fetch.Offer(connection, version, value);
    for (Want want : followers) {
      if (!leased) {
        reads.route(want, false, offer);
      } else if (want.needed()) {
        counters.countLocalKey();
        copies.leaseAccount().countLocalReads(1, false);
        want.query().answerByLease(want.slot(), version, value, leasedFromNanos, nowNanos, this);
      }
    }
  }

  private boolean learn(Fetch fetch, long version, Payload value, boolean leased) {
    Want first = fetch.sharers.get(0);
    Key key = fetch.key;
    boolean copied = fetch.copied || (first.round() > 1 && copies.find(key) != CopySlots.NONE);
    float earlierReads = copied ? 0 : copies.countMiss(key.hashCode()) + fetch.others();
    if (leased && !copied) {
      earlierReads = Math.max(earlierReads, copies.readsToGetIn()); // R5
    }
    if (!copied && !copies.mayAdmit(value.length(), earlierReads)) {
      return false;
    }
    // R3: the only place where a key gains a lease, in the order of the link's recalls.
    LeaseTerm granted = leased ? connection.leaseTerm() : null;
    boolean lent = fetch.others() == 0 && first.needed() && !first.query().set().holdsValues();
    return copies.learn(
        key, version, value, lent, earlierReads, repliedNanos, source, granted, copy);
  }

  private void count(Want want, boolean revalidated) {
    if (!want.query().set().isAnswered(want.slot())) {
      (revalidated ? counters.revalidated : counters.sentWhole).add(1);
      counters.throughBackup.add(backup ? 1 : 0);
    }
  }

  /** An owner that was taken for silent has the value at hand, where its backup may take long. */
  private void awaitTurn(Fetch fetch, int length) {
    List<Want> followers = reads.end(fetch);
    for (List<Want> wants : List.of(fetch.sharers, followers)) {
      for (Want want : wants) {
        if ((responsible || !backup) && want.needed()) {
          reads.awaitLarge(connection, want, length);
        }
      }
    }
  }

  private void onDeclined(Fetch fetch, Refusal why, String cause) {
    List<Want> followers = reads.end(fetch);
    for (Want want : fetch.sharers) {
      if (responsible && want.needed()) {
        reads.declined(want, connection, backup, mapEpoch, why, cause);
      }
    }
    followers.forEach(reads::route);
  }

  @Override
  void onStall() {
    if (!backup) {
      fetches.forEach(fetch -> reads.hedge(connection, fetch));
    }
  }

  @Override
  void onSilence(Failure why) {
    onLost(why);
  }

  @Override
  void onLost(Failure why) {
    if (responsible) {
      List<Want> wants = new ArrayList<>();
      for (Fetch fetch : fetches) {
        wants.addAll(fetch.sharers);
        wants.addAll(reads.end(fetch));
      }
      resign();
      wants.forEach(want -> reads.lost(want, why));
    }
  }

  /** Followers do not keep it open, or they would wait for ever behind an answer that is stuck. */
  @Override
  boolean abandoned() {
    for (Fetch fetch : fetches) {
      for (Want want : fetch.sharers) {
        if (want.needed()) {
          return false;
        }
      }
    }
    for (Fetch fetch : fetches) {
      List<Want> followers = reads.end(fetch);
      if (!followers.isEmpty()) {
        // In a task of its own, since the connection is going over its calls.
        reads.loop().execute(() -> followers.forEach(reads::route));
      }
    }
    resign();
    return true;
  }

  private void resign() {
    stopGrowing();
    boolean heldAPlace = responsible && largeLength > 0;
    responsible = false;
    if (heldAPlace) {
      reads.largeEnded(connection, largeLength);
    }
  }
}
