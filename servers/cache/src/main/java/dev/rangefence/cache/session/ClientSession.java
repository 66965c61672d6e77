package dev.rangefence.cache.session;

import dev.rangefence.cache.crowds.Repeater;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.flow.LoopDelay;
import dev.rangefence.cache.keys.flow.WriteGate;
import dev.rangefence.cache.keys.writes.Presence;
import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.cache.peers.PeerLinks;
import dev.rangefence.cache.stats.StatsGatherer;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves one client's link, on that link's loop. */
public final class ClientSession implements Receiver.Shedding<CacheMessage> {
  private static final int MAX_OPEN_SCANS = 4;

  /** A scan that has met only deleted keys for this long says how far it has got. */
  private static final long MAX_EMPTY_SCAN_NANOS = 200_000_000;

  private static final int MAX_READ_BYTES = Limits.MAX_KEYS_PER_READ * (Limits.MAX_KEY_BYTES + 64);
  private static final long MAX_OVERDRAFT_BYTES = 4 << 20;

  private final Link<CacheMessage> link;
  private final PeerLinks peers;
  private final Shared shared;
  private final Shards shards;
  private final LoopDelay loopDelay;
  private final MapWatchers watchers;
  private final StatsGatherer stats;
  private final ReadLeaseHolder holder;
  private final Crowding crowding;
  private final ClientPauses pauses;
  private final Permission permission;
  private final RelayedPauses relayedPauses;
  private final LateAnswers lateAnswers = new LateAnswers(this);

  /** Reads that wait for the link to have room. The link reads no new requests meanwhile. */
  private final Queue<ReadCall> awaitingRoom = new ArrayDeque<>();

  private final WriteGate.Sender writer = new WriteGate.Sender();
  private final Presence presence;
  private Request.@Nullable AwaitMap awaitedMap;
  private @Nullable WriteRelay relay;
  private long awaitedMapCall;
  private long overdraftBytes;
  private int openScans;
  private volatile boolean closed;

  public ClientSession(
      Link<CacheMessage> link,
      PeerLinks peers,
      Shared shared,
      Shards shards,
      Repeater repeater,
      MapWatchers watchers,
      StatsGatherer stats) {
    this.link = link;
    this.peers = peers;
    this.shared = shared;
    this.shards = shards;
    this.loopDelay = shards.delayOf(link.loop());
    this.watchers = watchers;
    this.stats = stats;
    this.pauses = new ClientPauses(shared.pauses(), link.loop());
    this.relayedPauses = new RelayedPauses(shared.ownership(), peers, link.loop());
    this.holder = new ReadLeaseHolder(shared.leases(), link, shared.counters());
    this.crowding = new Crowding(link, shared, holder, repeater);
    this.presence = new Presence(link.loop(), link::send);
    this.permission = new Permission(link, shared.ownership(), holder, this::endPauses);
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    if (!(message instanceof Request request)) {
      link.close();
    } else if (mayAnswer(call, request)) {
      serve(call, request);
    }
  }

  /** Refuses the call if not. Ask on arrival, and again before a reply that has waited. */
  boolean mayAnswer(long call, Request request) {
    Decline objection = permission.objectionTo(request);
    Decline why = objection == null ? shared.fronting().objectionTo(request) : objection;
    if (why != null) {
      refuse(call, why);
    }
    return why == null;
  }

  @Override
  public void onDropped(long call) {
    shed(call);
  }

  /** A frame that is larger than any read is a write. */
  @Override
  public boolean wants(int bytes) {
    return bytes <= MAX_READ_BYTES || shards.writeGate().mayArrive(writer, bytes);
  }

  private void shed(long call) {
    shared.counters().add(Count.SHED);
    refuse(call, Refusal.OVERLOADED);
  }

