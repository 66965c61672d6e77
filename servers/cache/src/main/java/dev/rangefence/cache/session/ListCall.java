package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Ages;
import dev.rangefence.cache.keys.Decline;
import dev.rangefence.cache.keys.PageReader;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.MemoryBudget;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.PageCopy;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.KeyPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request for a page of a listing. The prefix's loop finds it, and the link's loop sends it.
 */
final class ListCall implements PageReader {
  private static final int ROW_BYTES = 32;
  private static final long NOT_REGISTERED = -1;

  private final ClientSession session;
  private final Loop loop;
  private final long call;
  private final Request.ListKeys request;

  /** The link's last recall when it was registered for the prefix, if it was. */
  private long registeredAfter = NOT_REGISTERED;

  ListCall(ClientSession session, long call, Request.ListKeys request) {
    this.session = session;
    this.loop = session.link().loop();
    this.call = call;
    this.request = request;
  }

  void start() {
    Shared shared = session.shared();
    Key prefix = request.page().prefix().asKey();
    if (!request.backup()
        && shared.ownership().tenureAt(prefix.position()) == null
        && shared.isElsewhere(prefix, request.mapEpoch())) {
      shared.counters().add(Count.REDIRECTS);
      session.refuse(call, Refusal.WRONG_OWNER);
    } else if (session.hasExpired(request)) {
      session.refuse(call, Refusal.EXPIRED);
    } else if (session.isWithinShare(waitingBytes())) {
      session.noteWaiting(waitingBytes());
      register();
      session.shards().list(request.page(), this);
    } else {
      session.refuse(call, Refusal.OVERLOADED);
    }
  }

  /** Before the page is looked up, so that every write that comes after that recalls it (R7). */
  private void register() {
    PageCopy.Ask ask = request.copy();
    if (ask == null || !ask.wantsLease() || request.page().after() != null) {
      return;
    }
    Prefix prefix = request.page().prefix();
    ReadLeaseHolder holder = session.holder();
    long nowNanos = loop.clock().nanos();
    if (session.shared().ownership().isServing(prefix.position())
        && holder.isWorthLeasing(prefix.asKey().hashCode(), ask.heldDigest(), nowNanos)
        && holder.register(prefix, nowNanos)) {
      registeredAfter = holder.lastRecall();
    }
  }

  private long waitingBytes() {
    return Shards.bytesOfWaiter(request.page().prefix().asKey());
  }

  @Override
  public Object link() {
    return session;
  }

  @Override
  public @Nullable Deadline deadline() {
    return request.deadline();
  }

  @Override
  public boolean wantsAge() {
    return request.wantsAge();
  }

  @Override
  public void found(KeyPage page, long sinceNanos) {
    sendSoon(page, sinceNanos, false);
  }

  @Override
  public void foundSettled(KeyPage page, long sinceNanos) {
    sendSoon(page, sinceNanos, true);
  }

  private void sendSoon(KeyPage page, long sinceNanos, boolean settled) {
    int bytes = page.entries().stream().mapToInt(row -> row.key().length() + ROW_BYTES).sum();
    MemoryBudget memory = session.shards().lateValues();
    if (memory.tryTake(bytes)) {
      loop.execute(() -> {
        session.noteWaiting(-waitingBytes());
        send(page, bytes, sinceNanos, settled);
        memory.release(bytes);
      });
    } else {
      declined(Decline.OVERLOADED);
    }
  }

  @Override
  public void declined(Decline why) {
    loop.execute(() -> {
      session.noteWaiting(-waitingBytes());
      session.refuse(call, why);
    });
  }

  /** No page waits on the heap for a client that is slow to read. That client has to ask again. */
  private void send(KeyPage page, int bytes, long sinceNanos, boolean settled) {
    if (!session.isAllowed(call, request)) {
      return;
    }
    List<Reply.ListedKey> keys =
        page.entries().stream().map(row -> new Reply.ListedKey(row.key(), row.version())).toList();
    PageCopy.Ask ask = request.copy();
    boolean unchanged =
        ask != null
            && ask.heldDigest() != 0
            && ask.heldDigest() == Reply.Listed.digest(keys, page.more());
    if (!unchanged && (!session.mayQueue(bytes) || !session.link().hasRoomFor(bytes))) {
      session.refuse(call, Refusal.OVERLOADED);
      return;
    }
    session
        .link()
        .send(
            call,
            new Reply.Listed(
                session.mapEpoch(),
                Ages.of(loop.clock().nanos(), sinceNanos),
                unchanged ? List.of() : keys,
                !unchanged && page.more(),
                ask == null ? null : aboutCopy(unchanged, settled)));
  }

  /** A recall that has left since the registration may be this lease's, ahead of its grant (R3). */
  private PageCopy.Answer aboutCopy(boolean unchanged, boolean settled) {
    boolean leased = settled && registeredAfter == session.holder().lastRecall();
    Shared shared = session.shared();
    shared.counters().add(Count.LEASES_GRANTED, leased ? 1 : 0);
    return new PageCopy.Answer(
        unchanged, leased, session.extendLeases(shared.ownership().lease().nanosLeft()));
  }
}
