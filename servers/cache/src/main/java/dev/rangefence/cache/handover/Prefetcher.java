package dev.rangefence.cache.handover;

import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.handover.Arrival;
import dev.rangefence.cache.keys.handover.Hint;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of arriving ranges from their last owners, the most used first, and after the
 * install asks what has changed behind the copy (M1). A move waits for its copy as long as the
 * controller has patience, and the rest follows while the range is served. A copy that fails is
 * dropped, which costs only misses.
 */
public final class Prefetcher {
  /**
   * Few, while their ranges are still served elsewhere, so that both servers have time for hits.
   */
  private static final int COPIES_AHEAD = 2;

  private static final int CONCURRENT_COPIES = 8;
  private static final int MAX_COPIES = 1024;
  private static final int LINKS_KEPT = 16;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Time for a move to end after its copy, and for the shards to adopt the hints. */
  private static final Duration KEEP_AFTER_COPY = Duration.ofSeconds(2);

  /**
   * Pages back to back take a third of both servers' loops, and hits then queue for milliseconds.
   * So a lone copy pauses between its pages, until misses would cost more than that queue does.
   */
  private static final Duration PAGE_PAUSE = Duration.ofMillis(1);

  private static final int PACED_PAGES = 48;

  /** The least count of uses that each pass over a range takes. */
  private static final int[] PASSES = {Entry.MAX_USES, 1, 0};

  private final Loop loop;
  private final Caller<HandoverMessage> caller;
  private final Shared shared;
  private final Shards shards;
  private final long memoryBytes;
  private final long budgetBytes;
  private final Map<Interval, Copy> awaitingInstall = new ConcurrentHashMap<>();
  private final Queue<Copy> queued = new ArrayDeque<>();
  private final SequencedSet<Address> linked = new LinkedHashSet<>();
  private int running;

  /**
   * @param budgetBytes the most to copy for one range
   */
  public Prefetcher(
      Network network,
      Loop loop,
      Shared shared,
      Shards shards,
      long memoryBytes,
      long budgetBytes) {
    this.loop = loop;
    this.caller = new Caller<>(network, HandoverMessage.PROTOCOL, loop);
    this.shared = shared;
    this.shards = shards;
    this.memoryBytes = memoryBytes;
    this.budgetBytes = Math.min(budgetBytes, memoryBytes);
  }

  /** On the agent's loop. Completes when the copy has ended. */
  public CompletableFuture<Void> prefetch(Interval interval, Address from) {
    Copy copy = new Copy(interval, from);
    if (shared.ownership().tenureAt(interval.first()) == null) {
      awaitingInstall.put(interval, copy);
    } else {
      copy.close();
    }
    loop.execute(() -> {
      if (queued.size() < MAX_COPIES) {
        queued.add(copy);
        startQueued();
      } else {
        copy.ready.complete(null);
        copy.close();
      }
    });
    return copy.ready;
  }

  /** On the agent's loop, before the tenure that the install was for can change. */
  public void installed(Interval interval, Token replaced) {
    Copy copy = awaitingInstall.remove(interval);
    Tenure tenure = shared.ownership().tenureAt(interval.first());
    if (copy != null && tenure != null) {
      copy.begun.thenRunAsync(() -> copy.askForChanges(replaced, tenure), loop);
      loop.execute(this::startQueued);
    }
  }

  public void close() {
    caller.close();
  }

  private void startQueued() {
    while (running < CONCURRENT_COPIES) {
      Copy next =
          queued.stream()
              .filter(Copy::isLate)
              .findFirst()
              .orElse(running < COPIES_AHEAD ? queued.peek() : null);
      if (next == null) {
        return;
      }
      queued.remove(next);
      running++;
      next.start();
    }
  }

  private final class Copy {
    final CompletableFuture<Void> ready = new CompletableFuture<>();

    /** The first request has left, and a later one cannot overtake it. */
    final CompletableFuture<Void> begun = new CompletableFuture<>();

    private final Interval interval;
    private final Address from;
    private final Arrival arrival;
    private CompletableFuture<Void> lastPageStored = CompletableFuture.completedFuture(null);
    private long number;
    private int pass;
    private long bytes;
    private int pages;

    Copy(Interval interval, Address from) {
      this.interval = interval;
      this.from = from;
      this.arrival = shared.transfers().expect(interval);
    }

    void start() {
      linked.addLast(from);
      if (linked.size() > LINKS_KEPT) {
        caller.disconnect(linked.removeFirst());
      }
      number = loop.random().nextLong();
      fetch(Entries.SCAN_START);
      begun.complete(null);
    }

    /** Whether its range has arrived, so that what is still to copy is being missed. */
    boolean isLate() {
      return shared.ownership().tenureAt(interval.first()) != null;
    }

    private void fetch(long cursor) {
      int maxUses = pass == 0 ? Entry.MAX_USES : PASSES[pass - 1] - 1;
      HandoverMessage request =
          new HandoverMessage.Fetch(
              number, !begun.isDone(), interval, PASSES[pass], maxUses, cursor);
      Futures.whenDone(caller.call(from, request, TIMEOUT), loop, (reply, _) -> received(reply));
    }

    private void received(@Nullable HandoverMessage reply) {
      if (!(reply instanceof HandoverMessage.Page page)) {
        finish();
        return;
      }
      long pageBytes = 0;
      for (Hint hint : page.hints()) {
        pageBytes +=
            (long) hint.key().length() + Compression.storedLength(Compression.header(hint.value()));
      }
      bytes += pageBytes;
      shared.counters().add(Count.HANDOVER_BYTES, pageBytes);
      // Staying only one page ahead of the shards keeps pages from piling up on the heap.
      CompletableFuture<Void> pageBeforeStored = lastPageStored;
      lastPageStored = shards.addHints(page.hints(), arrival);
      pass += page.cursor() < 0 ? 1 : 0;
      if (bytes >= budgetBytes || pass == PASSES.length || (PASSES[pass] == 0 && !hasRoom())) {
        finish();
      } else {
        long cursor = page.cursor() < 0 ? Entries.SCAN_START : page.cursor();
        Futures.whenDone(pageBeforeStored, loop, (_, _) -> fetchInTime(cursor));
      }
    }

    private void fetchInTime(long cursor) {
      if (running == 1 && ++pages <= PACED_PAGES) {
        loop.schedule(PAGE_PAUSE, () -> fetch(cursor));
      } else {
        fetch(cursor);
      }
    }

    /** An entry that has not been read since it was made is not worth evicting another for. */
    private boolean hasRoom() {
      return shared.entries().bytes() < memoryBytes - memoryBytes / 8;
    }

    void askForChanges(Token replaced, Tenure tenure) {
      Futures.whenDone(
          caller.call(from, new HandoverMessage.Succeeded(number, replaced), TIMEOUT),
          loop,
          (reply, _) -> {
            if (reply instanceof HandoverMessage.Changes changes) {
              arrival.succeed(changes.tenures(), changes.written(), changes.keySets(), tenure);
              shards.checkHints(interval);
            } else {
              close();
            }
          });
    }

    private void finish() {
      loop.schedule(KEEP_AFTER_COPY, this::close);
      lastPageStored.thenRun(() -> ready.complete(null));
      running--;
      startQueued();
    }

    void close() {
      awaitingInstall.remove(interval, this);
      if (arrival.close()) {
        shards.checkHints(interval);
      }
    }
  }
}