  private void serve(long call, Request request) {
    if (relay != null) {
      relay.pass(call, request);
      return;
    }
    switch (request) {
      case Request.Read read -> new ReadCall(this, call, read, AskedPages.NONE).start();
      case Request.ReadWithPages mixed ->
          new ReadCall(this, call, mixed.read(), new AskedPages(mixed)).start();
      case Request.ReadTogether read -> new TogetherCall(this, call, read).start(read.keys());
      case Request.ReadManyTogether read -> new TogetherCall(this, call, read).start(read.keys());
      case Request.Write write -> write(call, write);
      case Request.Present present -> presence.heard(present);
      case Request.Reserve(int bytes) -> reserve(call, bytes);
      case Request.Relay(Address owner) -> relay(call, owner);
      case Request.Ping _ -> pong(call);
      case Request.Recalled(long number) -> holder.completeRecalls(number);
      case Request.Pause pause -> pauses.pause(pause, permission.scope());
      case Request.PauseWithin(List<Bytes> prefixes, Request.Pause pause) ->
          pauses.pause(pause, new KeyScope.Fixed(prefixes));
      case Request.RelayPause(Request.Pause pause) ->
          relayedPauses.pause(pause, permission.scope());
      case Request.Complaint complaint -> permission.complain(complaint);
      case Request.Resume(long reader) -> {
        pauses.resume(reader);
        relayedPauses.resume(reader);
      }
      case Request.Unsupported _ -> refuse(call, Refusal.UNSUPPORTED);
      case Request.Farewell _ -> {
        holder.endLeases();
        link.close();
      }
      case Request.AwaitMap await -> awaitMap(call, await);
      case Request.Scan scan -> scan(call, scan);
      case Request.CopyRead(Key key, int weight) -> crowding.onCopyRead(key, weight);
      case Request.Repeating(Key key, int reads) -> crowding.onReport(key, reads);
      case Request.Hot hot -> sendHotKeys(call, hot);
      case Request.Stats _ ->
          stats.gather().thenAcceptAsync(all -> sendStats(call, all), link.loop());
    }
  }

  private void write(long call, Request.Write write) {
    if (write.presence() != null) {
      presence.heard(write.presence());
    }
    shards.write(
        write,
        permission.isLoader(),
        writer,
        presence,
        reply -> link.loop().run(() -> link.send(call, reply)));
  }

  private void endPauses() {
    pauses.resumeAll();
    relayedPauses.close();
  }

  /**
   * Only to a server of the map, or a client could have this one dial anywhere. And not for a
   * loader, whose writes the owner would take for an application's.
   */
  private void relay(long call, Address owner) {
    if (!permission.isLoader()
        && shared.ownership().map().servers().stream().anyMatch(it -> it.address().equals(owner))) {
      relay = new WriteRelay(link, call, owner, peers, permission);
    } else {
      refuse(call, Refusal.WRONG_OWNER);
    }
  }

  private void pong(long call) {
    long leaseNanos = extendLeases(shared.lease().nanosLeft());
    ServerTime now = ServerTime.now(link.loop().clock());
    link.send(call, new Reply.Pong(mapEpoch(), leaseNanos, now, holder.recallsSent()));
  }

  private void reserve(long call, int bytes) {
    Runnable cancel = shards.writeGate().tryReserve(writer, bytes);
    if (cancel == null) {
      shed(call);
    } else {
      link.loop().schedule(WriteGate.RESERVATION_TERM, cancel);
      pong(call);
    }
  }

  private void sendStats(long call, CacheStats all) {
    link.send(call, permission.mayReadEveryKey() ? all : all.withoutKeys());
  }

  private void sendHotKeys(long call, Request.Hot request) {
    CompletableFuture.supplyAsync(shared.samples()::hotKeys, shared.ownership()::runAside)
        .thenAcceptAsync(
            keys -> {
              if (mayAnswer(call, request)) {
                link.send(call, keys);
              }
            },
            link.loop());
  }

  private void awaitMap(long call, Request.AwaitMap await) {
    awaitedMap = await;
    awaitedMapCall = call;
    watchers.add(this);
    offerMap();
  }

  void offerMap() {
    Request.AwaitMap await = awaitedMap;
    if (await != null && mapEpoch() > await.epoch()) {
      awaitedMap = null;
      watchers.remove(this);
      link.send(awaitedMapCall, new Reply.NewMap(shared.ownership().mapSince(await.epoch())));
    }
  }

