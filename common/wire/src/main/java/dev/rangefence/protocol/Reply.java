package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Absence;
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
 * extension or a grant, and so does one whose link closes (R1). A client that has handled fewer
 * recalls than a reply counts has lost one, and closes the link (R6).
 *
 * <p>A {@code mapEpoch} above the client's own means that this server has a newer map.
 */
public sealed interface Reply extends CacheMessage
    permits Reply.Answers,
        Reply.SharedValue,
        Reply.Committed,
        Reply.Conflict,
        Reply.Refused,
        Reply.Unknown,
        Reply.Pong,
        Reply.HotKeys,
        Reply.Recall,
        Reply.RollCall,
        Reply.Page,
        Reply.NewMap,
        CacheStats {
  /**
   * Some of a read's answers. Hits come first, so that a miss never delays them.
   *
   * @param simultaneous whether they were all storage's latest at one instant (S3)
   * @param trace see {@link Trace}
   * @param recalls how many {@link Recall}s the link has carried so far (R6)
   * @param warrantyNanos none of them changes for this long after the request was sent (S8)
   * @param crowds about any of the link's keys, not only these
   */
  @Tag(65)
  record Answers(
      long mapEpoch,
      long leaseNanos,
      boolean simultaneous,
      long trace,
      AnswerBatch answers,
      long recalls,
      int warrantyNanos,
      List<CrowdVerdict> crowds)
      implements Reply {
    /** By hand, for speed and for the optional field. */
    static final Codec<Answers> CODEC = Codec.of(Answers::writeTo, Answers::readFrom);

    /** With no word of crowds. */
    public Answers(
        long mapEpoch,
        long leaseNanos,
        boolean simultaneous,
        long trace,
        AnswerBatch answers,
        long recalls,
        int warrantyNanos) {
      this(mapEpoch, leaseNanos, simultaneous, trace, answers, recalls, warrantyNanos, List.of());
    }

    /** With no warranty, on a link that has carried no recall. */
    public Answers(
        long mapEpoch, long leaseNanos, boolean simultaneous, long trace, AnswerBatch answers) {
      this(mapEpoch, leaseNanos, simultaneous, trace, answers, 0, 0);
    }

    private void writeTo(ByteBuf out) {
      out.writeLong(mapEpoch).writeLong(leaseNanos).writeBoolean(simultaneous).writeLong(trace);
      AnswerBatch.CODEC.write(answers, out);
      RecallCount.write(recalls, out);
      answers.writeAbsences(out);
      WarrantyField.write(warrantyNanos, out);
      CrowdVerdict.writeField(crowds, out);
    }

    private static Answers readFrom(ByteBuf in) {
      long mapEpoch = in.readLong();
      long leaseNanos = in.readLong();
      boolean simultaneous = in.readBoolean();
      long trace = in.readLong();
      AnswerBatch answers = AnswerBatch.CODEC.read(in);
      long recalls = RecallCount.read(in);
      answers.readAbsences(in);
      return new Answers(
          mapEpoch,
          leaseNanos,
          simultaneous,
          trace,
          answers,
          recalls,
          WarrantyField.read(in),
          CrowdVerdict.readField(in));
    }
  }

  /**
   * Belongs to no one call. It stands for one {@link Answers} to each of several reads that waited
   * for the same version of a key, and carries the value once. It grants no lease, and extends
   * none.
   *
   * @param leaseNanos 0
   */
  @Tag(75)
  record SharedValue(
      long mapEpoch,
      long leaseNanos,
      long ageNanos,
      Version version,
      @AtMost(Limits.MAX_VALUE_BYTES) Bytes value,
      @AtMost(Limits.MAX_KEYS_PER_READ) List<Asker> askers)
      implements Reply {
    /** What {@code asker} would have been sent alone. */
    public Answers to(Asker asker) {
      AnswerBatch one =
          new AnswerBatch(1).found(asker.index(), false, ageNanos, version.value(), value);
      return new Answers(mapEpoch, 0, false, asker.trace(), one);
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
  record Conflict(Key key, Version current) implements Reply {
    private static final Codec<Key> KEY = Codec.of(Key.class);

    /** By hand, for the optional field. */
    static final Codec<Conflict> CODEC = Codec.of(Conflict::writeTo, Conflict::readFrom);

    private void writeTo(ByteBuf out) {
      KEY.write(key, out);
      out.writeLong(current.value());
      if (Absence.hasBound(current)) {
        AbsenceColumn.begin(1, out);
        out.writeLong(current.encode());
      }
    }

    private static Conflict readFrom(ByteBuf in) {
      Key key = KEY.read(in);
      Version current = new Version(in.readLong());
      if (!AbsenceColumn.isNext(in)) {
        return new Conflict(key, current);
      }
      AbsenceColumn.enter(current.isAbsent() ? 1 : 0, in);
      return new Conflict(
          key, current.isAbsent() ? Version.decode(AbsenceColumn.read(in)) : current);
    }
  }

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

  /** The write may have been applied. */
  @Tag(69)
  record Unknown(String reason) implements Reply {}

  /**
   * A sign of life.
   *
   * @param time from which the client works out its writes' deadlines (C10)
   * @param recalls as in {@link Answers}
   */
  @Tag(70)
  record Pong(long mapEpoch, long leaseNanos, ServerTime time, long recalls) implements Reply {
    /** By hand, for the optional fields. */
    static final Codec<Pong> CODEC =
        Codec.of(
            (pong, out) -> {
              pong.time.writeField(out.writeLong(pong.mapEpoch).writeLong(pong.leaseNanos));
              RecallCount.write(pong.recalls, out);
            },
            in ->
                new Pong(
                    in.readLong(), in.readLong(), ServerTime.readField(in), RecallCount.read(in)));
  }

  /** Belongs to no call. A write waits until its client has sent {@link Request.Present} (C14). */
  @Tag(76)
  record RollCall(ServerTime time) implements Reply {}

  /**
   * Belongs to no call: in place of a call number it has its place among the link's recalls, from 1
   * (R6). The client stops using its copies of all keys with these values of {@link Key#hashCode}
   * without asking, and then sends {@link Request.Recalled}, even if it held none of them. It must
   * act on this before any later message of the link (R3).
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
   * @param more whether the interval may hold keys after the last row; if so there is a row, or
   *     {@code passed}
   * @param passed how far an empty page has got, among the tombstones
   */
  @Tag(72)
  record Page(List<Row> rows, boolean more, @Nullable Key passed) implements Reply {
    private static final Codec<List<Row>> ROWS = Codec.listOf(Row.class, Integer.MAX_VALUE);

    /** By hand, for the optional field. */
    static final Codec<Page> CODEC =
        Codec.of(
            (page, out) -> {
              ROWS.write(page.rows, out);
              OpenEndedCodec.writeOptionalKey(page.passed, out.writeBoolean(page.more));
            },
            in -> new Page(ROWS.read(in), in.readBoolean(), OpenEndedCodec.readOptionalKey(in)));

    /** One that has rows, or is the last. */
    public Page(List<Row> rows, boolean more) {
      this(rows, more, null);
    }
  }

  record Row(Key key, Version version, Bytes value) {}

  record ListedKey(Key key, Version version) {}

  @Tag(74)
  record NewMap(MapUpdate update) implements Reply {}

  /** The keys that were read or written most in the last few seconds. */
  @Tag(110)
  record HotKeys(List<KeyRates> keys) implements Reply {}

  /** Estimates for one second. {@code reads} include those {@code fromCopies} in clients. */
  record KeyRates(Key key, long reads, long fromCopies, long writes) {}
}
