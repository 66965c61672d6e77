package dev.rangefence.cache.keys.writes;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.listings.Listings;
import dev.rangefence.cache.keys.reads.Finder;
import dev.rangefence.cache.keys.reads.KeySetLoader;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.Transaction.KeyCheck;
import dev.rangefence.protocol.Transaction.PrefixCheck;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides the conditions of one write (C7, B3), and finds which of its deletes will remove a value.
 * What is not in memory it asks of storage. The write's claim keeps what it reads from changing, so
 * answers that come at different times are all true together.
 */
public final class Checks {
  /** Hears one verdict at most. It must make the check of C1 before it acts on that. */
  interface Listener {
    void passed();

    void failed(Key key, Version current);

    /** The key has no value, but its stamp does not show the absence that was checked (C12). */
    void absenceFailed(Key key, Stamp stamp);

    void undecided(Decline why);

    /** A long check has got further, which is no verdict. It may cancel the checks. */
    void progressed();
  }

  /**
   * What the checks of one shard use.
   *
   * @param reads reads a key as a client would
   */
  public record Parts(
      Loop loop,
      Ownership ownership,
      Store store,
      Finder finder,
      BiConsumer<Key, Reader> reads,
      Listings listings,
      KeySetLoader keySetLoader,
      ReadLeases leases,
      Counters counters) {}

  private final Parts parts;
  private final Transaction transaction;
  private final Listener listener;
  private final List<Key> reportedDeletes;
  private final List<Key> removed = new ArrayList<>(0);

  /** What to do with the version of each key that has no entry. */
  private final Map<Key, Consumer<Version>> missed = new LinkedHashMap<>();

  private int open;
  private boolean over;

  Checks(Parts parts, Transaction transaction, Listener listener) {
    this.parts = parts;
    this.transaction = transaction;
    this.listener = listener;
    this.reportedDeletes =
        transaction.reportsRemovals()
            ? transaction.changes().stream()
                .filter(change -> change.value() == null)
                .map(Change::key)
                .toList()
            : List.of();
    this.open =
        transaction.keyChecks().size() + transaction.prefixChecks().size() + reportedDeletes.size();
  }

  List<Key> keys() {
    return transaction.keyChecks().isEmpty()
        ? List.of()
        : transaction.keyChecks().stream().map(KeyCheck::key).toList();
  }

  List<Prefix> prefixes() {
    return transaction.prefixChecks().isEmpty()
        ? List.of()
        : transaction.prefixChecks().stream().map(PrefixCheck::prefix).toList();
  }

  /** Whether nothing is left to look up. */
  boolean isEmpty() {
    return open == 0;
  }

  /** The deleted keys that have a value, sorted, if the write asked for them. */
  List<Key> removed() {
    return removed.isEmpty() ? List.of() : removed.stream().sorted().toList();
  }

  void start() {
    if (isEmpty()) {
      end(listener::passed);
      return;
    }
    open++;
    List<KeyCheck> ofStamps = new ArrayList<>(0);
    for (KeyCheck check : transaction.keyChecks()) {
      if (check.condition() instanceof Condition.IfStamp || check.boundedAbsence() != null) {
        ofStamps.add(check);
      } else {
        findVersion(check.key(), version -> decide(check, version));
      }
    }
    if (!over && !ofStamps.isEmpty()) {
      checkStamps(ofStamps);
    }
    for (Key key : reportedDeletes) {
      findVersion(key, version -> noteDelete(key, version));
    }
    for (PrefixCheck check : transaction.prefixChecks()) {
      new PrefixWalk(check).readAfter(null);
    }
    if (!over && missed.size() == 1) {
      missed.forEach(this::fill);
    } else if (!over && !missed.isEmpty()) {
      readVersions(List.copyOf(missed.keySet()));
    }
    passOne();
  }

  /** The listener hears nothing after this. */
  void cancel() {
    over = true;
  }

  private void findVersion(Key key, Consumer<Version> onFound) {
    if (over) {
      return;
    }
    Entry entry = parts.finder().find(key);
    if (entry == null) {
      missed.merge(key, onFound, Consumer::andThen);
    } else {
      onFound.accept(entry.version());
    }
  }

