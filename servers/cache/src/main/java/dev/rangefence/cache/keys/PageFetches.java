package dev.rangefence.cache.keys;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.store.KeyPage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private final Shard shard;
  private final Listings listings;
  private final KnownKeys known;
  private final Map<PageRequest, Fetch> out = new LinkedHashMap<>();

  PageFetches(Shard shard, Listings listings, KnownKeys known) {
    this.shard = shard;
    this.listings = listings;
    this.known = known;
  }

  void fetch(PageRequest request, PageReader reader) {
    Fetch fetch = out.get(request);
    if (fetch != null) {
      (fetch.sent ? fetch.lateReaders : fetch.readers).add(reader);
    } else if (out.size() < MAX_FETCHES) {
      fetch = new Fetch(request);
      fetch.readers.add(reader);
      out.put(request, fetch);
      shard.loop().execute(fetch::send); // Later, so that readers who start over share it.
    } else {
      reader.declined(Decline.OVERLOADED);
    }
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
    private boolean sent;

    /** The tenure whose known keys the answer may join, if any. */
    private @Nullable Tenure filling;

    Fetch(PageRequest request) {
      this.request = request;
    }

    void send() {
      sent = true;
      if (shard.isClosed()) {
        end(null, Decline.UNAVAILABLE);
        return;
      }
      filling = shard.unbrokenTenureAt(request.prefix().position());
      int limit = request.limit() + (filling == null ? 0 : READ_AHEAD);
      shard.counters().add(Count.STORAGE_LISTINGS);
      Futures.whenDone(
          shard.store().list(request.prefix().asKey(), request.after(), limit),
          shard.loop(),
          (page, failure) -> end(page, page == null ? declineAfter(failure) : Decline.UNAVAILABLE));
    }

    private Decline declineAfter(@Nullable Throwable failure) {
      Decline why = Decline.after(failure);
      if (!why.isOverload()) {
        shard.ownership().storageFailed(request.prefix().position());
      }
      return why;
    }

    private void end(@Nullable KeyPage page, Decline ifNone) {
      out.remove(request);
      if (page == null) {
        readers.forEach(reader -> reader.declined(ifNone));
      } else {
        learn(page);
        KeyPage asked = page.entries().size() > request.limit() ? cut(page) : page;
        readers.forEach(reader -> listings.answerAfterFetch(request, reader, asked));
      }
      lateReaders.forEach(reader -> listings.list(request, reader));
      listings.keepWithinLimit();
    }

    private KeyPage cut(KeyPage page) {
      return KeyPage.of(page.entries(), request.limit());
    }

    private void learn(KeyPage page) {
      Tenure tenure = filling;
      if (tenure != null && shard.isUnbroken(tenure, request.prefix().position())) {
        int hash = Long.hashCode(request.prefix().position());
        long sinceNanos = shard.recentWrites().unchangedSinceNanos(hash, tenure);
        known.learn(tenure.id(), request, page, sinceNanos);
        replayCommits(tenure, shard.loop().clock().nanos());
      }
    }

    private void replayCommits(Tenure tenure, long nowNanos) {
      committed.forEach((key, version) -> known.set(tenure.id(), key, version, nowNanos));
    }
  }
}
