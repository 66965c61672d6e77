package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks servers for the keys of queries. Keys for one server share a request until it leaves,
 * whichever queries they belong to: at the end of the loop's turn, or later if the server is
 * behind.
 *
 * <p>A key goes to its owner, or to its backup while the owner is silent (C2), or to both while it
 * is slow. Any answer is fresh, because its request left after the query began. So a key may be
 * asked for twice, and the first answer wins. For the same reason a key never joins a request that
 * has already left.
 */
final class Reads {
  /** Bounds what this client adds to storage's load when it takes a slow owner for a dead one. */
  private static final int MAX_KEYS_AT_BACKUPS = 2048;

  private static final int LAST_INDEXES = 256;

  /** Bounds the queries that one reply ends. */
  private static final int MAX_SHARERS = 1024;

  private static final Failure BACKUPS_FULL =
      new Failure(Reason.OVERLOADED, "its owner is out, and too many reads wait for backups");

  /**
   * One attempt at one key or page, for one round of a query.
   *
   * @param held the value of the copy whose version it offers. With none, it may offer the query's
   *     own.
   * @param copied whether the key was found to have a copy when it was asked for
   * @param sharer an earlier want of the same key in the same request, which asks for it only once
   */
  record Want(
      Query<?> query,
      int slot,
      int round,
      int refusals,
      @Nullable Payload held,
      int keyHash,
      boolean copied,
      @Nullable Want sharer) {
    boolean needed() {
      return query.needs(slot) && query.round() == round;
    }

    Want sharedWith(Query<?> other, int itsSlot, int itsRefusals) {
      return new Want(other, itsSlot, other.round(), itsRefusals, held, keyHash, copied, this);
    }
  }

  private final Loop loop;
  private final Router router;
  private final Retries retries;
  private final RetryWindow retryWindow;
  private final CopyTable copies;
  private final Counters counters;
  private final SecondReads secondReads;
  private final Map<Connection, ReadCall> toHelpers = new HashMap<>();
  private final LargeValues<Connection, Want> largeValues = new LargeValues<>();
  private final Runnable flush = this::flush;
  private final Copy copy = new Copy();

  /** By hash, a copy's index in the request that last offered it. Only a guess. */
  private final byte[] lastIndexes = new byte[LAST_INDEXES];

  private final Queue<Runnable> untold = new ArrayDeque<>();
  private List<ReadCall> unsent = new ArrayList<>();
  private boolean flushDue;

  /** The size of the largest recent request, so that a new one seldom has to grow. */
  private int expectedKeys = 1;

  private int keysAtBackups;
  private long lastNumber;
  private final AtomicInteger clusterNumber = new AtomicInteger();

  Reads(Loop loop, Router router, Retries retries, CopyTable copies, Counters counters) {
    this.loop = loop;
    this.router = router;
    this.retries = retries;
    this.retryWindow = new RetryWindow(loop, retries);
    this.copies = copies;
    this.counters = counters;
    this.secondReads = new SecondReads(router);
  }

  Loop loop() {
    return loop;
  }

  Clock clock() {
    return loop.clock();
  }

  Router router() {
    return router;
  }

  RetryWindow retryWindow() {
    return retryWindow;
  }

  CopyTable copies() {
    return copies;
  }

  Counters counters() {
    return counters;
  }

  /** Counts the clusters that this client has left for a successor. Any thread may ask. */
  int clusterNumber() {
    return clusterNumber.get();
  }

  /** Drops the copies, and dooms the open snapshots, which may hold the old cluster's values. */
  void forgetCluster() {
    copies.clear();
    clusterNumber.incrementAndGet();
  }

  /** A positive number that this client has not used before. */
  long nextNumber() {
    return ++lastNumber;
  }

  /** Makes one attempt at a key or page of {@code query}, unless it has its answer by now. */
  void route(Query<?> query, int slot, int refusals, boolean avoidOwner) {
    if (!query.needs(slot)) {
      return;
    }
    Key key = query.set().key(slot);
    Connection owner = router.owner(key);
    if (owner != null && owner.problem() == null && !avoidOwner) {
      if (owner.window().isSwamped() && mustWait(owner, query)) {
        Failure behind = new Failure(Reason.OVERLOADED, owner.address() + " is far behind");
        holdBack(query, slot, refusals, behind);
        return;
      }
      ask(owner, false, query, slot, refusals);
      if (owner.isSlow()) {
        askSecond(owner, query, slot);
      }
      return;
    }
    Connection backup = router.backup(key);
    if (backup == null) {
      router.awaitRoute(query, owner, () -> route(query, slot, refusals, false));
    } else if (keysAtBackups >= MAX_KEYS_AT_BACKUPS) {
      holdBack(query, slot, refusals, BACKUPS_FULL);
    } else {
      ask(backup, true, query, slot, refusals);
      if (owner != null && owner.problem() != null) {
        router.complainOf(owner, key, backup);
      }
    }
  }

