package dev.rangefence.cache;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Change;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.Transaction;
import java.util.ArrayList;
import java.util.List;

/** Puts a transaction together from text. */
final class Draft {
  private final List<Transaction.KeyCheck> keyChecks = new ArrayList<>();
  private final List<Transaction.PrefixCheck> prefixChecks = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private boolean reportsRemovals;

  Draft check(String key, Condition condition) {
    keyChecks.add(new Transaction.KeyCheck(Key.of(key), condition));
    return this;
  }

  Draft check(String prefix, Fingerprint expected) {
    prefixChecks.add(new Transaction.PrefixCheck(Prefix.of(prefix), expected));
    return this;
  }

  Draft put(String key, String value) {
    changes.add(new Change(Key.of(key), value == null ? null : Bytes.utf8(value)));
    return this;
  }

  Draft delete(String key) {
    reportsRemovals = true;
    return put(key, null);
  }

  Transaction done() {
    return new Transaction(keyChecks, prefixChecks, changes, reportsRemovals);
  }
}
