package dev.rangefence.protocol;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one write asks for: if every check holds, make all the changes (B1). A plain put is one
 * change and no check. Making one that is past a limit, or that spans positions, throws.
 *
 * @param changes of distinct keys
 * @param reportsRemovals whether the reply must say which deleted keys had a value
 */
public record Transaction(
    @AtMost(Limits.MAX_BATCH_KEYS) List<KeyCheck> keyChecks,
    @AtMost(Limits.MAX_BATCH_PREFIXES) List<PrefixCheck> prefixChecks,
    @AtMost(Limits.MAX_BATCH_KEYS) List<Change> changes,
    boolean reportsRemovals) {

  /** Holds if the key meets the condition. */
  public record KeyCheck(Key key, Condition condition) {
    /** The version, if it requires that the key has no value. */
    private @Nullable Version absence() {
      return condition instanceof Condition.IfVersion exactly && exactly.version().isAbsent()
          ? exactly.version()
          : null;
    }

    /** The version, if it requires that the key is still in an absence that was read (C12). */
    public @Nullable Version boundedAbsence() {
      Version absence = absence();
      return absence != null && Absence.hasBound(absence) ? absence : null;
    }
  }

  /** Holds if the keys under the prefix, with their versions, have this fingerprint. */
  public record PrefixCheck(Prefix prefix, Fingerprint expected) {}

  private static final int DIGESTS_FIELD = 5;
  private static final Codec<List<KeyCheck>> KEY_CHECKS =
      Codec.listOf(KeyCheck.class, Limits.MAX_BATCH_KEYS);
  private static final Codec<List<PrefixCheck>> PREFIX_CHECKS =
      Codec.listOf(PrefixCheck.class, Limits.MAX_BATCH_PREFIXES);

  void writeTo(ByteBuf out) {
    KEY_CHECKS.write(keyChecks, out);
    PREFIX_CHECKS.write(prefixChecks, out);
    Change.writeAll(changes, out);
    out.writeBoolean(reportsRemovals);
  }

  static Transaction readFrom(ByteBuf in) {
    return new Transaction(
        KEY_CHECKS.read(in), PREFIX_CHECKS.read(in), Change.readAll(in), in.readBoolean());
  }

  /** The same, with each value in another form. */
  public Transaction withValues(UnaryOperator<Bytes> form) {
    List<Change> reformed = new ArrayList<>(changes);
    reformed.replaceAll(change ->
        change.value() == null ? change : new Change(change.key(), form.apply(change.value())));
    return new Transaction(keyChecks, prefixChecks, reformed, reportsRemovals);
  }

  /** Whether it has a compressed value that no reader could expand. */
  public boolean hasDamagedValue() {
    try {
      for (Change change : changes) {
        if (change.value() != null && Compression.isCompressed(change.value())) {
          Compression.expand(change.value());
        }
      }
      return false;
    } catch (MalformedException damaged) {
      return true;
    }
  }

  /** Writes the optional field (see {@link OpenEndedCodec}) with each prefix check's digest. */
  void writeDigests(ByteBuf out) {
    if (!prefixChecks.isEmpty()
        && prefixChecks.stream().anyMatch(check -> check.expected.keys() > 0)
        && prefixChecks.stream().allMatch(check -> check.expected.digest() != null)) {
      Lengths.write(prefixChecks.size() * Fingerprint.DIGEST_BYTES, out.writeByte(DIGESTS_FIELD));
      prefixChecks.forEach(
          check -> out.writeBytes(Raw.array(requireNonNull(check.expected.digest()))));
    }
  }

  /** The same with the digests of that field, if it is next. */
  Transaction withDigests(ByteBuf in) {
    if (!in.isReadable() || in.getByte(in.readerIndex()) != DIGESTS_FIELD) {
      OpenEndedCodec.require(prefixChecks.stream().allMatch(check -> check.expected.keys() == 0));
      return this;
    }
    int bytes = Lengths.read(in.skipBytes(1), Limits.MAX_FRAME_BYTES, 1);
    require(bytes == prefixChecks.size() * Fingerprint.DIGEST_BYTES, "each prefix has one digest");
    List<PrefixCheck> whole = new ArrayList<>();
    for (PrefixCheck check : prefixChecks) {
      byte[] digest = new byte[Fingerprint.DIGEST_BYTES];
      in.readBytes(digest);
      Fingerprint part = check.expected;
      whole.add(
          new PrefixCheck(
              check.prefix, new Fingerprint(part.keys(), part.hash(), Bytes.wrap(digest))));
    }
    return new Transaction(keyChecks, whole, changes, reportsRemovals);
  }

  /** Writes the optional field with the versions of the absences that it checks. */
  void writeAbsences(ByteBuf out) {
    if (!keyChecks.isEmpty() && keyChecks.stream().anyMatch(it -> it.boundedAbsence() != null)) {
      List<Version> all =
          keyChecks.stream().map(KeyCheck::absence).filter(Objects::nonNull).toList();
      AbsenceColumn.begin(all.size(), out);
      all.forEach(absence -> out.writeLong(absence.encode()));
    }
  }

  /** The same with the versions of that field, if it is next. */
  Transaction withAbsences(ByteBuf in) {
    if (!AbsenceColumn.isNext(in)) {
      return this;
    }
    AbsenceColumn.enter(keyChecks.stream().filter(check -> check.absence() != null).count(), in);
    List<KeyCheck> whole = new ArrayList<>();
    for (KeyCheck check : keyChecks) {
      whole.add(
          check.absence() == null
              ? check
              : new KeyCheck(
                  check.key, new Condition.IfVersion(Version.decode(AbsenceColumn.read(in)))));
    }
    return new Transaction(whole, prefixChecks, changes, reportsRemovals);
  }

  public Transaction {
    String excess = excess(keyChecks, prefixChecks, changes);
    require(excess == null, String.valueOf(excess));
    List<Key> keys = keys(keyChecks, prefixChecks, changes);
    require(!keys.isEmpty(), "a write names a key");
    for (Key key : keys) {
      require(key.position() == keys.get(0).position(), "the keys of a write have one tag");
    }
    require(
        changes.size() == 1
            || changes.stream().map(Change::key).distinct().count() == changes.size(),
        "a write changes each key once");
  }

  /** An unchecked write of one key, which is deleted if {@code value} is null. */
  public static Transaction of(Key key, @Nullable Bytes value) {
    return new Transaction(List.of(), List.of(), List.of(new Change(key, value)), false);
  }

  /** Says which limit a write of these parts would pass, or returns null if none. */
  public static @Nullable String excess(
      List<KeyCheck> keyChecks, List<PrefixCheck> prefixChecks, Collection<Change> changes) {
    long largestValue = 0;
    for (Change change : changes) {
      largestValue = Math.max(largestValue, change.bytes() - change.key().length());
    }
    long listedKeys = 0;
    for (PrefixCheck check : prefixChecks) {
      listedKeys += check.expected().keys();
    }
    long bytes = bytes(keyChecks, prefixChecks, changes);
    if (largestValue > Limits.MAX_VALUE_BYTES) {
      return past("the value has " + largestValue + " bytes", Limits.MAX_VALUE_BYTES);
    } else if (changes.size() > Limits.MAX_BATCH_KEYS) {
      return past("the batch writes " + changes.size() + " keys", Limits.MAX_BATCH_KEYS);
    } else if (keyChecks.size() > Limits.MAX_BATCH_KEYS) {
      return past("the batch checks " + keyChecks.size() + " keys", Limits.MAX_BATCH_KEYS);
    } else if (prefixChecks.size() > Limits.MAX_BATCH_PREFIXES) {
      return past(
          "the batch checks " + prefixChecks.size() + " prefixes", Limits.MAX_BATCH_PREFIXES);
    } else if (listedKeys > Limits.MAX_CHECKED_LISTING_KEYS) {
      return past(
          "the batch checks listings of " + listedKeys + " keys", Limits.MAX_CHECKED_LISTING_KEYS);
    } else if (bytes > Limits.MAX_BATCH_BYTES) {
      return past("the batch has " + bytes + " bytes of keys and values", Limits.MAX_BATCH_BYTES);
    }
    return null;
  }

  /** One of the keys that it names, all of which have the same owner. */
  public Key anyKey() {
    return changes.isEmpty() ? keys(keyChecks, prefixChecks, changes).get(0) : changes.get(0).key();
  }

  /** The keys that it changes without naming a version, where it could undo any write (C14). */
  public List<Key> unversionedKeys() {
    Set<Key> versioned = new HashSet<>();
    for (KeyCheck check : keyChecks) {
      if (check.condition().namesVersion()) {
        versioned.add(check.key());
      }
    }
    List<Key> keys = new ArrayList<>(changes.size());
    for (Change change : changes) {
      if (!versioned.contains(change.key())) {
        keys.add(change.key());
      }
    }
    return keys;
  }

  /** The number of its checks and changes. */
  public int parts() {
    return keyChecks.size() + prefixChecks.size() + changes.size();
  }

  /** The size of its keys and values. */
  public long bytes() {
    return bytes(keyChecks, prefixChecks, changes);
  }

  private static long bytes(
      List<KeyCheck> keyChecks, List<PrefixCheck> prefixChecks, Collection<Change> changes) {
    long bytes = 0;
    for (KeyCheck check : keyChecks) {
      bytes += check.key().length();
    }
    for (PrefixCheck check : prefixChecks) {
      bytes += check.prefix().asKey().length();
    }
    for (Change change : changes) {
      bytes += change.bytes();
    }
    return bytes;
  }

  private static List<Key> keys(
      List<KeyCheck> keyChecks, List<PrefixCheck> prefixChecks, Collection<Change> changes) {
    List<Key> keys = new ArrayList<>(keyChecks.size() + prefixChecks.size() + changes.size());
    keyChecks.forEach(check -> keys.add(check.key()));
    prefixChecks.forEach(check -> keys.add(check.prefix().asKey()));
    changes.forEach(change -> keys.add(change.key()));
    return keys;
  }

  private static String past(String fact, int limit) {
    return fact + "; the limit is " + limit;
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }

  /** Every key that it checks or changes, and every prefix that it checks. */
  public List<Key> keysAndPrefixes() {
    return keys(keyChecks, prefixChecks, changes);
  }
}