  /** A swamped link takes only reads with a place, until none has to wait for one. */
  private boolean mustWait(Connection swamped, Query<?> query) {
    if (retryWindow.isCalm()) {
      swamped.window().calmDown();
    }
    if (query.hasPlace() && swamped.window().hasQueue()) {
      retryWindow.metQueue();
    }
    return swamped.window().isSwamped() && !query.hasPlace();
  }

  private void holdBack(Query<?> query, int slot, int refusals, Failure overload) {
    query.obstacle = overload;
    retryWindow.retry(query, overload, refusals, () -> route(query, slot, refusals + 1, false));
  }

  private void ask(Connection server, boolean backup, Query<?> query, int slot, int refusals) {
    PageRequest page = query.set().pageRequest(slot);
    if (page == null) {
      keysAtBackups += backup ? 1 : 0;
      call(server, backup).add(query, slot, query.set().key(slot), refusals);
    } else {
      Want want = new Want(query, slot, query.round(), refusals, null, 0, false, null);
      server.start(new PageCall(this, want, page, server, backup));
    }
  }

  /** The owner stays responsible, so a second read that fails is simply forgotten. */
  private void askSecond(Connection owner, Query<?> query, int slot) {
    if (query.ticket != null || retryWindow.isRefusing()) {
      return; // It would only add to the overload.
    }
    Key key = query.set().key(slot);
    Connection helper =
        query.set().pageRequest(slot) == null ? secondReads.helperFor(key, owner) : null;
    if (helper == null) {
      return;
    }
    ReadCall call = toHelpers.get(helper);
    if (call == null || call.full()) {
      call = sendSoon(new ReadCall(helper, true, router.epoch()));
      call.responsible = false;
      toHelpers.put(helper, call);
    }
    call.add(query, slot, key, 0);
  }

  /** Makes the next attempt after a refusal, unless none can help. */
  void declined(
      Want want, Connection server, boolean backup, long mapEpoch, Refusal why, String cause) {
    Failure failure = Failure.of(server.address(), why).causedBy(cause);
    want.query.obstacle = failure;
    switch (why) {
      case WRONG_OWNER -> {
        counters.redirects.increment();
        router.awaitMapAfter(mapEpoch, () -> route(want.query, want.slot, want.refusals, false));
      }
      case OVERLOADED -> {
        retryWindow.shed();
        holdBack(want.query, want.slot, want.refusals, failure);
      }
      case UNAVAILABLE -> {
        // An owner that is cut off from storage still answers, so it is never found silent.
        // If its range has moved by the next attempt, it may itself be the backup.
        Key key = want.query.set().key(want.slot);
        retries.backOff(
            want.refusals,
            () ->
                route(
                    want.query,
                    want.slot,
                    want.refusals + 1,
                    !backup && server.equals(router.owner(key))));
      }
      case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR, UNSUPPORTED, LARGE -> want.query.fail(failure);
    }
  }

  /** Asks for as many of the large values that wait for this server as may be on their way. */
  private void askForLarge(Connection server) {
    for (var next = largeValues.next(server); next != null; next = largeValues.next(server)) {
      Want want = next.want();
      Key key = want.needed() ? want.query.set().key(want.slot) : null;
      if (key != null && server.equals(router.owner(key))) {
        largeValues.started(server, next.length());
        ReadCall call = sendSoon(new ReadCall(server, false, router.epoch()));
        call.largeLength = next.length();
        call.add(want.query, want.slot, key, want.refusals);
      } else if (key != null) {
        route(want.query, want.slot, want.refusals, false);
      }
    }
  }

  /** Makes the next attempt after one whose server went silent or away. */
  void lost(Want want, Failure why) {
    if (want.needed()) {
      want.query.obstacle = why;
      route(want.query, want.slot, want.refusals, false);
    }
  }

  private ReadCall call(Connection connection, boolean backup) {
    ReadCall call = connection.gathering(backup);
    // Keys join across a change of the map, or many moves would fill the window with tiny requests.
    if (call == null || call.full()) {
      call = new ReadCall(connection, backup, router.epoch());
      connection.gather(backup, call);
      sendSoon(call);
    }
    return call;
  }

  private ReadCall sendSoon(ReadCall call) {
    if (!flushDue) {
      flushDue = true;
      loop.execute(flush);
    }
    unsent.add(call);
    return call;
  }

  /**
   * Has what is sent from now on wait for the loop's other tasks, and its timers that are due. A
   * further round begins when a reply arrives, and a busy loop is about to start new queries. They
   * then share a message.
   */
  void flushLast() {
    if (!flushDue) {
      flushDue = true;
      loop.execute(() -> loop.execute(flush));
    }
  }

