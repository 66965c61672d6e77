package dev.rangefence.cache.keys.listings;

import dev.rangefence.cache.keys.claims.Claims;
import dev.rangefence.cache.keys.claims.SortKey;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.cache.keys.flow.StorageSilence;
import dev.rangefence.cache.keys.reads.RecentWrites;
import dev.rangefence.cache.keys.reads.Sightings;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import dev.rangefence.protocol.Reply;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one shard's listings, by the rules of a key's reads (B4). On the shard's loop.
 *
 * <p>A page is a hit if it lies in {@link KnownKeys}, no key within it is marked, and the check of
 * C1 passes. Known keys come from a {@link PageFetches fetch} and are then kept current by each
 * commit, so writing a tag does not cool its listings. A page that is not known, or whose server is
 * not serving it, is answered by storage (C2).
 *
 * <p>A page with a marked key cannot be answered from memory, as storage may have either state. To
 * wait for that commit is not enough either: under a stream of writes, some other key is marked by
 * then. So the reader claims the prefix. That lets the earlier writes finish and holds back the
 * later ones until the reader has its answer, or until it has waited too long and asks storage.
 */
public final class Listings {
  private static final Duration MAX_LULL_WAIT = Duration.ofMillis(25);

  private final Loop loop;
  private final Tenancy tenancy;
  private final Partition partition;
  private final Claims claims;
  private final StorageSilence silence;
  private final RecentWrites recentWrites;
  private final Counters counters;
  private final ListingMemory memory;
  private final KnownKeys known;
  private final PageFetches fetches;
  private final PageTurns turns;
  private final PrefixLeases leases;
  private final NavigableSet<SortKey> marked = new TreeSet<>();
  private final Map<SortKey, Lull> lulls = new HashMap<>();
  private final AtomicBoolean trimDue = new AtomicBoolean();

  /** What storage holds of a commit that has ended. */
  public enum Outcome {
    APPLIED,
    NOT_APPLIED,
    UNKNOWN
  }

  /** A page, and who waits for it. */
  private record Asked(PageRequest request, PageReader reader) {}

  public Listings(
      Loop loop,
      Tenancy tenancy,
      Partition partition,
      Claims claims,
      StorageSilence silence,
      RecentWrites recentWrites,
      Counters counters,
      Ownership ownership,
      Store store,
      Sightings sightings,
      PrefixLeases leases,
      ListingMemory memory) {
    this.loop = loop;
    this.tenancy = tenancy;
    this.partition = partition;
    this.claims = claims;
    this.silence = silence;
    this.recentWrites = recentWrites;
    this.counters = counters;
    this.memory = memory;
    this.known = new KnownKeys(this::charge);
    this.turns = new PageTurns(loop);
    this.fetches =
        new PageFetches(
            loop, tenancy, ownership, store, recentWrites, sightings, counters, this, known, turns);
    this.leases = leases;
    memory.addShard(this::trimSoon);
  }

  public void listInTurn(PageRequest request, PageReader reader) {
    turns.await(reader, () -> list(request, reader));
  }

  public void list(PageRequest request, PageReader reader) {
    if (tenancy.isClosed()) {
      reader.declined(Decline.UNAVAILABLE);
      return;
    }
    Tenure tenure = tenancy.unbrokenTenureAt(request.prefix().position());
    KnownKeys.Found found = tenure == null ? null : known.find(tenure.id(), request);
    long position = request.prefix().position();
    if (tenure == null && !silence.watchesUnowned(position)) {
      fetches.bypass(request, reader);
    } else if (tenure == null || !tenancy.mayAnswer(tenure, position)) {
      silence.list(position, reader, miss -> fetches.bypass(request, miss));
    } else if (found == null) {
      silence.list(position, reader, miss -> fetches.fill(request, miss));
    } else if (hasMarkedKey(tenure, request, found)) {
      silence.list(position, reader, miss -> awaitLull(tenure, new Asked(request, miss)));
    } else {
      counters.add(Count.LISTING_HITS);
      answer(request, found, reader);
    }
  }

  /** Answers with a page that is {@link #servable}. */
  void answer(PageRequest request, KnownKeys.Found found, PageReader reader) {
    if (!Fronted.hasPrefix(request.prefix().asKey())) { // F11
      offer(request, found, reader);
    }
    turns.hand(reader, found.page(), found.sinceNanos());
  }

  /** The server itself takes the offer for a client's short page, even if that client does not. */
  private void offer(PageRequest request, KnownKeys.Found found, PageReader reader) {
    long tenureId = found.end().tenureId();
    boolean keeps =
        reader.link() != null && ready(request) == null && isShort(request.prefix(), found.page());
    BooleanSupplier stands = keeps || reader.wantsLease() ? leases.offer(tenureId, request) : null;
    if (stands != null && reader.wantsLease()) {
      reader.mayLeaseWhile(stands);
    }
    if (stands != null && keeps) {
      Bytes value = valueOf(request.prefix(), found.page());
      known.keepReady(tenureId, new ReadyPage(request, value, found.sinceNanos(), stands));
      keepWithinLimit();
    }
  }

