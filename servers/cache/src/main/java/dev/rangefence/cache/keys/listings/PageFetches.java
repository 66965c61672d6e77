package dev.rangefence.cache.keys.listings;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.cache.keys.reads.RecentWrites;
import dev.rangefence.cache.keys.reads.Sightings;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages from storage, for an owner that does not know them and for any other server (C2). On
 * the shard's loop.
 *
 * <p>A page has one fetch out at a time. A reader that arrives meanwhile may not take its answer,
 * which can be older than the reader, and so it starts over when that fetch ends.
 *
 * <p>A fetch that begins and ends in one tenure also adds to the known keys (B4). Writes need not
 * wait for it, nor does one that overlaps spoil it. The owner is the only writer, so it applies the
 * commits that ended meanwhile on top, whichever of them storage's answer had. A commit that is
 * still out keeps its keys marked, and is applied when it ends.
 */
final class PageFetches {
  private static final int MAX_FETCHES = 128;

  /** Keys that an owner fetches beyond a page, so that a few deletes leave the page known. */
  private static final int READ_AHEAD = 24;

  private final Loop loop;
  private final Tenancy tenancy;
  private final Ownership ownership;
  private final Store store;
  private final RecentWrites recentWrites;
  private final Sightings sightings;
  private final Counters counters;
  private final Listings listings;
  private final KnownKeys known;
  private final PageTurns turns;
  private final Map<PageRequest, Fetch> out = new LinkedHashMap<>();

  PageFetches(
      Loop loop,
      Tenancy tenancy,
      Ownership ownership,
      Store store,
      RecentWrites recentWrites,
      Sightings sightings,
      Counters counters,
      Listings listings,
      KnownKeys known,
      PageTurns turns) {
    this.turns = turns;
    this.loop = loop;
    this.tenancy = tenancy;
    this.ownership = ownership;
    this.store = store;
    this.recentWrites = recentWrites;
    this.sightings = sightings;
    this.counters = counters;
    this.listings = listings;
    this.known = known;
  }

  /** Reads a page that this server is serving and does not know. */
  void fill(PageRequest request, PageReader reader) {
    fetch(request, reader, false);
  }

  /**
   * Reads a page that this server may not answer from memory, so that storage must tell its age.
   */
  void bypass(PageRequest request, PageReader reader) {
    fetch(request, reader, reader.wantsAge());
  }

  private void fetch(PageRequest request, PageReader reader, boolean needsStamp) {
    Fetch fetch = out.get(request);
    if (fetch == null && out.size() >= MAX_FETCHES) {
      reader.declined(Decline.OVERLOADED);
      return;
    }
    if (fetch == null) {
      fetch = new Fetch(request);
      out.put(request, fetch);
      loop.execute(fetch::send); // Later, so that readers who start over share it.
    }
    (fetch.sent ? fetch.lateReaders : fetch.readers).add(reader);
    fetch.needsStamp |= needsStamp;
  }

  void noteCommit(Tenure tenure, Key key, Version version) {
    for (Fetch fetch : out.values()) {
      Tenure filling = fetch.filling;
      if (filling != null && filling.id() == tenure.id() && fetch.request.prefix().matches(key)) {
        fetch.committed.put(key, version);
      }
    }
  }

  /** A write of {@code key} ended, and storage's answers may or may not have it. */
  void noteUnknown(Key key) {
    for (Fetch fetch : out.values()) {
      if (fetch.request.prefix().matches(key)) {
        fetch.filling = null;
      }
    }
  }

  private final class Fetch {
    private final PageRequest request;
    private final List<PageReader> readers = new ArrayList<>(1);
    private final List<PageReader> lateReaders = new ArrayList<>(0);
    private final Map<Key, Version> committed = new LinkedHashMap<>();
    private boolean needsStamp;
    private boolean sent;

    /** The tenure whose known keys the answer may join, if any. */
    private @Nullable Tenure filling;

    Fetch(PageRequest request) {
      this.request = request;
    }

    void send() {
      sent = true;
      if (tenancy.isClosed()) {
        decline(Decline.UNAVAILABLE);
        return;
      }
      counters.add(Count.STORAGE_LISTINGS);
      Key prefix = request.prefix().asKey();
      if (needsStamp) {
        await(store.listStamped(prefix, request.after(), request.limit() + 1), this::stamped);
      } else {
        filling = tenancy.unbrokenTenureAt(prefix.position());
        int limit = request.limit() + (filling == null ? 0 : READ_AHEAD);
        await(store.list(prefix, request.after(), limit), this::listed);
      }
    }

    private <T> void await(CompletableFuture<T> answer, Consumer<T> onAnswer) {
      Futures.whenDone(
          answer,
          loop,
          (result, failure) -> {
            if (result == null) {
              decline(Decline.report(ownership, request.prefix().position(), failure));
            } else {
              onAnswer.accept(result);
            }
          });
    }

    /**
     * The answer reaches one key past the page. That key may have gone and come back, which leaves
     * no tombstone, so only its version shows whether the page had more to follow all along.
     */
    private void stamped(StampedPage answer) {
      Fingerprint contents = Fingerprint.EMPTY;
      for (KeyPage.Entry row : answer.page().entries()) {
        contents = contents.plus(row.key(), row.version());
      }
      KeyPage page = KeyPage.of(answer.page().entries(), request.limit());
      Key after = request.after();
      int bytes = request.prefix().asKey().length() + (after == null ? 0 : after.length());
      long sinceNanos = sightings.sinceNanos(request, bytes, answer.absences(), contents);
      end(reader -> turns.hand(reader, page, sinceNanos));
    }

    /** Answers from memory if it now can, as that knows the page's age. */
    private void listed(KeyPage page) {
      learn(page);
      KnownKeys.Found found = listings.servable(request);
      if (found == null) {
        KeyPage asked =
            page.entries().size() > request.limit()
                ? KeyPage.of(page.entries(), request.limit())
                : page;
        long nowNanos = loop.clock().nanos();
        end(reader -> turns.hand(reader, asked, nowNanos));
      } else {
        end(reader -> listings.answer(request, found, reader));
      }
    }

    private void decline(Decline why) {
      end(reader -> reader.declined(why));
    }

    private void end(Consumer<PageReader> answer) {
      out.remove(request);
      readers.forEach(answer);
      lateReaders.forEach(reader -> listings.listInTurn(request, reader));
      listings.keepWithinLimit();
    }

    private void learn(KeyPage page) {
      Tenure tenure = filling;
      if (tenure != null && tenancy.isUnbroken(tenure, request.prefix().position())) {
        int hash = Long.hashCode(request.prefix().position());
        long sinceNanos = recentWrites.unchangedSinceNanos(hash, tenure);
        known.learn(tenure.id(), request, page, sinceNanos);
        replayCommits(tenure, loop.clock().nanos());
      }
    }

    private void replayCommits(Tenure tenure, long nowNanos) {
      committed.forEach((key, version) -> known.set(tenure.id(), key, version, nowNanos));
    }
  }
}