  private void scan(long call, Request.Scan scan) {
    Interval interval = scan.interval();
    Key after = scan.after();
    if (openScans == MAX_OPEN_SCANS) {
      refuse(call, Refusal.OVERLOADED);
    } else if (after != null && after.position() > interval.last()) {
      link.send(call, new Reply.Page(List.of(), false));
    } else {
      Cursor whole = Cursor.over(interval);
      scanFrom(
          call,
          scan,
          after != null && interval.contains(after.position()) ? whole.past(after) : whole,
          link.loop().clock().nanos());
    }
  }

  private void scanFrom(long call, Request.Scan scan, Cursor cursor, long startNanos) {
    openScans++;
    Futures.whenDone(
        shards.storeOf(link.loop()).scan(cursor),
        link.loop(),
        (page, failure) -> {
          openScans--;
          if (page == null || closed) {
            refuse(call, Decline.after(failure));
          } else if (mayAnswer(call, scan)) {
            answerScan(call, scan, page, startNanos);
          }
        });
  }

  private void answerScan(long call, Request.Scan scan, Page page, long startNanos) {
    Cursor next = page.next();
    if (page.entries().isEmpty() && next != null) {
      if (next.after() != null && link.loop().clock().nanos() - startNanos > MAX_EMPTY_SCAN_NANOS) {
        link.send(call, new Reply.Page(List.of(), true, next.after()));
      } else {
        scanFrom(call, scan, next, startNanos);
      }
    } else if (!link.hasRoomFor(page.bytes())) {
      shed(call);
    } else {
      List<Reply.Row> rows =
          page.entries().stream()
              .map(row -> new Reply.Row(row.key(), row.version(), row.value()))
              .toList();
      link.send(call, new Reply.Page(rows, next != null));
    }
  }

  void refuse(long call, Decline why) {
    link.send(call, new Reply.Refused(why.refusal(), mapEpoch(), why.cause()));
  }

  void refuse(long call, Refusal why) {
    link.send(call, new Reply.Refused(why, mapEpoch()));
  }

  @Override
  public void onWritable() {
    overdraftBytes = 0;
    while (link.writable() && !awaitingRoom.isEmpty()) {
      awaitingRoom.remove().resume();
    }
    if (relay == null) {
      link.pauseReads(!awaitingRoom.isEmpty());
    }
  }

  @Override
  public void onClosed(Closure why) {
    closed = true;
    awaitingRoom.forEach(ReadCall::resume); // Each finds the link closed, and lets its memory go.
    awaitingRoom.clear();
    holder.onClosed();
    presence.onClosed();
    if (relay != null) {
      relay.close();
    }
    endPauses();
    watchers.remove(this);
  }

  /** Rights can be taken away while a link is open, and its leases must then run out. */
  long extendLeases(long ownerNanosLeft) {
    crowding.repeater().beforeExtension();
    return permission.mayRead() ? holder.extend(ownerNanosLeft) : 0;
  }

  /**
   * Whether a miss's value should be sent now. A full link gets some slack, because the readers of
   * a much-written key are all answered at once, and looking again would find it marked again.
   */
  boolean mayQueue(int bytes) {
    overdraftBytes = link.writable() ? 0 : overdraftBytes + bytes;
    return overdraftBytes <= MAX_OVERDRAFT_BYTES;
  }

  void awaitRoom(ReadCall read) {
    awaitingRoom.add(read);
    link.pauseReads(true);
  }

  boolean isClosed() {
    return closed;
  }

  long mapEpoch() {
    return shared.ownership().map().epoch();
  }

  Link<CacheMessage> link() {
    return link;
  }

  Shared shared() {
    return shared;
  }

  Shards shards() {
    return shards;
  }

  LoopDelay loopDelay() {
    return loopDelay;
  }

  LateAnswers lateAnswers() {
    return lateAnswers;
  }

  Permission permission() {
    return permission;
  }

  Crowding crowding() {
    return crowding;
  }

  ReadLeaseHolder holder() {
    return holder;
  }
}
