package dev.rangefence.cache.keys;

import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.Transaction.KeyCheck;
import dev.rangefence.protocol.Transaction.PrefixCheck;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides the conditions of one write (C7, B3), and finds which of its deletes will remove a value.
 * It reads as any reader does, from memory or through a fill. The write's claim keeps what it reads
 * from changing, so answers that come at different times are all true together.
 */
final class Checks {
  /** Hears one verdict at most. It must make the check of C1 before it acts on that. */
  interface Listener {
    void passed();

    void failed(Key key, Version current);

    void undecided(Decline why);
  }

  private final Shard shard;
  private final Transaction transaction;
  private final Listener listener;
  private final List<Key> reportedDeletes;
  private final List<Key> removed = new ArrayList<>(0);
  private int open;
  private boolean over;

  Checks(Shard shard, Transaction transaction, Listener listener) {
    this.shard = shard;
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
    return transaction.keyChecks().stream().map(KeyCheck::key).toList();
  }

  List<Prefix> prefixes() {
    return transaction.prefixChecks().stream().map(PrefixCheck::prefix).toList();
  }

  /** Whether nothing is left to look up. */
  boolean isEmpty() {
    return open == 0;
  }

  /** The deleted keys that have a value, in their order, if the write asked for them. */
  List<Key> removed() {
    return removed.stream().sorted().toList();
  }

  void start() {
    open++;
    for (KeyCheck check : transaction.keyChecks()) {
      findVersion(check.key(), version -> decide(check, version));
    }
    for (Key key : reportedDeletes) {
      findVersion(key, version -> noteDelete(key, version));
    }
    for (PrefixCheck check : transaction.prefixChecks()) {
      new PrefixWalk(check).readAfter(null);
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
    Entry entry = shard.find(key);
    if (entry != null) {
      onFound.accept(entry.version());
      return;
    }
    shard.read(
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
        shard.listings().list(new PageRequest(check.prefix(), after, limit), this);
      }
    }

    @Override
    public void found(KeyPage page, long sinceNanos) {
      for (KeyPage.Entry row : page.entries()) {
        seen = seen.plus(row.key(), row.version());
      }
      if (page.more() && seen.keys() < check.expected().keys()) {
        shard.loop().execute(() -> readAfter(page.entries().getLast().key()));
      } else if (!page.more() && seen.equals(check.expected())) {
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
