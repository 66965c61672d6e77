package dev.rangefence.client;

import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.reads.PauseRequests;
import dev.rangefence.client.reads.Query;
import dev.rangefence.client.reads.ReadSet;
import dev.rangefence.client.reads.Reads;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.LoopFuture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The view of one run of a {@link SteppedRead}. It has one {@link ReadSet}, and each step is a
 * {@link Query} that adds keys or pages to it and proves them with all before (S6). Steps follow
 * each other through their futures, so one at a time has the set.
 *
 * <p>A step that must wait for its turn reads its keys at once, into a set of its own. In its turn
 * it only has to prove those answers, which seldom takes a message. So steps travel side by side.
 * Steps that are answered together are proven together, or a key that keeps changing would cost
 * each of them a round trip and a review of the whole set.
 */
final class SnapshotRun implements Snapshot {
  private static final Failure CONTRADICTED =
      new Failure(Reason.UNAVAILABLE, "a key of the snapshot has changed; the read starts again");
  private static final Key[] NO_KEYS = {};
  private static final int USUAL_KEYS = 64;

  /** How long a step that has its answers waits for later steps, which it may not need. */
  private static final long GATHERING_NANOS = 1_000_000;

  /** The client's other reads wait behind these. More would only fill the links' queues. */
  private static final int MAX_STEPS_READING_AHEAD = 8192;

  /** Makes the answer at {@code index} of a step from its slot. */
  private interface Shower<E> {
    E show(int slot, int index);
  }

  /** What a step reads ahead of its turn. Steps that began together have equal provenSlots. */
  private record Ahead(List<Key> keys, CompletableFuture<ReadSet> answers, int provenSlots) {}

  private final RoutingClient client;
  private final Reads reads;
  private final PauseRequests pauses;
  private final SnapshotMemory.Share memory;
  private final long deadlineNanos;
  private final boolean fromOutside;
  private final ReadSet set;

  /** By slot, the pages whose keys have been counted. Whoever has the set has this too. */
  private final Map<Integer, Listing> unpacked = new HashMap<>();

  /** What steps have read ahead of their turns. No open query counts it against the limit. */
  private final AtomicLong bytesAhead = new AtomicLong();

  private volatile boolean contradicted;
  private volatile int provenSlots;
  private volatile long provenBytes;

  // Guarded by this.
  private final Map<Key, Integer> slots = new LinkedHashMap<>(USUAL_KEYS);

  /** The slots that steps have named. The others were only likely to be. */
  private final BitSet asked = new BitSet();

  /** The keys that have a slot, and that no step has taken on. */
  private final List<Key> unread = new ArrayList<>();

  /** Those that the set has not adopted yet, in the order of their slots. */
  private final List<Ahead> waiting = new ArrayList<>();