  /** Sends a request that has no reply along with the next reads, and before them. */
  void tellSoon(Connection server, Request request) {
    untold.add(() -> server.tell(request));
    flushLast();
  }

  private void flush() {
    flushDue = false;
    while (!untold.isEmpty()) {
      untold.remove().run();
    }
    List<ReadCall> due = unsent;
    unsent = new ArrayList<>();
    toHelpers.clear();
    for (ReadCall call : due) {
      call.connection.startRead(call);
    }
  }

  /** One request, for keys of any number of queries. */
  final class ReadCall extends Call {
    private final Connection connection;
    private final boolean backup;
    private final long mapEpoch;
    private final List<Want> wants;
    private final AskBatch asks;
    private Source source = Source.UNSENT;
    private int answered;
    private int sharers;
    private @Nullable Query<?> lastQuery;

    /** If it asks for one large value in its turn, how long that was said to be. */
    private int largeLength;

    /** False once other attempts have taken over. It may still answer, but retries nothing. */
    private boolean responsible = true;

    ReadCall(Connection connection, boolean backup, long mapEpoch) {
      this.connection = connection;
      this.backup = backup;
      this.mapEpoch = mapEpoch;
      this.wants = new ArrayList<>(expectedKeys);
      this.asks = new AskBatch(expectedKeys);
    }

    void add(Query<?> query, int slot, Key key, int refusals) {
      if (!query.equals(lastQuery)) {
        lastQuery = query;
        queries++;
        joinedNanos = query.startNanos();
      }
      int bucket = key.hashCode() & (LAST_INDEXES - 1);
      int same = lastIndexes[bucket];
      if (mayShare(same, key) && !query.hasPlace()) {
        wants.set(same, wants.get(same).sharedWith(query, slot, refusals));
        sharers++;
        return;
      }
      // A query that confirms its own answer needs no copy, and that is no further read of one.
      long toConfirm = query.set().version(slot);
      int place = toConfirm == 0 ? copies.find(key) : CopySlots.NONE;
      boolean offers = copies.toRevalidate(key, place, connection.number(), copy);
      Payload held = offers ? copy.offer() : null;
      if (held != null) {
        lastIndexes[bucket] = (byte) (wants.size() & Byte.MAX_VALUE);
      }
      wants.add(
          new Want(query, slot, query.round(), refusals, held, key.hashCode(), place >= 0, null));
      asks.add(key, offers ? copy.version : toConfirm, !backup && copies.wantsLease(key, place));
      if (query.hasPlace()) {
        asks.markRetried();
      }
    }

    /**
     * Whether the key is at {@code index} with a copy, so that any answer yields its value. The
     * longer requests wait, the more they share, so a hot key costs less as the load rises.
     */
    private boolean mayShare(int index, Key key) {
      return !backup
          && index < wants.size()
          && wants.get(index).keyHash == key.hashCode()
          && sharers < MAX_SHARERS
          && wants.get(index).held != null
          && asks.key(index).equals(key);
    }

    private void forEachWant(Consumer<Want> action) {
      for (Want last : wants) {
        for (Want want = last; want != null; want = want.sharer) {
          action.accept(want);
        }
      }
    }

    @Override
    boolean full() {
      return largeLength > 0 || wants.size() >= connection.window().keysPerRequest();
    }

    @Override
    boolean isLarge() {
      return wants.stream().anyMatch(want -> want.query.awaitsLarge);
    }

    private void stopGrowing() {
      if (equals(connection.gathering(backup))) {
        connection.gather(backup, null);
      }
    }

    @Override
    Request send() {
      stopGrowing();
      expectedKeys = Math.max(wants.size(), expectedKeys - expectedKeys / 4);
      secondReads.askedOwner(backup ? 0 : wants.size());
      copies.leaseAccount().countRequest(wants.size());
      source = new Source(connection.number(), router.opened());
      // A backup that stands in would have to read a declined value from storage again.
      boolean smallOnly = backup ? !responsible : largeLength == 0;
      return new Request.Read(mapEpoch, backup, smallOnly, !backup && copies.takesLeases(), asks);
    }