  /** One key is read as by any reader, so that a check that keeps failing is then a hit. */
  private void fill(Key key, Consumer<Version> onFound) {
    parts
        .reads()
        .accept(
            key,
            new Reader() {
              @Override
              public void found(Stored stored, long sinceNanos) {
                onFound.accept(stored.version());
              }

              @Override
              public void declined(Decline why) {
                end(() -> listener.undecided(why));
              }
            });
  }

  /** Many keys' values could be more than the server can read in a write's time, or hold. */
  private void readVersions(List<Key> keys) {
    askStorage(
        keys,
        stamps -> {
          if (!stamps.stream().allMatch(Stamp::present)) {
            parts.keySetLoader().readFoundNothing();
          }
          Iterator<Stamp> each = stamps.iterator();
          missed.values().forEach(onFound -> onFound.accept(each.next().version()));
        });
  }

  /** Only storage knows of a delete. It has no stamp for an absence while its guard is missing. */
  private void checkStamps(List<KeyCheck> checks) {
    askStorage(
        checks.stream().map(KeyCheck::key).toList(),
        stamps -> {
          if (stamps.stream().allMatch(Stamp::isKnown)) {
            Iterator<Stamp> each = stamps.iterator();
            checks.forEach(check -> decideBy(check, each.next()));
          } else {
            end(() -> listener.undecided(Decline.UNAVAILABLE));
          }
        });
  }

  private void askStorage(List<Key> keys, Consumer<List<Stamp>> onFound) {
    parts.counters().add(Count.STORAGE_READS, keys.size());
    Futures.whenDone(
        parts.store().stamps(keys),
        parts.loop(),
        (stamps, failure) -> {
          if (stamps == null) {
            Decline why = Decline.report(parts.ownership(), keys.getFirst().position(), failure);
            end(() -> listener.undecided(why));
          } else {
            onFound.accept(stamps);
          }
        });
  }

  private void decideBy(KeyCheck check, Stamp stamp) {
    Version seen = check.boundedAbsence();
    if (seen == null) {
      decide(check, stamp.lastWrite());
    } else if (stamp.present()) {
      decide(check, stamp.version());
    } else if (Absence.lasts(seen, stamp.lastWrite())) {
      passOne();
    } else {
      // A leased copy with the same bound would make every further attempt fail too.
      parts.leases().recallKey(check.key());
      end(() -> listener.absenceFailed(check.key(), stamp));
    }
  }

  private void decide(KeyCheck check, Version current) {
    if (check.condition().allows(current)) {
      passOne();
    } else {
      end(() -> listener.failed(check.key(), current));
    }
  }

  private void noteDelete(Key key, Version current) {
    if (!current.isAbsent()) {
      removed.add(key);
    }
    passOne();
  }

  private void passOne() {
    if (--open == 0) {
      end(listener::passed);
    }
  }

  private void end(Runnable verdict) {
    if (!over) {
      over = true;
      verdict.run();
    }
  }

  /** Lists a prefix a page at a time, and no further than it takes to find a difference in size. */
  private final class PrefixWalk implements PageReader {
    private final PrefixCheck check;
    private Fingerprint seen = Fingerprint.EMPTY;

    PrefixWalk(PrefixCheck check) {
      this.check = check;
    }

    void readAfter(@Nullable Key after) {
      if (!over) {
        int limit = Math.clamp(check.expected().keys() - seen.keys(), 1, Limits.MAX_KEYS_PER_PAGE);
        parts.listings().list(new PageRequest(check.prefix(), after, limit), this);
      }
    }

    @Override
    public void found(KeyPage page, long sinceNanos) {
      for (KeyPage.Entry row : page.entries()) {
        seen = seen.plus(row.key(), row.version());
      }
      if (page.more() && seen.keys() < check.expected().keys()) {
        listener.progressed();
        parts.loop().execute(() -> readAfter(page.entries().getLast().key()));
      } else if (!page.more() && check.expected().equals(seen)) {
        passOne();
      } else {
        end(() -> listener.failed(check.prefix().asKey(), Version.ABSENT));
      }
    }

    @Override
    public void declined(Decline why) {
      end(() -> listener.undecided(why));
    }
  }
}
