package dev.rangefence.cache.session;

import dev.rangefence.cache.crowds.RepeatedKey;
import dev.rangefence.cache.keys.listings.ReadyPage;
import dev.rangefence.cache.keys.reads.Ages;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.Stored;

/**
 * Gathers one frame of hits: entries, ready pages and a repeater's copies. All are of the instant
 * before its first lookup, so what another loop has made since is no hit (S3). Its caller checks
 * the lease afterwards (C1).
 */
final class Frame {
  private final ClientSession session;
  private final AskTable keys;
  private final Hits hits;
  private final Grants grants;
  private final Rows rows;
  private final AnswerBatch answers;
  private final long instantNanos;
  private int bytes;
  private int pages;
  private boolean hasCopies;

  Frame(
      ClientSession session,
      AskTable keys,
      Hits hits,
      Grants grants,
      Rows rows,
      AnswerBatch answers,
      long instantNanos) {
    this.session = session;
    this.keys = keys;
    this.hits = hits;
    this.grants = grants;
    this.rows = rows;
    this.answers = answers;
    this.instantNanos = instantNanos;
  }

  /** Those of its values, and of every page, since that is hashed even if it is not sent. */
  int bytes() {
    return bytes;
  }

  int pages() {
    return pages;
  }

  /** A warranty would hold back no write under a prefix, and none at another server. */
  int warrantyNanos(long leaseNanosLeft) {
    return pages > 0 || hasCopies ? 0 : grants.warrantyNanos(answers, keys, leaseNanosLeft);
  }

  /** Says whether the key is a hit. */
  boolean tryKey(int index) {
    grants.countPlainRead(keys, index);
    return tryEntry(index);
  }

  /** The same for a key that the client takes for crowded. */
  boolean tryCrowdedKey(int index) {
    RepeatedKey repeated = session.crowding().onCrowdsRead(keys, index, instantNanos);
    if (repeated == null || !repeated.isLeased()) {
      return tryEntry(index);
    }
    // The copy came on this loop, and so before the frame's instant.
    Stored copy = repeated.copy();
    long ageNanos = Ages.of(instantNanos, repeated.sinceNanos());
    int hash = keys.hash(index);
    boolean leased =
        grants.isToLease(index, hash, keys.wantsLease(index), true, ageNanos)
            && grants.sublet(repeated, keys.position(index), hash, copy.version().value());
    bytes += rows.add(answers, index, keys.heldVersion(index), copy, 0, leased, ageNanos);
    hasCopies = true;
    return true;
  }

  private boolean tryEntry(int index) {
    long place = hits.locate(keys, index);
    long sinceNanos = place == Entries.NOWHERE ? 0 : hits.sinceNanos(keys.position(index), place);
    if (place == Entries.NOWHERE || sinceNanos - instantNanos > 0) {
      return false;
    }
    Entry entry = session.shared().entries().at(place);
    long version = entry.versionValue();
    long ageNanos = Ages.of(instantNanos, sinceNanos);
    boolean leased =
        grants.isToLease(index, keys.hash(index), keys.wantsLease(index), true, ageNanos)
            && grants.lease(keys, index, version, hits);
    if (version == Version.ABSENT.value()) {
      answers.absent(index, leased, ageNanos, hits.absence(keys, index, sinceNanos));
      return true;
    }
    if (Fronted.isVersion(version)) {
      session.shared().fronting().reads().countHit(keys, index);
    }
    int length = entry.length();
    if (length >= Request.Read.LARGE_BYTES) {
      session.crowding().onLargeValue(keys.hash(index));
    }
    if (!rows.addWithNoValue(
        answers, index, keys.heldVersion(index), version, length, leased, ageNanos)) {
      answers.foundReady(index, leased, ageNanos, version, entry.answerAddress());
      bytes += length;
    }
    return true;
  }

  /** Says whether the page is ready. */
  boolean tryPage(int index, AskedPages asked) {
    ReadyPage page = asked.ready(index, session.shards());
    if (page == null || page.sinceNanos() - instantNanos > 0) {
      return false;
    }
    long ageNanos = Ages.of(instantNanos, page.sinceNanos());
    boolean leased =
        keys.wantsLease(index) && grants.leasePage(keys.copyKey(index), page.offerStands());
    Stored stored = new Stored(asked.versionOf(page.value()), page.value());
    rows.add(answers, index, keys.heldVersion(index), stored, 0, leased, ageNanos);
    bytes += page.value().length();
    pages++;
    return true;
  }
}
