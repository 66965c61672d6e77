package dev.rangefence.cache.handover;

import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.handover.Hint;
import dev.rangefence.cache.keys.handover.WriteLog;
import dev.rangefence.cache.keys.reads.Ages;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives a range's next owner whatever is cached for it, before the move or after, and then says
 * what has changed behind the copy (M1). Pages need neither lease nor tenure, because the receiver
 * takes them for hints (L9). Pages are sent on the loop of their link. The rest is on one loop, but
 * for the methods that say otherwise.
 */
public final class Donor {
  /** A page keeps the hits behind it waiting for some tens of microseconds. */
  private static final int PAGE_BYTES = 64 << 10;

  /** How long what is known of a range stays, once it has left and nobody copies it any more. */
  private static final Duration KEEP = Duration.ofSeconds(10);

  /** Enough for 200,000 keys at least. The next owner scans storage for the sets that are left. */
  private static final int KEY_SET_BYTES = 2 << 20;

  private static final int MAX_COPIES = 4096;

  private static final class Copy {
    final Interval interval;
    final WriteLog log;
    volatile boolean fetchedLately;

    Copy(Interval interval, WriteLog log) {
      this.interval = interval;
      this.log = log;
    }
  }

  private final Shared shared;
  private final Shards shards;
  private final Loop loop;
  private final Map<Long, Copy> copies = new ConcurrentHashMap<>();
  private final Map<Deed, List<Tenure.Run>> released = new HashMap<>();
  private final AtomicLong pagesSent = new AtomicLong();
  private volatile boolean keepsAll;

  public Donor(Shared shared, Shards shards, Loop loop) {
    this.shared = shared;
    this.shards = shards;
    this.loop = loop;
  }

  public Receiver<HandoverMessage> accept(Link<HandoverMessage> link) {
    return (call, message) -> {
      switch (message) {
        case HandoverMessage.Fetch fetch when fetch.first() && fetch.cursor() >= 0 ->
            loop.run(() -> begin(link, call, fetch));
        case HandoverMessage.Fetch fetch when fetch.cursor() >= 0 -> sendPage(link, call, fetch);
        case HandoverMessage.Succeeded succeeded ->
            loop.run(() -> {
              HandoverMessage changes = changes(succeeded);
              link.loop().run(() -> link.send(call, changes));
            });
        default -> link.close();
      }
    };
  }

  /** Rises for as long as other servers are still copying from this one. Any thread. */
  public long pagesSent() {
    return pagesSent.get();
  }

  /** From any thread. {@code tenures} end under the guard of {@code deed}. */
  public void leaving(Deed deed, List<Tenure.Run> tenures) {
    loop.execute(() -> {
      released.put(deed, tenures);
      loop.schedule(KEEP, () -> released.remove(deed));
    });
  }

  /** From any thread. Frees what the tenures in {@code interval} left, once it has been copied. */
  public void ended(Interval interval) {
    loop.execute(() -> loop.schedule(KEEP, () -> purgeUnlessCopying(interval)));
  }

  /**
   * From any thread. The server is stopping, and the copy of a range may wait long for its turn.
   */
  public void keepAll() {
    keepsAll = true;
  }

  private void purgeUnlessCopying(Interval interval) {
    if (keepsAll
        || copies.values().stream()
            .anyMatch(copy -> copy.fetchedLately && copy.interval.intersection(interval) != null)) {
      ended(interval);
    } else {
      shards.purge(interval);
    }
  }

  private void begin(Link<HandoverMessage> link, long call, HandoverMessage.Fetch fetch) {
    if (copies.size() < MAX_COPIES && !copies.containsKey(fetch.copy())) {
      Copy copy = new Copy(fetch.interval(), shared.transfers().logWrites(fetch.interval()));
      copies.put(fetch.copy(), copy);
      loop.schedule(KEEP.dividedBy(2), () -> forgetIfIdle(fetch.copy(), copy, false));
    }
    // A shard may be between passing the logs and dropping the key's entry, in one of its turns.
    Futures.whenDone(shards.passTurn(), link.loop(), (_, _) -> sendPage(link, call, fetch));
  }

  private void forgetIfIdle(long number, Copy copy, boolean wasIdle) {
    boolean idle = !copy.fetchedLately;
    copy.fetchedLately = false;
    if (idle && wasIdle) {
      copy.log.close();
      copies.remove(number);
    } else {
      loop.schedule(KEEP.dividedBy(2), () -> forgetIfIdle(number, copy, idle));
    }
  }

  private HandoverMessage.Changes changes(HandoverMessage.Succeeded succeeded) {
    Copy copy = copies.get(succeeded.copy());
    int[] written = copy == null ? null : copy.log.close();
    if (copy == null || written == null) {
      return new HandoverMessage.Changes(List.of(), new int[0], List.of());
    }
    List<Tenure.Run> tenures =
        released.getOrDefault(new Deed(copy.interval, succeeded.guard()), List.of());
    return new HandoverMessage.Changes(
        tenures, written, shared.finder().keySets().export(tenures, KEY_SET_BYTES));
  }

  private void sendPage(Link<HandoverMessage> link, long call, HandoverMessage.Fetch fetch) {
    pagesSent.incrementAndGet();
    Copy copy = copies.get(fetch.copy());
    if (copy != null) {
      copy.fetchedLately = true;
    }
    List<Hint> hints = new ArrayList<>();
    long nowNanos = loop.clock().nanos();
    int[] bytes = {0};
    Entries entries = shared.entries();
    int pin = entries.pin();
    try {
      long cursor =
          entries.scan(
              fetch.interval(),
              fetch.cursor(),
              entry -> {
                int uses = entry.uses();
                if (fetch.minUses() <= uses
                    && uses <= fetch.maxUses()
                    && link.hasRoomFor(entry.length())) {
                  hints.add(
                      new Hint(
                          entry.copyKey(),
                          entry.version(),
                          entry,
                          Ages.of(nowNanos, entry.sinceNanos()),
                          (byte) uses,
                          Math.max(0, entry.tenureId())));
                  bytes[0] += hints.getLast().key().length() + entry.length();
                }
                return bytes[0] < PAGE_BYTES;
              });
      link.send(call, new HandoverMessage.Page(hints, cursor));
    } finally {
      entries.unpin(pin);
    }
  }
}
