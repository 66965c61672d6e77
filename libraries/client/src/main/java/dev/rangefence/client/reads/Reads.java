package dev.rangefence.client.reads;

import dev.rangefence.client.Reason;
import dev.rangefence.client.copies.CopyTable;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Counters;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Asks servers for the keys of queries. Keys for one server share a request until it leaves,
 * whichever queries they belong to: at the end of the loop's turn, or later if the server is
 * behind.
 *
 * <p>A key goes to its owner, or to its deputy while the owner is silent (C2), or to both while it
 * is slow. Any answer is fresh, because its request left after the query began. So a key may be
 * asked for twice, and the first answer wins. For the same reason a key never joins a request that
 * has already left. It may {@linkplain KeysCall#tryFollow follow} one.
 *
 * <p>A crowded key goes to one of its repeaters instead (R11).
 */
public final class Reads {
  /** Bounds what this client adds to storage's load when it takes a slow owner for a dead one. */
  private static final int MAX_KEYS_AT_DEPUTIES = 2048;

  private static final Failure DEPUTIES_FULL =
      new Failure(Reason.OVERLOADED, "its owner is out, and too many reads wait for backups");

  private final Loop loop;
  private final Router router;
  private final Retries retries;
  private final Admission admission;
  private final CopyTable copies;
  private final Counters counters;
  private final PageAsks pageAsks;
  private final SecondReads secondReads;
  private final CopySamples copySamples;
  private final StrandedKeys stranded;
  private final Map<Connection, KeysCall> toHelpers = new HashMap<>();
  private final LargeValues<Connection, Want> largeValues = new LargeValues<>();
  private final Runnable flush = this::flush;
  private final Runnable flushAfterOthers = this::flushAfterOthers;
  private final KeysCall.Scratch scratch = new KeysCall.Scratch();

  private final Queue<Runnable> untold = new ArrayDeque<>();
  private final Queue<Runnable> riders = new ArrayDeque<>();
  private final Queue<KeysCall> unsent = new ArrayDeque<>();
  private boolean flushDue;

  /** The server of the latest fleeting answer, which it had from the fronted database. */
  @Nullable Connection lastToReadSql;

  private int keysAtDeputies;
  private long lastNumber;

  public Reads(
      Loop loop,
      Router router,
      Retries retries,
      CopyTable copies,
      Counters counters,
      PageAsks pageAsks) {
    this.loop = loop;
    this.router = router;
    this.retries = retries;
    this.admission = new Admission(loop, retries);
    this.copies = copies;
    this.counters = counters;
    this.pageAsks = pageAsks;
    this.secondReads = new SecondReads(router);
    this.stranded = new StrandedKeys(router);
    this.copySamples = new CopySamples(loop, router);
  }

  CopySamples copySamples() {
    return copySamples;
  }

  public Loop loop() {
    return loop;
  }

  public Clock clock() {
    return loop.clock();
  }

  Router router() {
    return router;
  }

  Admission admission() {
    return admission;
  }

  CopyTable copies() {
    return copies;
  }

  public Counters counters() {
    return counters;
  }

  PageAsks pageAsks() {
    return pageAsks;
  }

  SecondReads secondReads() {
    return secondReads;
  }

  KeysCall.Scratch scratch() {
    return scratch;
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
    if (refusals > 0 || !router.crowded().has(query.set().key(slot))) {
      routeByOwner(query, slot, refusals, avoidOwner);
    } else if (query.set().size() == 1) {
      routeByRepeater(query, slot, 0);
    } else {
      flushSoon();
      riders.add(() -> routeByRepeater(query, slot, 0)); // Once the other keys have their servers.
    }
  }

  private void routeByRepeater(Query<?> query, int slot, int refusals) {
    if (!query.needs(slot)) {
      return;
    }
    Key key = query.set().key(slot);
    Connection repeater = router.crowded().has(key) ? repeaterFor(key) : null;
    if (repeater == null) {
      routeByOwner(query, slot, refusals, false);
    } else {
      askFirst(repeater, query, slot, refusals);
    }
  }

  /** A key that rides in a request which leaves anyway costs no message. */
  private @Nullable Connection repeaterFor(Key key) {
    for (KeysCall call : unsent) {
      Connection server = call.ordinaryServer();
      if (server != null
          && server.problem() == null
          && router.crowded().isRepeater(server, key, router.map())) {
        return server;
      }
    }
    return router.crowded().ownRepeater(key, router.map());
  }

  private void askFirst(Connection server, Query<?> query, int slot, int refusals) {
    ask(server, false, query, slot, refusals);
    if (server.isSlow() || server.isMute()) {
      askSecond(server, query, slot);
    }
  }

  private void routeByOwner(Query<?> query, int slot, int refusals, boolean avoidOwner) {
    Key key = query.set().key(slot);
    Connection owner = router.owner(key);
    if (owner != null && owner.problem() == null && !avoidOwner) {
      askFirst(owner, query, slot, refusals);
      return;
    }
    Connection deputy = router.deputy(key);
    if (deputy == null) {
      stranded.add(query, slot, owner, () -> reroute(query, slot, refusals));
    } else if (keysAtDeputies >= MAX_KEYS_AT_DEPUTIES) {
      holdBack(query, slot, refusals, DEPUTIES_FULL);
    } else {
      ask(deputy, true, query, slot, refusals);
      if (owner != null && owner.problem() != null) {
        router.complainOf(owner, key, deputy);
      }
    }
  }

  /** Where {@link #route} would send the keys that {@code query} still needs. */
  List<Connection> serversOf(Query<?> query) {
    List<Connection> servers = new ArrayList<>();
    for (int slot = 0; slot < query.set().size(); slot++) {
      if (query.needs(slot)) {
        Key key = query.set().key(slot);
        Connection owner = router.owner(key);
        Connection server = owner != null && owner.problem() == null ? owner : router.deputy(key);
        if (server != null) {
          servers.add(server);
        }
      }
    }
    return servers;
  }

  private void holdBack(Query<?> query, int slot, int refusals, Failure overload) {
    admission.retry(query, overload, refusals, () -> route(query, slot, refusals + 1, false));
  }

  private void ask(Connection server, boolean deputy, Query<?> query, int slot, int refusals) {
    Key key = query.set().key(slot);
    KeysCall ahead = scratch.fetches.callOf(key.hashCode());
    if (!deputy && ahead != null && ahead.tryFollow(server, query, slot, refusals)) {
      return;
    }
    keysAtDeputies += deputy ? 1 : 0;
    KeysCall call = call(server, deputy);
    call.add(query, slot, key, refusals);
    if (server.window().addKey()) {
      admission.filled(server);
    }
  }

  /** The owner stays responsible, so a second read that fails is simply forgotten. */
  void askSecond(Connection owner, Query<?> query, int slot) {
    if (query.ticket != null || !admission.isCalm()) {
      return; // It would only add to the overload.
    }
    Key key = query.set().key(slot);
    Connection helper = secondReads.helperFor(key, owner);
    if (helper == null) {
      return;
    }
    KeysCall call = toHelpers.get(helper);
    if (call == null || call.full()) {
      call = sendSoon(new KeysCall(this, helper, true, router.epoch()));
      call.markSecond();
      toHelpers.put(helper, call);
    }
    call.add(query, slot, key, 0);
    if (owner.isMute()) {
      call.insistOnLastKey();
    }
  }

  /** Makes the next attempt after a refusal, unless none can help. */
  void declined(
      Want want, Connection server, boolean deputy, long mapEpoch, Refusal why, String cause) {
    Failure failure = Failure.of(server.address(), why).causedBy(cause);
    Query<?> query = want.query();
    query.obstacle = failure;
    switch (why) {
      case WRONG_OWNER -> {
        counters.redirects.increment();
        router.awaitMapAfter(mapEpoch, () -> route(query, want.slot(), want.refusals(), false));
      }
      case CROWDED -> {
        router.crowded().set(want.keyHash(), true);
        // It is sent away once. From then on it asks the owner, as one of the crowd.
        if (want.refusals() == 0) {
          routeByRepeater(query, want.slot(), 1);
        } else {
          route(query, want.slot(), want.refusals(), false);
        }
      }
      case OVERLOADED -> holdBack(query, want.slot(), want.refusals(), failure);
      case UNAVAILABLE -> {
        // An owner that is cut off from storage still answers, so it is never found silent.
        // If its range has moved by the next attempt, it may itself be the deputy.
        Key key = query.set().key(want.slot());
        retries.backOff(
            want.refusals(),
            () ->
                route(
                    query,
                    want.slot(),
                    want.refusals() + 1,
                    !deputy && server.equals(router.owner(key))));
      }
      case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR, UNSUPPORTED, LARGE, DAMAGED ->
          query.fail(failure);
    }
  }

  /** These keys no longer count against the bound on what deputies are asked. */
  void leftDeputy(int keys) {
    keysAtDeputies -= keys;
  }

  /** Puts a key whose value was declined as large in line for its turn on the link. */
  void awaitLarge(Connection server, Want want, int length) {
    largeValues.add(server, want, length);
    askForLarge(server);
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
      Key key = want.needed() ? want.query().set().key(want.slot()) : null;
      if (key != null && server.equals(router.owner(key))) {
        largeValues.started(server, next.length());
        KeysCall call = sendSoon(new KeysCall(this, server, false, router.epoch()));
        call.markLarge(next.length());
        call.add(want.query(), want.slot(), key, want.refusals());
        want.letGo();
      } else if (key != null) {
        router.crowded().set(key.hashCode(), false); // A repeater would only decline it again.
        route(want.query(), want.slot(), want.refusals(), false);
      }
    }
  }

  /** Makes the next attempt after one whose server went silent or away. */
  void lost(Want want, Failure why) {
    if (want.needed()) {
      want.query().obstacle = why;
      reroute(want.query(), want.slot(), want.refusals());
    }
  }

  private void reroute(Query<?> query, int slot, int refusals) {
    if (query.needs(slot)) {
      admission.readmit(query, () -> route(query, slot, refusals, false));
    }
  }

  private KeysCall call(Connection connection, boolean deputy) {
    KeysCall call = (KeysCall) connection.gathering(deputy);
    // Keys join across a change of the map, or many moves would fill the window with tiny requests.
    if (call == null || call.full()) {
      call = new KeysCall(this, connection, deputy, router.epoch());
      connection.gather(deputy, sendSoon(call));
    } else if (!unsent.isEmpty()) {
      flushSoon(); // In case there was no memory for that before.
    }
    return call;
  }

  private KeysCall sendSoon(KeysCall call) {
    flushSoon();
    unsent.add(call);
    return call;
  }

  private void flushSoon() {
    if (!flushDue) {
      loop.execute(flush);
      flushDue = true;
    }
  }

  /**
   * Has what is sent from now on wait for the loop's other tasks, and its timers that are due. A
   * further round begins when a reply arrives, and a busy loop is about to start new queries. They
   * then share a message.
   */
  void flushLast() {
    if (!flushDue) {
      loop.execute(flushAfterOthers);
      flushDue = true;
    }
  }

  /** Sends a request that has no reply along with the next reads, and before them. */
  void tellSoon(Connection server, Request request) {
    untold.add(() -> server.tell(request));
    flushLast();
  }

  private void flushAfterOthers() {
    flushDue = false;
    flushSoon();
  }

  private void flush() {
    flushDue = false;
    try {
      while (!riders.isEmpty()) {
        riders.remove().run();
      }
      while (!untold.isEmpty()) {
        untold.remove().run();
      }
      toHelpers.clear();
      for (int due = unsent.size(); due > 0; due--) {
        unsent.remove().start();
      }
    } finally {
      if (!unsent.isEmpty() || !riders.isEmpty()) {
        flushSoon();
      }
    }
  }
}
