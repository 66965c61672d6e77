package dev.rangefence.cache.session;

import dev.rangefence.cache.crowds.RepeatedKey;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Splices;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stored;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One multi-key read, on its link's loop. Hits are answered here and now, a frame at a time, and
 * each frame checks the lease once, after its lookups (C1). A frame of hits is as of one instant
 * (S3). Every other key goes to its own loop and is answered by {@link LateAnswers}. Nothing here
 * ever writes to the cache.
 *
 * <p>No value waits on the heap for a client that is slow to read: the key is looked up again once
 * the link has room.
 */
final class ReadCall {
  private static final int FRAME_BYTES = 768 << 10;
  private static final int SCARCE_FRAME_BYTES = 32 << 10;

  /** A frame of several packets gains little by waiting for others, so it may leave uncopied. */
  private static final int SPLICED_FRAME_BYTES = 128 << 10;

  private static final int OVERHEAD_BYTES_PER_KEY = 64;
  private static final int SAMPLE_ONE_IN = 64;

  /** How many misses may be out once their values have begun to arrive faster than they leave. */
  private static final int MISSES_WHEN_SLOW = 2;

  /** Storage mostly answers sooner than this, which saves the receipt's message and wake-up. */
  private static final long RECEIPT_NANOS = 1_000_000;

  /** A repeater's readers wait for the owner too, and a receipt each would double its messages. */
  private static final long REPEATERS_RECEIPT_NANOS = 10_000_000;

