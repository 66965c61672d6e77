package dev.rangefence.cache.keys;

import dev.rangefence.cache.keys.flow.AnswerFilter;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.HedgeBudget;
import dev.rangefence.cache.keys.flow.LoopDelay;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.cache.keys.flow.QueuedWrite;
import dev.rangefence.cache.keys.flow.ReadWindows;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.flow.WriteGate;
import dev.rangefence.cache.keys.flow.WriteWindow;
import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.keys.handover.Arrival;
import dev.rangefence.cache.keys.handover.Hint;
import dev.rangefence.cache.keys.listings.ListingMemory;
import dev.rangefence.cache.keys.listings.Listings;
import dev.rangefence.cache.keys.listings.ReadyPage;
import dev.rangefence.cache.keys.reads.KeySet;
import dev.rangefence.cache.keys.writes.Presence;
import dev.rangefence.cache.leases.WritePauses.Stage;
import dev.rangefence.cache.memory.Slices;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.CharterKeys;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.MemoryBudget;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The way in to the shards, from any thread. It takes each request to its key's loop, and sheds
 * those that would make the server hold too much. Replies come on any thread, perhaps in the call.
 */
public final class Shards {
  private static final int MAX_WAITING_READERS = 65_536;

  /** How much more a write or a page costs a server than a hit does, for the sharder. */
  private static final int WRITE_LOAD = 16;

  private static final int LISTING_LOAD = 16;

  private static final int PROBE_KEYS = 1024;
  private static final Duration DRAIN_PAUSE = Duration.ofMillis(1);
  private static final int MAX_DRAIN_PAUSES = 5;

  private final Shared shared;
  private final List<Shard> shards = new ArrayList<>();
  private final ReadWindows windows;
  private final AtomicInteger waitingReaders = new AtomicInteger();
  private final AnswerFilter leaving = new Leaving();
  private final HedgeBudget hedges;
  private final MemoryBudget lateValues = MemoryBudget.partOfHeap(16);
  private final MemoryBudget waitingRequests = MemoryBudget.partOfHeap(32);
  private final Map<Integer, WriteWindow> writeWindows = new ConcurrentHashMap<>();
  private final WriteGate writeGate =
      new WriteGate(() -> writeWindows.values().stream().anyMatch(WriteWindow::isFull));

  public Shards(
      Shared shared, List<Loop> loops, Store.Opener stores, long keySetBytes, long listingBytes) {
    this.hedges = new HedgeBudget(loops.size(), shared.clock().nanos());
    this.shared = shared;
    this.windows = new ReadWindows(shared.clock());
    ListingMemory listingMemory = new ListingMemory(listingBytes);
    for (Loop loop : loops) {
      shards.add(
          new Shard(
              shared,
              shards.size(),
              loop,
              stores.open(loop),
              keySetBytes / loops.size(),
              listingMemory,
              writeWindows,
              windows));
    }
  }

  /** Answers with a state of the key that is current at some moment after this call. */
  public void read(Key key, Reader reader) {
    Reader counted = leaving.before(reader);
    if (waitingReaders.incrementAndGet() > MAX_WAITING_READERS) {
      counted.declined(Decline.OVERLOADED);
    } else if (CharterKeys.shareATagWith(key)) {
      counted.declined(Decline.RESERVED);
    } else {
      Shard shard = shards.get(numberOf(key.position()));
      Runnable read = () -> shard.read(key, counted);
      if (shared.fronting().isInDoubt(key)) {
        unlessFronted(shard, read, counted::declined);
      } else {
        shard.loop().execute(read);
      }
    }
  }

  /**
   * Has this server and its clients forget a fronted key, and says whether it is the owner (F3).
   */
  public CompletableFuture<Boolean> drop(Key key) {
    Shard shard = shards.get(numberOf(key.position()));
    return CompletableFuture.completedFuture(key)
        .thenComposeAsync(shard.fronted()::drop, shard.loop());
  }

  /** As {@link Listings#ready}. */
  public @Nullable ReadyPage readyPage(PageRequest request) {
    return shards.get(numberOf(request.prefix().position())).listings().ready(request);
  }