  private static boolean isShort(Prefix prefix, KeyPage page) {
    long bytes = 0;
    for (KeyPage.Entry row : page.entries()) {
      bytes += PageValue.bytesOfRow(prefix, row.key());
    }
    return bytes < ReadyPage.MAX_BYTES;
  }

  /** The form in which a page is sent. */
  public static Bytes valueOf(Prefix prefix, KeyPage page) {
    List<Reply.ListedKey> rows =
        page.entries().stream().map(row -> new Reply.ListedKey(row.key(), row.version())).toList();
    return PageValue.of(prefix, rows, page.more());
  }

  /**
   * A page that can be answered on any loop, or null. This is the first half of C1, so the caller
   * checks the lease afterwards.
   */
  public @Nullable ReadyPage ready(PageRequest request) {
    return known.ready(request);
  }

  /** The page as it is in memory, if that may be served now. */
  KnownKeys.@Nullable Found servable(PageRequest request) {
    Tenure tenure = tenancy.unbrokenTenureAt(request.prefix().position());
    KnownKeys.Found found = tenure == null ? null : known.find(tenure.id(), request);
    return tenure != null
            && found != null
            && !hasMarkedKey(tenure, request, found)
            && tenancy.mayAnswer(tenure, request.prefix().position())
        ? found
        : null;
  }

  private boolean hasMarkedKey(Tenure tenure, PageRequest request, KnownKeys.Found found) {
    SortKey first = marked.ceiling(KnownKeys.startOf(tenure.id(), request));
    return first != null && first.isBelow(found.end());
  }

  /** Readers share a claim. With one each, writes in between would commit one at a time. */
  private void awaitLull(Tenure tenure, Asked asked) {
    Prefix prefix = asked.request().prefix();
    SortKey name = SortKey.at(tenure.id(), prefix.asKey());
    Lull lull = lulls.get(name);
    if (lull == null) {
      lull = new Lull(name, prefix);
      lull.waiting.add(asked);
      lull.start();
    } else {
      lull.waiting.add(asked);
    }
  }

  /** Call it before {@code write} is sent. */
  public void willWrite(Tenure tenure, Write write) {
    for (Change change : write.changes()) {
      if (mayBeListed(change.key())) {
        marked.add(SortKey.at(tenure.id(), change.key()));
      }
    }
  }

  /** A prefix has a whole tag. */
  private static boolean mayBeListed(Key key) {
    return KeyHashes.hasTag(Raw.array(key));
  }

  /** Call it once no attempt at {@code write} can still land, or its tenure has ended. */
  public void wrote(Tenure tenure, Write write, Outcome outcome) {
    for (Change change : write.changes()) {
      if (!mayBeListed(change.key())) {
        continue;
      }
      SortKey key = SortKey.at(tenure.id(), change.key());
      marked.remove(key);
      if (outcome == Outcome.APPLIED) {
        Version version = change.value() == null ? Version.ABSENT : write.version();
        known.set(tenure.id(), change.key(), version, loop.clock().nanos());
        fetches.noteCommit(tenure, change.key(), version);
      } else if (outcome == Outcome.UNKNOWN) {
        known.forget(key);
        fetches.noteUnknown(change.key());
      }
    }
    recentWrites.ended(Long.hashCode(write.position()));
    keepWithinLimit();
  }

  /** Frees what is known of {@code interval} in tenures that no longer hold it. */
  public void tenureEnded(Interval interval) {
    known.forgetIf(
        SortKey.belowAll(interval.first()),
        SortKey.aboveAll(interval.last()),
        start -> {
          Tenure tenure = tenancy.unbrokenTenureAt(start.position());
          return tenure == null || tenure.id() != start.tenureId();
        });
  }

  void keepWithinLimit() {
    trim();
    memory.reclaim();
  }

  private void trim() {
    while (memory.owes(known.bytes())) {
      known.evict();
    }
  }

  private void trimSoon() {
    if (trimDue.compareAndSet(false, true)) {
      loop.execute(() -> {
        trimDue.set(false);
        trim();
      });
    }
  }

  private void charge(long bytes) {
    memory.charge(bytes);
    partition.chargeHeap(bytes);
  }

  public void checkInvariants() {
    known.checkInvariants();
  }

  /** The readers that wait for a moment at which no key under one prefix is marked. */
  private final class Lull implements Claims.Claimant {
    private final SortKey name;
    private final Claims.Claim claim;
    private final List<Asked> waiting = new ArrayList<>();
    private Timer stall = Timer.NONE;

    Lull(SortKey name, Prefix prefix) {
      this.name = name;
      this.claim =
          claims.create(
              name.tenureId(), prefix.position(), Set.of(), List.of(), List.of(prefix), this);
    }

    void start() {
      lulls.put(name, this);
      stall = loop.schedule(MAX_LULL_WAIT, this::stalled);
      claim.submit();
    }

    @Override
    public void granted() {
      stall.cancel();
      lulls.remove(name);
      waiting.forEach(asked -> list(asked.request(), asked.reader()));
      claim.release();
    }

    private void stalled() {
      lulls.remove(name);
      waiting.forEach(asked -> fetches.bypass(asked.request(), asked.reader()));
      claim.release();
    }
  }
}