  /** What a frame is made in. Each thread has one, so a hit makes no garbage. */
  private record Scratch(
      AskTable keys, AnswerBatch answers, WantedSpacing spacing, Splices splices) {
    static Scratch create() {
      Splices splices = new Splices();
      AnswerBatch answers = new AnswerBatch((at, out) -> Entry.writeAnswer(at, out, splices));
      return new Scratch(new AskTable(), answers, new WantedSpacing(), splices);
    }
  }

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::create);

  private final ClientSession session;
  private final Shared shared;
  private final Link<CacheMessage> link;
  private final long call;
  private final Request.Read request;
  private final AskBatch asks;
  private final AskedPages pages;
  private final Rows rows;
  private final BitSet toLookUp;
  private Timer receipt = Timer.NONE;
  private int missesAllowed = Integer.MAX_VALUE;
  private int missesOut;
  private int nextSample;
  private boolean awaitingRoom;
  private long receiptNanos = RECEIPT_NANOS;
  private boolean replied;
  private boolean timed;
  private long startNanos;
  private long heldBytes;

  ReadCall(ClientSession session, long call, Request.Read request, AskedPages pages) {
    this.pages = pages;
    this.session = session;
    this.shared = session.shared();
    this.link = session.link();
    this.call = call;
    this.request = request;
    this.asks = request.asks();
    this.rows = new Rows(session, request);
    this.toLookUp = new BitSet(asks.size());
  }

  void start() {
    int size = asks.size();
    shared.counters().add(Count.READS, size - pages.count());
    nextSample = link.loop().random().nextInt(SAMPLE_ONE_IN);
    timed = nextSample == 0;
    startNanos = shared.clock().nanos();
    toLookUp.set(0, size);
    resume();
  }

  /** Before each frame, since a read may have waited for room while its user lost a right. */
  private void declineForbidden() {
    if (session.permission().mayReadEveryKey()) {
      return;
    }
    AnswerBatch refusals = new AnswerBatch(0);
    List<Key> keys = asks.keys();
    for (int index = toLookUp.nextSetBit(0); index >= 0; index = toLookUp.nextSetBit(index + 1)) {
      Key key = keys.get(index);
      if (!session.permission().mayRead(key)) {
        toLookUp.clear(index);
        refusals.declined(index, Refusal.FORBIDDEN);
      } else if (request.deputy()) {
        session.permission().noteDeputyRead(key.position());
      }
    }
    if (refusals.size() > 0) {
      session.permission().noteDenial(request);
      send(refusals, 0, promptTrace());
    }
  }

  void resume() {
    awaitingRoom = false;
    advance();
    if (!replied && !awaitingRoom) {
      receipt.cancel();
      receipt = link.loop().schedule(receiptNanos, this::sendReceipt);
    }
  }

  /** The client takes a read with no reply for a queue at the server, and holds others back. */
  private void sendReceipt() {
    send(new AnswerBatch(0), 0, promptTrace());
  }

  private void advance() {
    while (!toLookUp.isEmpty()
        && missesOut < missesAllowed
        && !awaitingRoom
        && !session.isClosed()) {
      declineForbidden();
      if (toLookUp.isEmpty()) {
        break;
      } else if (link.writable()) {
        sendFrame();
      } else if (mayWait()) {
        awaitingRoom = true;
        session.awaitRoom(this);
      } else {
        dispatch(table(), (BitSet) toLookUp.clone(), false);
        toLookUp.clear();
      }
    }
    if (heldBytes > 0 && missesOut == 0 && !awaitingRoom) {
      session.shards().waitingRequests().release(heldBytes);
      heldBytes = 0;
    }
    if (timed && missesOut == 0 && toLookUp.isEmpty()) {
      shared.readLatencies().stop(startNanos);
    }
  }

  /** A read that cannot be answered at once keeps all of its keys on the heap until it is. */
  private boolean mayWait() {
    if (heldBytes == 0) {
      asks.keep();
      long bytes = asks.bytes() + (long) OVERHEAD_BYTES_PER_KEY * asks.size();
      heldBytes = session.shards().waitingRequests().tryTake(bytes) ? bytes : 0;
    }
    return heldBytes > 0;
  }

  /** The keys, until this thread turns to another read. */
  private AskTable table() {
    AskTable keys = SCRATCH.get().keys();
    asks.copyTo(keys);
    return keys;
  }

  private void sendFrame() {
    int frameBytes = link.hasRoomFor(FRAME_BYTES) ? FRAME_BYTES : SCARCE_FRAME_BYTES;
    AskTable keys = table();
    AnswerBatch answers = SCRATCH.get().answers().clear();
    sample(keys);
    BitSet misses = new BitSet();
    int missCount = 0;
    long instantNanos = shared.clock().nanos();
    Grants grants = new Grants(session, request, startNanos);
    grants.warrant(keys, instantNanos);
    try (Hits hits = shared.hits()) {
      Frame frame = new Frame(session, keys, hits, grants, rows, answers, instantNanos);
      int index = toLookUp.nextSetBit(0);
      while (index >= 0 && frame.bytes() < frameBytes && missesOut + missCount < missesAllowed) {
        if (!tryHit(frame, index)) {
          misses.set(index);
          missCount++;
        }
        index = toLookUp.nextSetBit(index + 1);
      }
      toLookUp.clear(0, index < 0 ? keys.size() : index);
      long leaseNanosLeft = hits.leaseNanosLeft();
      if (leaseNanosLeft <= 0) {
        for (int row = 0; row < answers.size(); row++) {
          misses.set(answers.index(row));
        }
      } else if (answers.size() > 0) {
        sendHits(frame, answers, instantNanos, leaseNanosLeft);
      }
    }
    if (!misses.isEmpty()) {
      dispatch(keys, misses, mayWait());
    }
  }

  private boolean tryHit(Frame frame, int index) {
    if (pages.isAt(index)) {
      return frame.tryPage(index, pages);
    }
    return asks.isCrowded(index) ? frame.tryCrowdedKey(index) : frame.tryKey(index);
  }

  /** While the values are still pinned. */
  private void sendHits(Frame frame, AnswerBatch answers, long instantNanos, long leaseNanosLeft) {
    shared.counters().add(Count.HITS, answers.size() - frame.pages());
    shared.counters().add(Count.LISTING_HITS, frame.pages());
    long spacingNanos = SCRATCH.get().spacing().nanos(shared.clock(), instantNanos);
    long trace = Trace.withSpacing(promptTrace(), spacingNanos);
    Reply reply = reply(answers, true, leaseNanosLeft, trace, frame.warrantyNanos(leaseNanosLeft));
    if (frame.bytes() < SPLICED_FRAME_BYTES) {
      link.send(call, reply);
    } else {
      link.send(call, reply, SCRATCH.get().splices());
    }
  }

  /** A repeater reports its reads to the owner instead. */
  private void sample(AskTable keys) {
    for (; nextSample < keys.size(); nextSample += SAMPLE_ONE_IN) {
      if (!isCrowded(nextSample)
          || shared.ownership().tenureAt(keys.position(nextSample)) != null) {
        shared.samples().record(keys.copyKey(nextSample), SAMPLE_ONE_IN);
      }
    }
  }

  private boolean isCrowded(int index) {
    return asks.isCrowded(index) && !pages.isAt(index);
  }

  /** A miss would cost its owner a receipt too, and wait for storage behind the whole crowd. */
  private boolean isSentAway(AskTable keys, int index) {
    return !request.deputy()
        && !asks.isCrowded(index)
        && !pages.isAt(index)
        && session.crowding().sendsAway(keys.hash(index), startNanos);
  }

  private void dispatch(AskTable keys, BitSet misses, boolean mayWait) {
    AnswerBatch refusals = new AnswerBatch(0);
    LongPredicate overloaded = session.shards().overloadedPositions(link.loop());
    boolean overBudget =
        request.isHedge()
            && !session.shards().hedges().tryTake(misses.cardinality(), shared.clock().nanos());
    for (int index = misses.nextSetBit(0); index >= 0; index = misses.nextSetBit(index + 1)) {
      Key key = keys.copyKey(index);
      boolean owned = shared.ownership().tenureAt(key.position()) != null;
      RepeatedKey repeated =
          !owned && isCrowded(index) ? session.crowding().repeater().find(key) : null;
      if (repeated != null && mayWait) {
        missesOut++;
        receiptNanos = REPEATERS_RECEIPT_NANOS;
        repeated.read(new Miss(index, key, keys.heldVersion(index), keys.wantsLease(index)));
      } else if (!owned
          && !request.deputy()
          && !isCrowded(index)
          && shared.ownership().isElsewhere(key, request.mapEpoch())) {
        shared.counters().add(Count.REDIRECTS);
        refusals.declined(index, Refusal.WRONG_OWNER);
      } else if (owned && isSentAway(keys, index)) {
        refusals.declined(index, Refusal.CROWDED);
      } else if (overBudget && !keys.isRetried(index)) {
        refusals.declined(index, Refusal.OVERLOADED); // Not counted as shed: its owner answers.
      } else if (mayWait && pages.isAt(index)) {
        missesOut++;
        pages.list(
            index, session, new Miss(index, key, keys.heldVersion(index), keys.wantsLease(index)));
      } else if (!mayWait || (!keys.isRetried(index) && overloaded.test(key.position()))) {
        shared.counters().add(Count.SHED);
        refusals.declined(index, Refusal.OVERLOADED);
      } else {
        missesOut++;
        session
            .shards()
            .read(key, new Miss(index, key, keys.heldVersion(index), keys.wantsLease(index)));
      }
    }
    if (refusals.size() > 0) {
      send(refusals, 0, promptTrace());
    }
  }

  /** For answers that are no frame of hits. */
  private void send(AnswerBatch answers, long leaseNanosLeft, long trace) {
    link.send(call, reply(answers, false, leaseNanosLeft, trace, 0));
  }

  /** A grant counts only together with the lease time in its frame, which may be none. */
  private Reply reply(
      AnswerBatch answers,
      boolean simultaneous,
      long leaseNanosLeft,
      long trace,
      int warrantyNanos) {
    noteReply();
    rows.count();
    return new Reply.Answers(
        session.mapEpoch(),
        session.extendLeases(leaseNanosLeft),
        simultaneous,
        trace,
        answers,
        session.holder().recallsSent(),
        warrantyNanos,
        session.crowding().takeVerdicts());
  }

  /** For what is answered at once. Clients size their windows by the loop's delay. */
  private long promptTrace() {
    return Trace.of(startNanos, Trace.Wait.NOTHING, session.loopDelay().nanos(startNanos));
  }

  private void noteReply() {
    replied = true;
    receipt.cancel();
  }

  /** A key of this read that was not a hit. */
  final class Miss implements Reader {
    private final int index;
    private final Key key;
    private final long heldVersion;
    private final boolean wantsLease;
    private final boolean crowded;
    private final long bound;
    private volatile Trace.Wait wait = Trace.Wait.NOTHING;

    /** Set before a page is found, and read after that. */
    private @Nullable BooleanSupplier offerStands;

    Miss(int index, Key key, long heldVersion, boolean wantsLease) {
      this.index = index;
      this.key = key;
      this.heldVersion = heldVersion;
      this.wantsLease = wantsLease;
      this.crowded = isCrowded(index);
      this.bound = shared.ownership().lastVersion(key.position());
    }

    @Override
    public Version held() {
      return new Version(heldVersion);
    }

    @Override
    public long nanosLeft(long nowNanos) {
      return session.isClosed()
          ? 0
          : TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis()) - (nowNanos - startNanos);
    }

    @Override
    public boolean sparesTheOwner() {
      return crowded;
    }

    @Override
    public void waitsFor(Trace.Wait wait) {
      this.wait = wait;
    }

    @Override
    public void found(Stored stored, long sinceNanos) {
      session.lateAnswers().add(this, stored, sinceNanos);
    }

    @Override
    public void declined(Decline why) {
      link.loop()
          .execute(() -> {
            send(new AnswerBatch(1).declined(index, why.refusal(), why.cause()), 0, trace());
            done();
          });
    }

    Key key() {
      return key;
    }

    boolean isPage() {
      return pages.isAt(index);
    }

    boolean wantsLease() {
      return wantsLease;
    }

    void mayLeaseWhile(BooleanSupplier stands) {
      offerStands = stands;
    }

    /** Refuses it, and says so, if its user has lost the key meanwhile. */
    boolean declineIfForbidden() {
      if (!session.permission().mayRead(key)) {
        session.permission().noteDenial(request);
        send(new AnswerBatch(1).declined(index, Refusal.FORBIDDEN), 0, trace());
        return true;
      }
      return false;
    }

    /** For a reply that is about to be sent. */
    Reply.Asker asker() {
      noteReply();
      return new Reply.Asker(call, index, trace());
    }

    private long trace() {
      return Trace.of(startNanos, wait, shared.clock().nanos() - startNanos);
    }

    /** Drops the answer for want of room on the link. */
    void lookAgain() {
      toLookUp.set(index);
      missesAllowed = MISSES_WHEN_SLOW;
    }

    void deliver(Stored stored, long ageNanos) {
      AnswerBatch one = new AnswerBatch(1);
      Grants grants = new Grants(session, request, startNanos);
      try (Hits hits = shared.hits()) {
        boolean leased =
            isPage()
                ? offerStands != null && grants.leasePage(key, offerStands)
                : grants.isToLease(index, key.hashCode(), wantsLease, false, ageNanos)
                    && lease(grants, stored.version().value(), hits);
        rows.add(one, index, heldVersion, stored, bound, leased, ageNanos);
        send(one, hits.leaseNanosLeft(), trace());
      }
    }

    private boolean lease(Grants grants, long version, Hits hits) {
      RepeatedKey repeated = isCrowded(index) ? session.crowding().repeater().find(key) : null;
      return grants.lease(alone(), 0, version, hits)
          || (repeated != null && grants.sublet(repeated, key.position(), key.hashCode(), version));
    }

    private AskTable alone() {
      AskTable table = SCRATCH.get().keys();
      table.clear();
      table.add(key(), 0, true);
      return table;
    }

    void done() {
      missesOut--;
      advance();
    }
  }
}
