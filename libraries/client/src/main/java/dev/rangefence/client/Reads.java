package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks servers for the keys of queries. Keys for one server share a request until it leaves,
 * whichever queries they belong to: at the end of the loop's turn, or later if the server is
 * behind.
 *
 * <p>A key goes to its owner, or to its backup while the owner is silent (C2), or to both while it
 * is stalled. Any answer is fresh, because its request left after the query began. So a key may be
 * asked for twice, and the first answer wins. For the same reason a read never shares a request
 * that left before it began: see {@link Fetch}.
 *
 * <p>A read needs the permit of a {@link Window} only once it meets a queue, so an overload holds
 * up no read that it does not touch. A link with a backlog is one such queue. Storage is the other,
 * and a read meets it when a server refuses one of its keys. Each has a window, since reads that
 * wait long for one must not keep the permits of the other.
 */
final class Reads {
  /** The bounds of each window: about 50 keys, and 16,000. */
  private static final long MIN_WINDOW_BYTES = 8 << 10;

  private static final long MAX_WINDOW_BYTES = 2 << 20;

  private static final Failure BACKLOG =
      new Failure(
          Reason.OVERLOADED, "this client has more reads than it and its servers can keep up with");

  private static final Failure SHED =
      new Failure(Reason.OVERLOADED, "the servers are shedding load, and this client's reads miss");

  private final Loop loop;
  private final Router router;
  private final Retries retries;
  private final Window backlog;
  private final Window refused;
  private final FirstAttempts firstAttempts;
  private final CopyTable copies;
  private final Counters counters;
  private final HedgedReads hedges;

  /** Each key's latest fetch, until that ends. Hedges are not among them. */
  private final Map<Key, Fetch> fetches = new HashMap<>();

  private final Map<Connection, KeysCall> toHelpers = new HashMap<>();
  private final LargeValues<Connection, Want> largeValues = new LargeValues<>();
  private final Runnable flush = this::flush;
  private final KeysCall.Scratch scratch = new KeysCall.Scratch();

  private final Queue<Runnable> untold = new ArrayDeque<>();
  private List<KeysCall> unsent = new ArrayList<>();
  private boolean flushDue;

  /** When a key of a read with a permit was last answered. */
  private long servedNanos;

  private long lastNumber;