  /** Answers with a page that is current at some moment after this call. */
  public void list(PageRequest request, PageReader reader) {
    PageReader counted = leaving.before(reader);
    long position = request.prefix().position();
    shared.ownership().recordLoad(position, LISTING_LOAD);
    if (waitingReaders.incrementAndGet() > MAX_WAITING_READERS) {
      counted.declined(Decline.OVERLOADED);
    } else if (CharterKeys.shareATagWith(request.prefix().asKey())) {
      counted.declined(Decline.RESERVED);
    } else if (shared.fronting().covers(request.prefix().asKey())) {
      counted.declined(Fronting.READ_ONLY);
    } else {
      Shard shard = shards.get(numberOf(position));
      Runnable list = () -> shard.listings().listInTurn(request, counted);
      if (shared.fronting().isInDoubt(request.prefix().asKey())) {
        unlessFronted(shard, list, counted::declined);
      } else {
        shard.loop().execute(list);
      }
    }
  }

  /**
   * Reads the reservation of fronted tables, and then runs one of the two on the shard's loop
   * (F11).
   */
  private void unlessFronted(Shard shard, Runnable task, Consumer<Decline> refuse) {
    read(
        Fronted.RESERVATION,
        new Reader() {
          @Override
          public void found(Stored reservation, long sinceNanos) {
            if (exists(reservation)) {
              declined(Fronting.NO_DATABASE);
            } else {
              shard.loop().execute(task);
            }
          }

          @Override
          public void declined(Decline why) {
            shard.loop().execute(() -> refuse.accept(why));
          }
        });
  }

  private static boolean exists(Stored stored) {
    return !stored.version().isAbsent();
  }

  /** Counts the readers that have their answers, and those that were shed. */
  private final class Leaving implements AnswerFilter {
    @Override
    public boolean passesFound() {
      waitingReaders.decrementAndGet();
      return true;
    }

    @Override
    public boolean passesDecline(Decline why) {
      waitingReaders.decrementAndGet();
      if (why.isOverload()) {
        shared.counters().add(Count.SHED);
      }
      return true;
    }
  }

  /** For the keys of the reads that are not answered at once. */
  public MemoryBudget waitingRequests() {
    return waitingRequests;
  }

  /** For the values and pages that are on their way from their keys' loops to their readers'. */
  public MemoryBudget lateValues() {
    return lateValues;
  }

  public WriteGate writeGate() {
    return writeGate;
  }

  /** How often some loop has been found far behind. */
  public long loopOverloads() {
    return shards.stream().mapToLong(shard -> shard.delay().overloads()).sum();
  }

  /** The lag of the slowest loop since the last call. */
  public long takeLagNanos() {
    long nowNanos = shared.clock().nanos();
    return shards.stream().mapToLong(it -> it.delay().lag().takeNanos(nowNanos)).max().orElse(0);
  }

  /** Whether some storage group may be overloaded. */
  public boolean mayBeOverloaded() {
    return windows.mayBeOverloaded(shared.clock().nanos()) && waitingReaders.get() > 0;
  }

  /**
   * Tells the positions at which a miss should be turned away at once, unless it has been before
   * (see {@code ReadWindow}). Use it right away, on {@code loop}, which is one of the server's.
   */
  public LongPredicate overloadedPositions(Loop loop) {
    if (!mayBeOverloaded()) {
      return _ -> false;
    }
    Store store = storeOf(loop);
    long nowNanos = shared.clock().nanos();
    return position -> windows.of(store.groupOf(position)).isOverloaded(nowNanos);
  }

