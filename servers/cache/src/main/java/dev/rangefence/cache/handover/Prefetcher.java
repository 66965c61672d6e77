package dev.rangefence.cache.handover;

import dev.rangefence.cache.keys.Futures;
import dev.rangefence.cache.keys.Hint;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of arriving ranges from their last owners, the most used first, up to a budget
 * of bytes for each. A move waits only for the start of the copy, and the rest follows while the
 * range is served. A copy that fails is dropped, which costs only misses.
 */
public final class Prefetcher {
  private static final int CONCURRENT_COPIES = 8;
  private static final int MAX_QUEUED = 4096;
  private static final int LINKS_KEPT = 16;

  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(1);

  /** The least count of uses that each pass over a range takes. */
  private static final int[] PASSES = {Entry.MAX_USES, 1, 0};

  private final Loop loop;
  private final Caller<HandoverMessage> caller;
  private final Shards shards;
  private final Counters counters;
  private final long budgetBytes;
  private final Queue<Copy> queued = new ArrayDeque<>();
  private final SequencedSet<Address> linked = new LinkedHashSet<>();
  private int running;

  public Prefetcher(
      Network network, Loop loop, Shards shards, Counters counters, long budgetBytes) {
    this.loop = loop;
    this.caller = new Caller<>(network, HandoverMessage.PROTOCOL, loop);
    this.shards = shards;
    this.counters = counters;
    this.budgetBytes = budgetBytes;
  }

  /** From any thread. Completes when the move should go ahead. */
  public CompletableFuture<Void> prefetch(Interval interval, Address from) {
    Copy copy = new Copy(interval, from);
    loop.execute(() -> {
      if (queued.size() < MAX_QUEUED) {
        queued.add(copy);
        startQueued();
      } else {
        copy.ready.complete(null);
      }
    });
    return copy.ready;
  }

  public void close() {
    caller.close();
  }

  private void startQueued() {
    while (running < CONCURRENT_COPIES && !queued.isEmpty()) {
      running++;
      queued.remove().start();
    }
  }

  private final class Copy {
    final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final Interval interval;
    private final Address from;
    private CompletableFuture<Void> lastPageStored = CompletableFuture.completedFuture(null);
    private int pass;
    private long bytes;

    Copy(Interval interval, Address from) {
      this.interval = interval;
      this.from = from;
    }

    void start() {
      linked.addLast(from);
      if (linked.size() > LINKS_KEPT) {
        caller.disconnect(linked.removeFirst());
      }
      fetch(Entries.SCAN_START);
      ready.complete(null);
    }

    private void fetch(long cursor) {
      int maxUses = pass == 0 ? Entry.MAX_USES : PASSES[pass - 1] - 1;
      HandoverMessage request = new HandoverMessage.Fetch(interval, PASSES[pass], maxUses, cursor);
      Futures.whenDone(
          caller.call(from, request, PAGE_TIMEOUT), loop, (reply, _) -> received(reply));
    }

    private void received(@Nullable HandoverMessage reply) {
      if (!(reply instanceof HandoverMessage.Page page)) {
        finish();
        return;
      }
      long pageBytes = page.hints().stream().mapToLong(this::bytesOf).sum();
      bytes += pageBytes;
      counters.add(Count.HANDOVER_BYTES, pageBytes);
      // Staying only one page ahead of the shards keeps pages from piling up on the heap.
      CompletableFuture<Void> pageBeforeStored = lastPageStored;
      lastPageStored = shards.addHints(page.hints());
      if (bytes >= budgetBytes || (page.cursor() < 0 && ++pass == PASSES.length)) {
        finish();
      } else {
        long cursor = page.cursor() < 0 ? Entries.SCAN_START : page.cursor();
        Futures.whenDone(pageBeforeStored, loop, (_, _) -> fetch(cursor));
      }
    }

    private long bytesOf(Hint hint) {
      return (long) hint.key().length() + hint.value().length();
    }

    private void finish() {
      running--;
      startQueued();
    }
  }
}