  /** Takes the most that the open reads of this client may weigh. */
  Reads(
      Loop loop,
      Router router,
      Retries retries,
      CopyTable copies,
      Counters counters,
      long maxOpenBytes) {
    this.loop = loop;
    this.router = router;
    this.retries = retries;
    // With both queues full, there is still room for the reads that need neither.
    this.backlog = new Window(loop, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES, maxOpenBytes * 3 / 8);
    this.refused = new Window(loop, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES, maxOpenBytes * 3 / 8);
    this.servedNanos = loop.clock().nanos();
    this.firstAttempts = new FirstAttempts(servedNanos);
    this.copies = copies;
    this.counters = counters;
    this.hedges = new HedgedReads(router);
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

  CopyTable copies() {
    return copies;
  }

  Counters counters() {
    return counters;
  }

  HedgedReads hedges() {
    return hedges;
  }

  KeysCall.Scratch scratch() {
    return scratch;
  }

  /** Counts the clusters that this client has left for a successor. Any thread may ask. */
  int clusterNumber() {
    return copies.timesCleared();
  }

  /** For a request that is leaving on this connection. */
  Source sourceNow(Connection connection) {
    return new Source(connection.number(), router.opened(), clusterNumber());
  }

  /** Drops the copies, and dooms the open snapshots, which may hold the old cluster's values. */
  void forgetCluster() {
    copies.clear();
  }

  /** A positive number, higher than all that this client has used before. */
  long nextNumber() {
    return ++lastNumber;
  }

  /** Runs {@code ask} now, or once the query has a permit if it would only meet a queue. */
  void admit(Query<?> query, Runnable ask) {
    if (!firstAttempts.mayTry(query.set().size(), clock().nanos(), loop.random())) {
      query.meetOverload(SHED);
      query.turnedAway = true;
      refused.enter(query, ask);
      return;
    }
    for (int slot = 0; slot < query.set().size(); slot++) {
      Connection server = query.needs(slot) ? serverOf(query.set().key(slot)) : null;
      if (server != null && server.isBehind()) {
        query.meetOverload(BACKLOG);
        backlog.enter(query, ask);
        return;
      }
    }
    ask.run();
  }

  private @Nullable Connection serverOf(Key key) {
    Connection owner = router.owner(key);
    return owner != null && owner.problem() == null ? owner : router.backup(key);
  }

  /**
   * Whether a server that owes the query a key has shed other reads since it began. That server is
   * alive, so its silence and its slow moves come of the overload too.
   */
  boolean awaitsSheddingServer(Query<?> query) {
    return IntStream.range(0, query.set().size())
        .filter(query::needs)
        .mapToObj(slot -> query.set().key(slot))
        .anyMatch(key -> shedSince(router.owner(key), query) || shedSince(serverOf(key), query));
  }

  private static boolean shedSince(@Nullable Connection server, Query<?> query) {
    return server != null && server.shedNumber > query.startNumber();
  }

  /** A request of this query has stood in its link's backlog for too long. */
  void stoodInBacklog(Query<?> query) {
    backlog.congested(query);
  }

  void servedWithoutPermit() {
    firstAttempts.served();
  }

  void servedWithPermit(long nowNanos) {
    servedNanos = nowNanos;
  }

  /** Frees memory by refusing a read that has waited long, and says whether any waited. */
  boolean dropOldest() {
    return refused.dropOldest() || backlog.dropOldest();
  }

  /** Makes one attempt at a key or page, unless it is no longer needed. */
  void route(Want want) {
    route(want, false, null);
  }

  void route(Want want, boolean avoidOwner, Fetch.@Nullable Offer offer) {
    if (!want.needed()) {
      return;
    }
    Key key = want.key();
    Connection owner = router.owner(key);
    if (owner != null && owner.problem() == null && !avoidOwner) {
      ask(owner, false, want, offer);
      return;
    }
    Connection backup = router.backup(key);
    if (backup == null) {
      router.awaitRoute(want.query(), owner, () -> route(want));
      return;
    }
    ask(backup, true, want, offer);
    if (owner != null && owner.problem() != null) {
      router.complainOf(owner, key, backup);
    }
  }

  private void ask(Connection server, boolean backup, Want want, Fetch.@Nullable Offer offer) {
    PageRequest page = PageNames.pageOf(want.key());
    if (page != null) {
      server.start(new PageCall(this, want, page, server, backup));
      return;
    }
    boolean hasPermit = refused.hasAdmitted(want.query());
    Fetch fetch = fetchAt(server, backup, want);
    if (fetch != null && fetch.call.largeLength() > 0 && offer == null) {
      awaitLarge(server, want, fetch.call.largeLength());
      return;
    }
    if (fetch == null || !fetch.join(want, hasPermit)) {
      fetch = call(server, backup).add(want, offer, hasPermit);
      fetches.put(fetch.key, fetch);
    }
    if (!backup && server.isStalled()) {
      hedge(server, fetch);
    }
  }

  private @Nullable Fetch fetchAt(Connection server, boolean backup, Want want) {
    Fetch open = fetches.get(want.key());
    return open != null && open.call.goesTo(server, backup) ? open : null;
  }

  /** No further read may join it. Returns those that follow it, which the caller must see to. */
  List<Want> end(Fetch fetch) {
    fetches.remove(fetch.key, fetch);
    return fetch.takeFollowers();
  }

  /**
   * Asks the backup too, unless several reads wait for the key: all clients then want it, which may
   * be why the owner is late, and they would crowd its backup as well. The owner stays responsible,
   * so a hedge that fails is simply forgotten.
   */
  void hedge(Connection owner, Fetch fetch) {
    Want want = fetch.call.largeLength() > 0 ? null : fetch.onlyWaiter();
    if (want == null || want.equals(fetch.hedged) || want.refusals() > 0) {
      return;
    }
    Connection helper = hedges.backupFor(fetch.key, owner);
    if (helper == null) {
      return;
    }
    fetch.hedged = want;
    KeysCall call = toHelpers.get(helper);
    if (call == null || call.full()) {
      call = sendSoon(new KeysCall(this, helper, true, router.epoch()));
      call.markHedge();
      toHelpers.put(helper, call);
    }
    call.add(want, null, false);
  }

  /** Makes the next attempt after a refusal, unless none can help. */
  void declined(
      Want want, Connection server, boolean backup, long mapEpoch, Refusal why, String cause) {
    Query<?> query = want.query();
    Failure failure = Failure.of(server.address(), why).causedBy(cause);
    if (why != Refusal.EXPIRED || query.obstacle == null) {
      query.obstacle = failure;
    }
    Want next = want.refusedOnceMore();
    switch (why) {
      case WRONG_OWNER -> {
        counters.redirects.increment();
        router.awaitMapAfter(mapEpoch, () -> route(want));
      }
      case OVERLOADED -> {
        server.shedNumber = nextNumber();
        query.meetOverload(failure);
        if (!query.turnedAway) {
          query.turnedAway = true;
          firstAttempts.refused();
        }
        if (want.refusals() > 0 && refused.hasAdmitted(query)) {
          refused.congested(query);
          // While others get through, a long pause would only leave its permit idle.
          retries.backOff(want.refusals() - 1, clock().nanos() - servedNanos, () -> route(next));
        } else {
          refused.enter(query, () -> route(next));
        }
      }
      case EXPIRED -> retries.backOff(want.refusals(), () -> route(next));
      case UNAVAILABLE -> {
        // An owner that is cut off from storage still answers, so it is never found silent.
        // If its range has moved by the next attempt, it may itself be the backup.
        Key key = want.key();
        retries.backOff(
            want.refusals(), () -> route(next, !backup && server.equals(router.owner(key)), null));
      }
      case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR, UNSUPPORTED, LARGE, DAMAGED ->
          query.fail(failure);
    }
  }

  /** Puts a key whose value is large in line for its turn on the link. */
  void awaitLarge(Connection server, Want want, int length) {
    want.query().announce(want.slot(), length);
    if (want.needed() && !joinsLarge(server, want)) {
      largeValues.add(server, want, length);
      askForLarge(server);
    }
  }

  private boolean joinsLarge(Connection server, Want want) {
    Fetch open = fetchAt(server, false, want);
    return open != null && open.call.largeLength() > 0 && open.join(want, false);
  }

  /** A large value is no longer on its way, so the next may be asked for. */
  void largeEnded(Connection server, int length) {
    largeValues.ended(server, length);
    loop.execute(() -> askForLarge(server)); // The connection may be going over its calls.
  }

  /** Asks for as many of the large values that wait for this server as may be on their way. */
  private void askForLarge(Connection server) {
    for (var next = largeValues.next(server); next != null; next = largeValues.next(server)) {
      Want want = next.want();
      if (!want.needed() || !server.equals(router.owner(want.key()))) {
        route(want);
      } else if (!joinsLarge(server, want)) {
        largeValues.started(server, next.length());
        KeysCall call = sendSoon(new KeysCall(this, server, false, router.epoch()));
        call.markLarge(next.length());
        Fetch fetch = call.add(want, null, refused.hasAdmitted(want.query()));
        fetches.put(fetch.key, fetch);
      }
    }
  }

  /** Makes the next attempt after one whose server went silent or away. */
  void lost(Want want, Failure why) {
    if (want.needed()) {
      want.query().obstacle = why;
      route(want);
    }
  }

  private KeysCall call(Connection connection, boolean backup) {
    KeysCall call = connection.gathering(backup);
    // Keys join across a change of the map, or many moves would fill the window with tiny requests.
    if (call == null || call.full()) {
      call = new KeysCall(this, connection, backup, router.epoch());
      connection.gather(backup, call);
      sendSoon(call);
    }
    return call;
  }

  private KeysCall sendSoon(KeysCall call) {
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
    List<KeysCall> due = unsent;
    unsent = new ArrayList<>();
    toHelpers.clear();
    for (KeysCall call : due) {
      call.start();
    }
  }
}