  /** A write {@code byLoader} goes to storage only while the cluster is closed (I9). */
  public void write(
      Request.Write write,
      boolean byLoader,
      WriteGate.Sender sender,
      Presence client,
      Consumer<Reply> onReply) {
    shared.counters().add(Count.WRITES);
    Transaction transaction = write.transaction();
    long position = transaction.anyKey().position();
    long bytes = WriteGate.bytesOf(transaction);
    if (!writeGate.tryEnter(sender, bytes)) {
      onReply.accept(refusal(Refusal.OVERLOADED));
      return;
    }
    shared.ownership().recordLoad(position, loadOf(transaction));
    transaction.changes().forEach(change -> shared.samples().recordWrite(change.key()));
    long startNanos = shared.writeLatencies().start();
    Consumer<Reply> counted =
        reply -> {
          shared.writeLatencies().stop(startNanos);
          writeGate.leave(sender, bytes);
          onReply.accept(reply);
        };
    Shard shard = shards.get(numberOf(position));
    long nowNanos = shared.clock().nanos();
    Runnable begin =
        () -> {
          if (transaction.hasDamagedValue()) {
            counted.accept(refusal(Refusal.DAMAGED));
          } else {
            shard.writes().accept(write, byLoader, client, nowNanos, counted);
          }
        };
    long rankNanos = writeGate.rankNanos(sender, bytes, nowNanos);
    Runnable accept =
        () -> {
          WriteWindow window = shard.writeWindowAt(position);
          if (window.isFull() && !transaction.changes().isEmpty()) {
            QueuedWrite.await(
                shard.loop(), window, write, rankNanos, begin, why -> counted.accept(refusal(why)));
          } else {
            begin.run();
          }
        };
    Runnable arrive =
        () -> {
          if (!shared.pauses().holds(transaction, Stage.ARRIVED, shard.loop(), accept)) {
            shard.loop().execute(accept);
          } else if (write.presence() != null && !transaction.unversionedKeys().isEmpty()) {
            client.callAfter(nowNanos); // So that it can leave with the other held writes (C14).
          }
        };
    if (!byLoader && shared.fronting().isInDoubt(transaction)) {
      unlessFronted(shard, arrive, why -> counted.accept(refusal(why.refusal(), why.cause())));
    } else {
      arrive.run();
    }
  }

  private Reply refusal(Refusal why) {
    return refusal(why, "");
  }

  private Reply refusal(Refusal why, String cause) {
    shared.counters().add(why == Refusal.OVERLOADED ? Count.SHED : Count.REFUSED_WRITES);
    return new Reply.Refused(why, shared.ownership().map().epoch(), cause);
  }

  /** What a write counts as in the server's load, in hits. */
  public static int loadOf(Transaction transaction) {
    return WRITE_LOAD + transaction.parts() - 1;
  }

  /** The store that belongs to {@code loop}, which must be one of the server's. */
  public Store storeOf(Loop loop) {
    return shardOn(loop).store();
  }

  /** The same for its delay. */
  public LoopDelay delayOf(Loop loop) {
    return shardOn(loop).delay();
  }

  private Shard shardOn(Loop loop) {
    return shards.stream().filter(shard -> shard.loop().equals(loop)).findFirst().orElseThrow();
  }

  /** Has each loop ask storage about keys all over the positions, and drops the answers. */
  public void openLinksToStorage() {
    List<Key> keys = IntStream.range(0, PROBE_KEYS).mapToObj(i -> Key.of("probe" + i)).toList();
    shards.forEach(shard -> shard.loop().execute(() -> shard.store().stamps(keys)));
  }

  /** Has the held writes look again whether they can be sent, or should be refused. */
  public void ownershipChanged() {
    shards.forEach(shard -> shard.writes().retryHeldSoon());
  }

  public void tenureEnded(Interval interval) {
    shards.forEach(shard -> shard.loop().execute(() -> shard.tenureEnded(interval)));
    sweep(interval, (number, part) -> shards.get(number).keySetLoader().tenureEnded(part));
  }

  /**
   * Waits a few milliseconds at most for the writes in {@code interval} that are at storage (L6).
   */
  public CompletableFuture<Void> drain(Interval interval) {
    return onEach(
        _ -> true, (number, done) -> drain(shards.get(number), interval, MAX_DRAIN_PAUSES, done));
  }

  /** Completes once no write in {@code interval} is at storage. Its tenure must have ended. */
  public CompletableFuture<Void> awaitWrites(Interval interval) {
    return onEach(
        _ -> true, (number, done) -> drain(shards.get(number), interval, Integer.MAX_VALUE, done));
  }

