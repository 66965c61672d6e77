package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Compressible;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.map.MapUpdate;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * From a cache server to a client.
 *
 * <p>All read leases on one link share one deadline. A reply's {@code leaseNanos} moves it to that
 * long after the client <em>sent</em> the request, if that is later; the drift margin is already
 * taken off. A client whose deadline has passed drops every lease of the link before it takes an
 * extension or a grant, and so does one whose link closes (R1).
 *
 * <p>A {@code mapEpoch} above the client's own means that this server has a newer map.
 */
public sealed interface Reply extends CacheMessage
    permits Reply.Answers,
        Reply.SharedValue,
        Reply.Committed,
        Reply.Conflict,
        Reply.Refused,
        Reply.Behind,
        Reply.Unknown,
        Reply.Pong,
        Reply.Time,
        Reply.Recall,
        Reply.Page,
        Reply.Listed,
        Reply.NewMap,
        CacheStats {
  /**
   * Some of a read's answers. Hits come first, so that a miss never delays them.
   *
   * @param simultaneous whether they were all storage's latest at one instant (S3)
   * @param trace see {@link Trace}
   */
  @Tag(65)
  record Answers(
      long mapEpoch, long leaseNanos, boolean simultaneous, long trace, AnswerBatch answers)
      implements Reply {
    /** By hand, as the derived codec boxes each component. The format is the same. */
    static final Codec<Answers> CODEC = Codec.of(Answers::writeTo, Answers::readFrom);

    private void writeTo(ByteBuf out) {
      out.writeLong(mapEpoch).writeLong(leaseNanos).writeBoolean(simultaneous).writeLong(trace);
      AnswerBatch.CODEC.write(answers, out);
    }

    private static Answers readFrom(ByteBuf in) {
      return new Answers(
          in.readLong(),
          in.readLong(),
          in.readBoolean(),
          in.readLong(),
          AnswerBatch.CODEC.read(in));
    }
  }

  /**
   * Belongs to no one call. It stands for one {@link Answers} to each of several reads that waited
   * for the same version of a key, and carries the value once. It grants no lease.
   */
  @Tag(75)
  record SharedValue(
      long mapEpoch,
      long leaseNanos,
      long ageNanos,
      Version version,
      @Compressible Bytes value,
      @AtMost(Limits.MAX_KEYS_PER_READ) List<Asker> askers)
      implements Reply {
    /** For a client, which would otherwise expand the value for each asker. */
    public SharedValue expanded() {
      return new SharedValue(
          mapEpoch, leaseNanos, ageNanos, version, Compression.expand(value), askers);
    }

    /** What {@code asker} would have been sent alone. */
    public Answers to(Asker asker) {
      AnswerBatch one =
          new AnswerBatch(1).found(asker.index(), false, ageNanos, version.value(), value);
      return new Answers(mapEpoch, leaseNanos, false, asker.trace(), one);
    }
  }

  /** The key at {@code index} of the read with the number {@code call}. */
  record Asker(long call, int index, long trace) {}

  /**
   * Storage has committed the write. A delete gets a version too, though reads never show it.
   *
   * @param version {@link Version#ABSENT} if the write had only checks
   * @param removed the deleted keys that had a value, if the write asked for them
   */
  @Tag(66)
  record Committed(Version version, List<Key> removed) implements Reply {
    private static final Codec<List<Key>> KEYS = Codec.listOf(Key.class, Limits.MAX_BATCH_KEYS);

    /** By hand, for speed. The format is the derived one. */
    static final Codec<Committed> CODEC =
        Codec.of(
            (reply, out) -> KEYS.write(reply.removed, out.writeLong(reply.version.value())),
            in -> new Committed(new Version(in.readLong()), KEYS.read(in)));
  }

  /**
   * A check did not hold, and nothing was written.
   *
   * @param key the checked key, or the checked prefix
   * @param current {@link Version#ABSENT} for a prefix
   */
  @Tag(67)
  record Conflict(Key key, Version current) implements Reply {}

  /**
   * The request was not carried out, and never will be.
   *
   * @param cause in storage's own words, or empty
   */
  @Tag(68)
  record Refused(Refusal why, long mapEpoch, String cause) implements Reply {
    public Refused(Refusal why, long mapEpoch) {
      this(why, mapEpoch, "");
    }
  }

  /**
   * A write's storage group is behind, so the client should keep that group's writes apart from its
   * others. Only for a write with a {@link Deadline}: an earlier release could not read it.
   *
   * @param tablet positions of that group, with the write's among them
   */
  @Tag(81)
  record Behind(int group, Interval tablet, Fate fate) implements Reply {
    /** What has become of the write. */
    public enum Fate {
      /** It is only taking long, and its reply will follow. */
      SLOW,

      /** Its reply will follow too, but it stands in a queue, and the client should send less. */
      SURPLUS,

      /** It is refused, as by {@link Refusal#OVERLOADED}. */
      REFUSED
    }

    /** Whether the write's own reply will follow. */
    public boolean isInterim() {
      return fate != Fate.REFUSED;
    }
  }

  /** The write may have been applied. */
  @Tag(69)
  record Unknown(String reason) implements Reply {}

  @Tag(70)
  record Pong(long mapEpoch, long leaseNanos) implements Reply {}

  /** The server's clocks, from which the client works out each {@link Deadline} on this link. */
  @Tag(80)
  record Time(long nanos, long wallMillis) implements Reply {}

  /**
   * Belongs to no call. The client stops using its copies of all keys with these values of {@link
   * Key#hashCode} without asking, and then sends {@link Request.Recalled}, even if it held none of
   * them. A prefix has the hash of the same bytes as a key. It must act on this before any later
   * message of the link (R3).
   *
   * <p>A client never gives a lease back unasked, because that message could cross a new grant. It
   * just forgets the key, and the server recalls the oldest leases when it has too many.
   */
  @Tag(71)
  record Recall(long number, @AtMost(Limits.MAX_KEYS_PER_READ) int[] keyHashes) implements Reply {
    /** The number of a recall of leases that had lapsed, which needs no acknowledgement. */
    public static final long UNAWAITED = 0;

    public boolean isAwaited() {
      return number != UNAWAITED;
    }
  }

  /**
   * @param more whether the interval may hold keys after the last row; if so there is a row
   */
  @Tag(72)
  record Page(List<Row> rows, boolean more) implements Reply {}

  record Row(Key key, Version version, @Compressible Bytes value) {}

  /**
   * A page of a listing, as it was at some moment after the request arrived.
   *
   * @param ageNanos the page had been the same for at least this long
   * @param more whether further keys had the prefix; if so, {@code keys} is not empty
   */
  @Tag(90)
  record Listed(
      long mapEpoch,
      long ageNanos,
      List<ListedKey> keys,
      boolean more,
      PageCopy.@Nullable Answer copy)
      implements Reply {
    private static final Codec<List<ListedKey>> KEYS =
        Codec.listOf(ListedKey.class, Limits.MAX_KEYS_PER_PAGE);

    /** By hand, for the optional field. */
    static final Codec<Listed> CODEC =
        Codec.of(
            (page, out) -> {
              KEYS.write(page.keys, out.writeLong(page.mapEpoch).writeLong(page.ageNanos));
              PageCopy.Answer.writeOptional(page.copy, out.writeBoolean(page.more));
            },
            in ->
                new Listed(
                    in.readLong(),
                    in.readLong(),
                    KEYS.read(in),
                    in.readBoolean(),
                    PageCopy.Answer.readOptional(in)));

    public Listed(long mapEpoch, long ageNanos, List<ListedKey> keys, boolean more) {
      this(mapEpoch, ageNanos, keys, more, null);
    }

    /**
     * Stands for a page's contents as a version does for a value, but can come back. It is below
     * -1, so it is no version. Two different pages match with a chance of 1 in 2^61.
     */
    public static long digest(List<ListedKey> keys, boolean more) {
      Fingerprint all = Fingerprint.EMPTY;
      for (ListedKey row : keys) {
        all = all.plus(row.key(), row.version());
      }
      return Long.MIN_VALUE | (all.hash() << 2) | (more ? 2 : 0);
    }
  }

  record ListedKey(Key key, Version version) {}

  @Tag(74)
  record NewMap(MapUpdate update) implements Reply {}
}
