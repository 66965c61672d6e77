package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.Transaction.KeyCheck;
import dev.rangefence.protocol.Transaction.PrefixCheck;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks and writes under one {@code {tag}} that take effect at one instant, whole or not at all.
 *
 * <pre>{@code
 * client.commit(
 *     new Batch()
 *         .check(oldName, Condition.ifVersion(table.version()))
 *         .check(newName, Condition.ifAbsent())
 *         .delete(oldName)
 *         .put(newName, table.value()));
 * }</pre>
 *
 * <p>All checks see the state before the batch, in whatever order they were added. If a key is
 * written twice, the later write counts. Each method throws {@link CrossTagException} for a key
 * whose tag is not that of the others.
 *
 * <p>A batch is refused as {@link Reason#TOO_LARGE} if it has more than 1,024 writes, 1,024 checks
 * of keys, 16 checks of prefixes, or 17 MiB of keys and values. It is not thread-safe. The client
 * takes a copy, so it may be changed or sent again at once.
 */
public final class Batch {
  private final List<KeyCheck> keyChecks = new ArrayList<>();
  private final List<PrefixCheck> prefixChecks = new ArrayList<>();
  private final Map<Key, Change> changes = new LinkedHashMap<>();
  private @Nullable Key first;

  /** Makes an empty batch. */
  public Batch() {}

  /** Requires that {@code key}, which the batch need not write, meets the condition. */
  public Batch check(Key key, Condition condition) {
    Objects.requireNonNull(condition, "the condition is null");
    admit(key);
    if (!(condition instanceof Condition.Always)) {
      keyChecks.add(new KeyCheck(key, onWire(condition)));
    }
    return this;
  }

  /**
   * Requires that nothing has written {@code key}, not even a delete, since it had this stamp. The
   * conflict gives the key's present stamp in place of its version, and no stamp is {@link
   * Version#ABSENT}, so a check for that one asks for the stamp. The stamp of a key with no value
   * also changes when its range moves. Each such check costs a read of storage.
   */
  public Batch checkStamp(Key key, Version stamp) {
    Objects.requireNonNull(stamp, "the stamp is null");
    admit(key);
    keyChecks.add(new KeyCheck(key, new dev.rangefence.protocol.Condition.IfStamp(stamp)));
    return this;
  }

  /** Requires that no key begins with {@code prefix}. */
  public Batch checkEmpty(Prefix prefix) {
    return check(prefix, Fingerprint.EMPTY);
  }

  /**
   * Requires that a prefix holds exactly the keys and versions that a listing showed. The listings
   * of one batch may have 65,536 keys together.
   *
   * @param listing a whole listing, or the last of its pages
   * @throws IllegalArgumentException unless the listing went from the prefix's start to its end
   */
  public Batch checkUnchanged(Listing listing) {
    return check(listing.prefix(), listing.fingerprintOfAllPages());
  }

  /**
   * As {@link #checkUnchanged(Listing)}, for the listing of {@code prefix} that had this {@link
   * Listing#digest}.
   *
   * @throws IllegalArgumentException if the text is no digest
   */
  public Batch checkUnchanged(Prefix prefix, String digest) {
    return check(prefix, Fingerprint.parse(digest));
  }

  private Batch check(Prefix prefix, Fingerprint expected) {
    admit(prefix.asKey());
    prefixChecks.add(new PrefixCheck(prefix, expected));
    return this;
  }

  /** Sets a value of up to 16 MiB. */
  public Batch put(Key key, Bytes value) {
    return change(key, Objects.requireNonNull(value, "the value is null"));
  }

  /** Removes a key's value, if it has one. */
  public Batch delete(Key key) {
    return change(key, null);
  }

  Batch change(Key key, @Nullable Bytes value) {
    admit(key);
    changes.put(key, new Change(key, value));
    return this;
  }

  private void admit(Key key) {
    Objects.requireNonNull(key, "the key is null");
    if (first == null) {
      first = key;
    } else if (first.position() != key.position()) {
      throw new CrossTagException(first, key);
    }
  }

  boolean isEmpty() {
    return keyChecks.isEmpty() && prefixChecks.isEmpty() && changes.isEmpty();
  }

  /** Says which limit it passes, or returns null if none. */
  @Nullable String excess() {
    return Transaction.excess(keyChecks, prefixChecks, changes.values());
  }

  Transaction toTransaction(boolean reportsRemovals) {
    return new Transaction(
        List.copyOf(keyChecks),
        List.copyOf(prefixChecks),
        List.copyOf(changes.values()),
        reportsRemovals);
  }

  private static dev.rangefence.protocol.Condition onWire(Condition condition) {
    if (condition instanceof Condition.IfVersion exactly) {
      return new dev.rangefence.protocol.Condition.IfVersion(exactly.version());
    }
    return condition instanceof Condition.IfAbsent
        ? dev.rangefence.protocol.Condition.IF_ABSENT
        : dev.rangefence.protocol.Condition.IF_PRESENT;
  }
}