  private static void drain(Shard shard, Interval interval, int pausesLeft, Runnable done) {
    if (pausesLeft > 0 && !shard.markedKeysIn(interval).isEmpty()) {
      shard.loop().schedule(DRAIN_PAUSE, () -> drain(shard, interval, pausesLeft - 1, done));
    } else {
      done.run();
    }
  }

  /** Completes once each shard has finished what it was doing at the time of the call. */
  public CompletableFuture<Void> passTurn() {
    return onEach(_ -> true, (_, done) -> done.run());
  }

  /** Completes once the hints are stored. */
  public CompletableFuture<Void> addHints(List<Hint> page, Arrival arrival) {
    return deal(
        page,
        hint -> hint.key().position(),
        (number, own, done) -> {
          shards.get(number).hints().add(own, arrival);
          done.run();
        });
  }

  /**
   * Starts the sets of existing keys (C9). Call it when the guard of {@code interval} has gone in,
   * before its tenures can change again.
   */
  public void openKeySets(Interval interval) {
    List<KeySet> fresh = new ArrayList<>();
    for (Interval part : Slices.cut(interval)) {
      Tenure tenure = shared.ownership().tenureAt(part.first());
      if (tenure != null) {
        fresh.add(new KeySet(part, tenure));
      }
    }
    deal(
        fresh,
        set -> set.part().first(),
        (number, own, _) -> shards.get(number).keySetLoader().open(own));
  }

  /** Adopts the hints in {@code interval}, whose guard is in, or has storage check them. */
  public void checkHints(Interval interval) {
    sweep(
        interval,
        (number, part) -> {
          shards.get(number).hints().check(part);
          shards.get(number).keySetLoader().inheritOrScan(part);
        });
  }

  /** Frees what an ended tenure left in {@code interval}. */
  public void purge(Interval interval) {
    sweep(
        interval,
        (number, part) -> {
          shards.get(number).hints().purge(part);
          shards.get(number).keySetLoader().purge(part);
        });
  }

  /** Runs {@code action} for each slice's part of {@code interval}, on that slice's loop. */
  private void sweep(Interval interval, BiConsumer<Integer, Interval> action) {
    deal(
        Slices.cut(interval),
        Interval::first,
        (number, parts, _) -> parts.forEach(part -> action.accept(number, part)));
  }

  /** What a shard does with its share of some items. */
  private interface Task<T> {
    void run(int number, List<T> items, Runnable done);
  }

  private <T> CompletableFuture<Void> deal(
      List<T> items, ToLongFunction<T> positionOf, Task<T> task) {
    List<List<T>> byShard = new ArrayList<>();
    shards.forEach(_ -> byShard.add(new ArrayList<>()));
    items.forEach(item -> byShard.get(numberOf(positionOf.applyAsLong(item))).add(item));
    return onEach(
        number -> !byShard.get(number).isEmpty(),
        (number, done) -> task.run(number, byShard.get(number), done));
  }

  /** Throws if a shard's structures are unsound. Call it only while no loop is running. */
  public void checkInvariants() {
    shards.forEach(Shard::checkInvariants);
  }

  /** Completes once no shard will touch the entries again. */
  public CompletableFuture<Void> close() {
    return onEach(
        _ -> true,
        (number, done) -> {
          shards.get(number).close();
          done.run();
        });
  }

  private CompletableFuture<Void> onEach(
      IntPredicate concerned, BiConsumer<Integer, Runnable> task) {
    List<CompletableFuture<Void>> all = new ArrayList<>();
    for (int i = 0; i < shards.size(); i++) {
      int number = i;
      if (concerned.test(number)) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        shards.get(number).loop().execute(() -> task.accept(number, () -> done.complete(null)));
        all.add(done);
      }
    }
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new));
  }

  private int numberOf(long position) {
    return shared.entries().partitionOf(position);
  }

  public HedgeBudget hedges() {
    return hedges;
  }
}
