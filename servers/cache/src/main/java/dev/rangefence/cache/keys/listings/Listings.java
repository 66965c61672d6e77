package dev.rangefence.cache.keys.listings;

import dev.rangefence.cache.keys.Shard;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.cache.keys.writes.Claims;
import dev.rangefence.cache.keys.writes.Commit;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.PageRequest;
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

  private final Shard shard;
  private final ListingMemory memory;
  private final KnownKeys known;
  private final PageFetches fetches;
  private final PageTurns turns;
  private final PrefixLeases leases;
  private final NavigableSet<SortKey> marked = new TreeSet<>();
  private final Map<SortKey, Lull> lulls = new HashMap<>();
  private final AtomicBoolean trimDue = new AtomicBoolean();

  /** A page, and who waits for it. */
  private record Asked(PageRequest request, PageReader reader) {}

  public Listings(Shard shard, ListingMemory memory) {
    this.shard = shard;
    this.memory = memory;
    this.known = new KnownKeys(this::charge);
    this.turns = new PageTurns(shard);
    this.fetches = new PageFetches(shard, this, known, turns);
    this.leases = new PrefixLeases(shard);
    memory.addShard(this::trimSoon);
  }

  public void listInTurn(PageRequest request, PageReader reader) {
    turns.await(reader, () -> list(request, reader));
  }

  public void list(PageRequest request, PageReader reader) {
    if (shard.isClosed()) {
      reader.declined(Decline.UNAVAILABLE);
      return;
    }
    Tenure tenure = shard.unbrokenTenureAt(request.prefix().position());
    KnownKeys.Found found = tenure == null ? null : known.find(tenure.id(), request);
    long position = request.prefix().position();
    if (tenure == null && !shard.silence().watchesUnowned(position)) {
      fetches.bypass(request, reader);
    } else if (tenure == null || !shard.mayAnswer(tenure, position)) {
      shard.silence().list(position, reader, miss -> fetches.bypass(request, miss));
    } else if (found == null) {
      shard.silence().list(position, reader, miss -> fetches.fill(request, miss));
    } else if (hasMarkedKey(tenure, request, found)) {
      shard.silence().list(position, reader, miss -> awaitLull(tenure, new Asked(request, miss)));
    } else {
      shard.counters().add(Count.LISTING_HITS);
      answer(request, found, reader);
    }
  }

  /** Answers with a page that is {@link #servable}. */
  void answer(PageRequest request, KnownKeys.Found found, PageReader reader) {
    if (!Fronted.hasPrefix(request.prefix().asKey())) { // F11
      leases.offer(found.end().tenureId(), request, reader);
    }
    turns.hand(reader, found.page(), found.sinceNanos());
  }

  public PrefixLeases leases() {
    return leases;
  }

  /** The page as it is in memory, if that may be served now. */
  KnownKeys.@Nullable Found servable(PageRequest request) {
    Tenure tenure = shard.unbrokenTenureAt(request.prefix().position());
    KnownKeys.Found found = tenure == null ? null : known.find(tenure.id(), request);
    return tenure != null
            && found != null
            && !hasMarkedKey(tenure, request, found)
            && shard.mayAnswer(tenure, request.prefix().position())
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
  public void wrote(Tenure tenure, Write write, Commit.Outcome outcome) {
    for (Change change : write.changes()) {
      if (!mayBeListed(change.key())) {
        continue;
      }
      SortKey key = SortKey.at(tenure.id(), change.key());
      marked.remove(key);
      if (outcome == Commit.Outcome.APPLIED) {
        Version version = change.value() == null ? Version.ABSENT : write.version();
        known.set(tenure.id(), change.key(), version, shard.loop().clock().nanos());
        fetches.noteCommit(tenure, change.key(), version);
      } else if (outcome == Commit.Outcome.UNKNOWN) {
        known.forget(key);
        fetches.noteUnknown(change.key());
      }
    }
    shard.recentWrites().ended(Long.hashCode(write.position()));
    keepWithinLimit();
  }

  /** Frees what is known of {@code interval} in tenures that no longer hold it. */
  public void tenureEnded(Interval interval) {
    known.forgetIf(
        SortKey.belowAll(interval.first()),
        SortKey.aboveAll(interval.last()),
        start -> {
          Tenure tenure = shard.unbrokenTenureAt(start.position());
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
      shard
          .loop()
          .execute(() -> {
            trimDue.set(false);
            trim();
          });
    }
  }

  private void charge(long bytes) {
    memory.charge(bytes);
    shard.partition().chargeHeap(bytes);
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
          shard
              .claims()
              .create(
                  name.tenureId(), prefix.position(), Set.of(), List.of(), List.of(prefix), this);
    }

    void start() {
      lulls.put(name, this);
      stall = shard.loop().schedule(MAX_LULL_WAIT, this::stalled);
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