  private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);
  private int slotCount;
  private boolean ended;

  /** Takes the keys to read along with the first step. */
  SnapshotRun(
      RoutingClient client,
      Reads reads,
      PauseRequests pauses,
      SnapshotMemory.Share memory,
      long deadlineNanos,
      boolean fromOutside,
      List<Key> likely) {
    this.client = client;
    this.reads = reads;
    this.pauses = pauses;
    this.memory = memory;
    this.deadlineNanos = deadlineNanos;
    this.fromOutside = fromOutside;
    this.set = newSet(NO_KEYS);
    likely.forEach(this::slotOf);
  }

  private ReadSet newSet(Key[] keys) {
    long startMillis = reads.clock().wallMillis();
    return new ReadSet(keys, reads.clock().nanos(), startMillis);
  }

  @Override
  public List<Versioned> getAll(List<Key> keys) {
    return await(() -> getAllAsync(keys));
  }

  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys) {
    return step(List.copyOf(keys), MAX_KEYS, (slot, index) -> set.versioned(slot));
  }

  @Override
  public List<Listing> listPages(List<ListCursor> cursors) {
    return await(() -> listPagesAsync(cursors));
  }

  @Override
  public CompletableFuture<List<Listing>> listPagesAsync(List<ListCursor> list) {
    ListCursor[] cursors = list.toArray(new ListCursor[0]);
    Key[] names = new Key[cursors.length];
    boolean needsValues = false;
    for (int index = 0; index < cursors.length; index++) {
      names[index] = cursors[index].name();
      needsValues |= cursors[index].bringsValues();
    }
    CompletableFuture<List<Listing>> pages =
        step(
            Arrays.asList(names),
            Limits.MAX_KEYS_PER_READ,
            (slot, index) -> page(cursors[index], slot));
    return needsValues ? pages.thenCompose(this::addValues) : pages;
  }

  /** Reading a page's values unpacks its keys, which may then take hundreds of times as much. */
  private Listing page(ListCursor cursor, int slot) {
    Listing page = new Listing(cursor, set.keep(slot), null);
    Listing earlier = cursor.bringsValues() ? unpacked.putIfAbsent(slot, page) : null;
    if (earlier != null) {
      page.shareKeysOf(earlier);
    } else if (cursor.bringsValues()) {
      set.alsoHold(page.keyBytes());
      provenBytes = set.heldBytes();
      requireRoom();
    }
    return page;
  }

  private void requireRoom() {
    memory.growTo(provenBytes + bytesAhead.get());
  }

  private CompletableFuture<List<Listing>> addValues(List<Listing> pages) {
    Failure tooMany =
        Failure.ifTooManyKeys(pages.stream().mapToInt(Listing::valuesToRead).sum(), MAX_KEYS);
    if (tooMany != null) {
      throw tooMany.toReadException();
    }
    return getAllAsync(Listing.keysToRead(pages)).thenApply(all -> Listing.fill(pages, all));
  }

  private <R> R await(Supplier<CompletableFuture<R>> step) {
    client.requireMayBlock();
    CompletableFuture<R> answer = step.get();
    return answer.isDone() && !answer.isCompletedExceptionally()
        ? answer.join()
        : Blocking.read(answer, Duration.ofNanos(deadlineNanos - reads.clock().nanos()));
  }

  private <E> CompletableFuture<List<E>> step(List<Key> keys, int limit, Shower<E> shower) {
    int[] named = new int[keys.size()];
    Supplier<List<E>> show = () -> show(named, shower);
    CompletableFuture<Boolean> unlocked = new CompletableFuture<>();
    CompletableFuture<List<E>> step;

    synchronized (this) {
      if (ended) {
        throw new IllegalStateException("a snapshot may be used only until its function has ended");
      }
      Failure tooMany = ifTooMany(keys, limit);
      if (tooMany != null) {
        return CompletableFuture.failedFuture(tooMany.toReadException());
      }
      for (int index = 0; index < named.length; index++) {
        named[index] = slotOf(keys.get(index));
        asked.set(named[index]);
      }
      Key[] fresh = unread.toArray(NO_KEYS);
      // After a failed step the set is in no known state, and all later steps fail with it.
      if (lastStep.isDone() || fresh.length == 0) {
        step = CompletableFuture.allOf(lastStep, unlocked).thenCompose(none -> prove(fresh, show));
      } else {
        int makesWay = waiting.size() - MAX_STEPS_READING_AHEAD;
        CompletableFuture<?> mayRead =
            makesWay < 0
                ? unlocked
                : CompletableFuture.allOf(unlocked, waiting.get(makesWay).answers);
        CompletableFuture<ReadSet> ahead =
            mayRead.thenCompose(now -> begin(query(newSet(fresh), this::keepAhead), fresh));
        int upTo = slotCount;
        step =
            CompletableFuture.allOf(lastStep, ahead)
                .thenCompose(none -> set.size() < upTo ? proveWaiting(show) : prove(NO_KEYS, show));
        waiting.add(new Ahead(Arrays.asList(fresh), ahead, provenSlots));
      }
      lastStep = step;
      unread.clear();
    }
    unlocked.complete(true); // A step can run the caller's code.
    return new LoopFuture<List<E>>().completedBy(reads.loop()).following(step);
  }

  private @Nullable Failure ifTooMany(List<Key> keys, int limit) {
    Failure inThisStep = Failure.ifTooManyKeys(keys.size(), limit);
    if (inThisStep != null || slots.size() + keys.size() <= MAX_KEYS) {
      return inThisStep;
    }
    long more = keys.stream().distinct().filter(key -> !wasAsked(key)).count();
    return Failure.ifTooManyKeys(asked.cardinality() + (int) more, MAX_KEYS);
  }

  private boolean wasAsked(Key key) {
    Integer slot = slots.get(key);
    return slot != null && asked.get(slot);
  }

  private int slotOf(Key key) {
    Integer known = slots.get(key);
    if (known != null) {
      return known;
    }
    // In this order, a failed allocation can only leave a key to be read twice.
    unread.add(key);
    int slot = slotCount++;
    slots.put(key, slot);
    return slot;
  }

  private ReadSet keepAhead(ReadSet own) {
    bytesAhead.addAndGet(own.heldBytes());
    requireRoom();
    own.keepAll();
    return own;
  }

  private <R> CompletableFuture<R> prove(Key[] fresh, Supplier<R> show) {
    if (fresh.length == 0) {
      return CompletableFuture.completedFuture(show.get());
    }
    set.add(fresh);
    return begin(query(set, same -> show.get()), fresh);
  }

  /** Proves the next step with those after it that have their answers, or get them in a moment. */
  private <R> CompletableFuture<R> proveWaiting(Supplier<R> show) {
    requireRoom();
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    awaitAll(begunWithTheNext().iterator(), due);
    if (!due.isDone()) {
      reads.loop().run(() -> reads.loop().schedule(GATHERING_NANOS, () -> due.complete(true)));
    }
    return due.thenCompose(now -> {
      takeAnswered().forEach(this::adopt);
      Query<R> query = query(set, same -> show.get());
      query.skipCopies(reads.clock().nanos());
      return client.submit(query);
    });
  }

  private synchronized List<Ahead> begunWithTheNext() {
    int began = waiting.get(0).provenSlots;
    return waiting.stream().takeWhile(each -> each.provenSlots == began).toList();
  }

  /** One at a time, so that a wait which is cut short leaves no callback on each of thousands. */
  @SuppressWarnings("FutureReturnValueIgnored") // The result is due's.
  private static void awaitAll(Iterator<Ahead> steps, CompletableFuture<Boolean> due) {
    while (!due.isDone() && steps.hasNext()) {
      CompletableFuture<ReadSet> answers = steps.next().answers;
      if (!answers.isDone()) {
        answers.whenComplete((own, failure) -> awaitAll(steps, due));
        return;
      }
    }
    due.complete(true);
  }

  /** Up to the first step whose own read is open, or has failed. */
  private synchronized List<Ahead> takeAnswered() {
    List<Ahead> answered =
        waiting.stream()
            .takeWhile(each -> each.answers.isDone() && !each.answers.isCompletedExceptionally())
            .toList();
    waiting.subList(0, answered.size()).clear();
    return answered;
  }

  private void adopt(Ahead ahead) {
    set.add(ahead.keys.toArray(NO_KEYS));
    set.adopt(ahead.answers.join());
    bytesAhead.addAndGet(-ahead.answers.join().heldBytes());
  }

  private <R> Query<R> query(ReadSet of, Function<ReadSet, R> result) {
    Query<R> query = new Query<>(reads, of, result, pauses, deadlineNanos);
    query.fromOutside = fromOutside;
    return query;
  }

  private <R> CompletableFuture<R> begin(Query<R> query, Key[] fresh) {
    long nowMillis = reads.clock().wallMillis();
    return client.read(query, fresh, reads.clock().nanos(), nowMillis);
  }

  private <E> List<E> show(int[] named, Shower<E> shower) {
    if (set.isContradicted()) {
      contradicted = true;
      throw CONTRADICTED.toReadException();
    }
    set.keepAll();
    provenSlots = set.size();
    provenBytes = set.heldBytes();
    List<E> answers = new ArrayList<>(named.length);
    for (int slot : named) {
      set.markShown(slot);
      answers.add(shower.show(slot, answers.size()));
    }
    return answers;
  }

  /** Says whether what the function made of this run stands. */
  synchronized boolean end() {
    ended = true;
    return !contradicted;
  }

  synchronized List<Key> asked() {
    return slots.keySet().stream().filter(this::wasAsked).toList();
  }
}
