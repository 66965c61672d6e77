package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Ages;
import dev.rangefence.cache.keys.Decline;
import dev.rangefence.cache.keys.PageReader;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.MemoryBudget;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.KeyPage;
import java.util.List;

/**
 * A request for a page from a client of 0.3.2. The prefix's loop finds it, and the link's loop
 * sends it.
 */
final class ListCall implements PageReader {
  private static final int ROW_BYTES = 32;

  private final ClientSession session;
  private final Loop loop;
  private final long call;
  private final Request.ListKeys request;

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
      return;
    }
    session.shards().list(request.page(), this);
  }

  @Override
  public Object link() {
    return session;
  }

  @Override
  public long nanosLeft(long nowNanos) {
    return session.isClosed() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public boolean wantsAge() {
    return request.wantsAge();
  }

  @Override
  public void found(KeyPage page, long sinceNanos) {
    int bytes = page.entries().stream().mapToInt(row -> row.key().length() + ROW_BYTES).sum();
    MemoryBudget memory = session.shards().lateValues();
    if (memory.tryTake(bytes)) {
      loop.execute(() -> {
        send(page, bytes, sinceNanos);
        memory.release(bytes);
      });
    } else {
      declined(Decline.OVERLOADED);
    }
  }

  @Override
  public void declined(Decline why) {
    loop.execute(() -> session.refuse(call, why));
  }

  /** No page waits on the heap for a client that is slow to read. That client has to ask again. */
  private void send(KeyPage page, int bytes, long sinceNanos) {
    if (!session.mayAnswer(call, request)) {
      return;
    } else if (!session.mayQueue(bytes) || !session.link().hasRoomFor(bytes)) {
      session.refuse(call, Refusal.OVERLOADED);
      return;
    }
    List<Reply.ListedKey> keys = AskedPages.rowsOf(page);
    long ageNanos = Ages.of(loop.clock().nanos(), sinceNanos);
    session.link().send(call, new Reply.Listed(session.mapEpoch(), ageNanos, keys, page.more()));
  }
}