    @Override
    boolean onReply(Reply reply) {
      if (reply instanceof Reply.Answers part) {
        takeAll(part.answers(), part.simultaneous() ? nextNumber() : Spans.ALONE);
        answered += part.answers().size();
      } else {
        Refusal why = reply instanceof Reply.Refused refused ? refused.why() : Refusal.UNAVAILABLE;
        forEachWant(want -> onDeclined(want, why, ""));
        answered = wants.size();
      }
      boolean last = answered >= wants.size();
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
          for (Want want = wants.get(answers.index(taken)); want != null; want = want.sharer) {
            want.query.outliveFrame(want.slot);
          }
        }
      }
    }

    /** The queries have left the processor's cache while they waited. See {@link Touch}. */
    private void prepareToTake(AnswerBatch answers) {
      long touched = 0;
      for (int row = 0; row < answers.size(); row++) {
        Want want = wants.get(answers.index(row));
        touched += copies.touchCount(want.keyHash) + want.query.round();
      }
      for (int row = 0; row < answers.size(); row++) {
        Want want = wants.get(answers.index(row));
        touched += want.query.touch(want.slot);
      }
      Touch.keep(touched);
    }

    private void take(AnswerBatch answers, int row, long group) {
      int index = answers.index(row);
      Want want = wants.get(index);
      Payload value = answers.value(row);
      if (largeLength == 0) {
        connection.window().answered(value.length());
      }
      counters.valueBytesReceived.add(value.length());
      Copy.endOffer(want.held);
      if (answers.kind(row) == AnswerBatch.Kind.DECLINED) {
        for (Want each = want; each != null; each = each.sharer) {
          if (answers.largeLength(row) > 0) {
            awaitTurn(each, answers.largeLength(row));
          } else {
            onDeclined(each, answers.refusal(row), answers.cause(row));
          }
        }
        return;
      }
      boolean unchanged = answers.kind(row) == AnswerBatch.Kind.UNCHANGED;
      long version = unchanged ? asks.heldVersion(index) : answers.version(row);
      Invariant.check(!unchanged || version != 0, "a server confirms only what was offered");
      // Null if this confirms the query's own answer, which then needs no value.
      Payload whole = !unchanged ? value : want.held;
      boolean kept =
          whole != null && learn(want, asks.key(index), version, whole, answers.leased(row));
      long fromNanos = repliedNanos - answers.ageNanos(row);
      if (kept && version != 0 && copy.sinceNanos - fromNanos < 0) {
        fromNanos = copy.sinceNanos;
      }
      Payload shared = kept ? copy.shared() : null;
      Payload best = shared != null ? shared : whole != null ? whole : value;
      for (Want each = want; each != null; each = each.sharer) {
        if (each.needed()) {
          count(each, unchanged);
          if (backup && !responsible) {
            secondReads.onWin();
          }
          if (group == Spans.ALONE) {
            retryWindow.missed(each.query); // Hits come in frames that are of one instant.
          }
          each.query.answer(each.slot, version, best, fromNanos, this, group);
        }
      }
    }

    private boolean learn(Want want, Key key, long version, Payload value, boolean leased) {
      boolean copied = want.copied || (want.round > 1 && copies.find(key) != CopySlots.NONE);
      float earlierReads = copied ? 0 : copies.countMiss(want.keyHash);
      if (leased && !copied) {
        earlierReads = Math.max(earlierReads, copies.readsToGetIn()); // R5
      }
      if (!copied && !copies.mayAdmit(value.length(), earlierReads)) {
        return false;
      }
      // R3: the only place where a copy gains a lease, in the order of the link's recalls.
      LeaseTerm granted = leased ? connection.leaseTerm() : null;
      boolean lent = want.needed() && !want.query.set().holdsValues();
      return copies.learn(
          key, version, value, lent, earlierReads, repliedNanos, source, granted, copy);
    }

    private void count(Want want, boolean revalidated) {
      if (!want.query.set().isAnswered(want.slot)) {
        (revalidated ? counters.revalidated : counters.sentWhole).add(1);
        counters.throughBackup.add(backup ? 1 : 0);
      }
    }

    /** An owner that was taken for silent has the value at hand, where its backup may take long. */
    private void awaitTurn(Want want, int length) {
      if ((responsible || !backup) && want.needed()) {
        want.query.announce(want.slot, length);
        largeValues.add(connection, want, length);
        askForLarge(connection);
      }
    }

    private void onDeclined(Want want, Refusal why, String cause) {
      if (responsible && want.needed()) {
        declined(want, connection, backup, mapEpoch, why, cause);
      }
    }

    @Override
    void onSlow() {
      forEachWant(want -> {
        if (!backup && largeLength == 0 && want.needed()) {
          askSecond(connection, want.query, want.slot);
        }
      });
    }

    @Override
    void onSilence(Failure why) {
      onLost(why);
    }

    @Override
    void onLost(Failure why) {
      if (responsible) {
        resign();
        forEachWant(want -> lost(want, why));
      }
    }

    @Override
    boolean abandoned() {
      for (Want last : wants) {
        for (Want want = last; want != null; want = want.sharer) {
          if (want.needed()) {
            return false;
          }
        }
      }
      resign();
      return true;
    }

    private void resign() {
      stopGrowing();
      if (responsible && backup) {
        keysAtBackups -= wants.size();
      }
      boolean heldAPlace = responsible && largeLength > 0;
      responsible = false;
      if (heldAPlace) {
        largeValues.ended(connection, largeLength);
        loop.execute(() -> askForLarge(connection)); // The connection may be going over its calls.
      }
    }
  }
}
