package dev.rangefence.protocol;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a client to a cache server. Any of these that has a reply may get {@link Reply.Refused}. */
public sealed interface Request extends CacheMessage {
  /**
   * Gets one or more {@link Reply.Answers}, which together answer each key once. The first comes at
   * once, and is empty if every key must wait.
   *
   * @param mapEpoch the epoch of the map that the client routed by
   * @param deputy whether the owner is silent, so that this server should ask storage rather than
   *     redirect (C2)
   * @param smallOnly whether a value of {@link #LARGE_BYTES} or more is declined as {@link
   *     Refusal#LARGE}, so that the client can choose when it takes up the link
   * @param takesLeases whether the client would use a lease that it has not asked for (R5)
   * @param timeoutMillis for how long the client will wait for some key of it, or {@link
   *     #NO_TIMEOUT}. It only saves work, so it may start afresh when the request arrives
   * @param warrantyNanos for how long the client would like its hits to stay as they are (S8)
   */
  @Tag(1)
  record Read(
      long mapEpoch,
      boolean deputy,
      boolean smallOnly,
      boolean takesLeases,
      AskBatch asks,
      int timeoutMillis,
      int warrantyNanos)
      implements Request {
    public static final int LARGE_BYTES = 1 << 20;

    public static final int NO_TIMEOUT = Integer.MAX_VALUE;

    private static final int TIMEOUT_FIELD = 7;

    /** By hand, for speed and for the optional field. */
    static final Codec<Read> CODEC =
        Codec.of(
            (read, out) -> {
              AskBatch.CODEC.write(
                  read.asks,
                  out.writeLong(read.mapEpoch)
                      .writeBoolean(read.deputy)
                      .writeBoolean(read.smallOnly)
                      .writeBoolean(read.takesLeases));
              if (read.timeoutMillis != NO_TIMEOUT) {
                out.writeByte(TIMEOUT_FIELD).writeByte(Integer.BYTES).writeInt(read.timeoutMillis);
              }
              WarrantyField.write(read.warrantyNanos, out);
              read.asks.writeCrowded(out);
            },
            in -> {
              Read read =
                  new Read(
                      in.readLong(),
                      in.readBoolean(),
                      in.readBoolean(),
                      in.readBoolean(),
                      AskBatch.CODEC.read(in),
                      OpenEndedCodec.enterField(TIMEOUT_FIELD, Integer.BYTES, in)
                          ? in.readInt()
                          : NO_TIMEOUT,
                      WarrantyField.read(in));
              read.asks.readCrowded(in);
              return read;
            });

    /** A read that takes values of any size, and no lease unasked, and has no timeout. */
    public Read(long mapEpoch, boolean deputy, AskBatch asks) {
      this(mapEpoch, deputy, false, false, asks, NO_TIMEOUT, 0);
    }

    /** Whether its keys also wait at their owner, which is only slow. */
    public boolean isHedge() {
      return deputy && smallOnly;
    }

    public Read withAsks(AskBatch others) {
      return new Read(
          mapEpoch, deputy, smallOnly, takesLeases, others, timeoutMillis, warrantyNanos);
    }
  }

  /**
   * Gets {@link Reply.Committed}, {@link Reply.Conflict}, {@link Reply.Refused} or {@link
   * Reply.Unknown}. Resend it only after a refusal (C8).
   *
   * @param mapEpoch the epoch of the map that the client routed by
   * @param deadline from when on the server must not send it to storage (C10). A remaining time
   *     would not do: it would start afresh when a message that was held on the way arrives.
   * @param lastTry whether the client has no time to send it again, so that it should rather cut a
   *     reader's pause short than be refused (S5)
   * @param presence the server's time that the client heard last (C14). A client of 0.4 gives none,
   *     and gets no {@link Reply.RollCall}.
   */
  @Tag(2)
  record Write(
      long mapEpoch,
      Transaction transaction,
      ServerTime deadline,
      boolean lastTry,
      @Nullable Present presence)
      implements Request {
    private static final int PRESENCE_FIELD = 9;

    /** By hand, for speed and for the optional fields. */
    static final Codec<Write> CODEC =
        Codec.of(
            (write, out) -> {
              write.transaction.writeTo(out.writeLong(write.mapEpoch));
              write.deadline.writeField(out);
              OpenEndedCodec.writeFlag(write.lastTry, out);
              write.transaction.writeDigests(out);
              write.transaction.writeAbsences(out);
              if (write.presence != null) {
                out.writeByte(PRESENCE_FIELD).writeByte(Long.BYTES).writeLong(write.presence.nanos);
              }
            },
            in -> {
              long mapEpoch = in.readLong();
              Transaction transaction = Transaction.readFrom(in);
              ServerTime deadline = ServerTime.readField(in);
              boolean lastTry = OpenEndedCodec.readFlag(in);
              Transaction whole = transaction.withDigests(in).withAbsences(in);
              boolean present = OpenEndedCodec.enterField(PRESENCE_FIELD, Long.BYTES, in);
              return new Write(
                  mapEpoch, whole, deadline, lastTry, present ? new Present(in.readLong()) : null);
            });

    /** For a sender that answers no roll call. */
    public Write(long mapEpoch, Transaction transaction, ServerTime deadline, boolean lastTry) {
      this(mapEpoch, transaction, deadline, lastTry, null);
    }
  }

  /**
   * A {@link Read} in which some keys are prefixes, and stand for pages of their listings (R7).
   * Such a key is answered as if it had the page's {@link PageValue}, with its digest for a
   * version.
   *
   * @param secret for the digests
   * @param wantsAges whether some page is one part of a snapshot. If not, ages may be given as 0.
   */
  @Tag(40)
  record ReadWithPages(
      long secret,
      boolean wantsAges,
      @AtMost(Limits.MAX_KEYS_PER_READ) List<PageAsk> pages,
      Read read)
      implements Request {
    public ReadWithPages {
      for (PageAsk page : pages) {
        page.in(read);
      }
    }
  }

  /** The rest of the {@link PageRequest} whose prefix is at {@code index} of a read. */
  record PageAsk(int index, @Nullable Key after, int limit) {
    /** Throws {@link IllegalArgumentException} if the two make no page. */
    public PageRequest in(Read read) {
      if (index < 0 || index >= read.asks().size()) {
        throw new IllegalArgumentException("the read has no key at " + index);
      }
      return new PageRequest(new Prefix(read.asks().key(index)), after, limit);
    }
  }

  /**
   * Gets {@link Reply.Pong} at once. It probes a silent server, keeps read leases alive, and asks
   * the time.
   */
  @Tag(3)
  record Ping() implements Request {}

  /**
   * The client has dropped the leases of every {@link Reply.Recall} up to {@code number}. No reply.
   */
  @Tag(4)
  record Recalled(long number) implements Request {}

  /**
   * The client has heard this reading of the server's monotonic clock, so it was alive then (C14).
   * It answers a {@link Reply.RollCall}, and gets no reply.
   */
  @Tag(11)
  record Present(long nanos) implements Request {}

  /**
   * From a repeater, which has answered so many reads of the key since it last said so. The link's
   * leases get a repeater's term (R10). The next answer brings a {@link CrowdVerdict}.
   */
  @Tag(12)
  record Repeating(Key key, int reads) implements Request {}

  /**
   * Gets a {@link Reply.Page} of what storage holds in {@code interval}, in the order of {@link
   * Key}. Any server answers, and caches none of it. Pages are not one snapshot.
   *
   * @param after the last key of the page before, or null to begin
   */
  @Tag(5)
  record Scan(Interval interval, @Nullable Key after) implements Request {
    private record Fixed(Interval interval, @Nullable Key after) {}

    private static final Codec<Fixed> FIXED = Codec.of(Fixed.class);

    /** The flag says that the client can go on from {@link Reply.Page#passed}. */
    static final Codec<Scan> CODEC =
        Codec.of(
            (scan, out) -> {
              FIXED.write(new Fixed(scan.interval, scan.after), out);
              OpenEndedCodec.writeFlag(true, out);
            },
            in -> {
              Fixed fixed = FIXED.read(in);
              OpenEndedCodec.require(OpenEndedCodec.readFlag(in));
              return new Scan(fixed.interval, fixed.after);
            });
  }

  /**
   * Gets a {@link Reply.Page} with a row for each of these fronted keys, all of one instant (F6).
   * Any server answers. A client sends it only after answers with the versions of fronted keys. The
   * rows are in the keys' order, and their own keys mean nothing.
   */
  @Tag(50)
  record ReadTogether(@AtMost(ReadTogether.MAX_KEYS) List<Key> keys) implements Request {
    public static final int MAX_KEYS = 8192;
  }

  /**
   * A {@link ReadTogether} of more keys. Clients of 0.4.1 send both, and its servers close the link
   * for a longer one of those.
   */
  @Tag(51)
  record ReadManyTogether(@AtMost(Fronted.MAX_KEYS_TOGETHER) List<Key> keys) implements Request {}

  /** Gets {@link CacheStats}. */
  @Tag(6)
  record Stats() implements Request {}

  /** Gets {@link Reply.HotKeys}. */
  @Tag(60)
  record Hot() implements Request {}

  /**
   * A read that a leased copy answered, picked with a chance of one in {@code weight}. No reply.
   */
  @Tag(61)
  record CopyRead(Key key, int weight) implements Request {}

  /**
   * Gets {@link Reply.NewMap} as soon as the server's map is newer than {@code epoch}, however long
   * that takes. A link has one of these open at most: another replaces it, unanswered.
   */
  @Tag(7)
  record AwaitMap(long epoch) implements Request {}

  /** The client has dropped every lease of this link, and will take no further reply from it. */
  @Tag(8)
  record Farewell() implements Request {}

  /**
   * Asks that new writes at these positions wait until {@link Resume}, because they keep spoiling a
   * snapshot (S5). The server promises nothing, and does not reply.
   *
   * @param reader the client's number for the read, which may send several of these
   * @param termMillis how long it may need. The server has a least and a longest term.
   */
  @Tag(9)
  record Pause(long reader, int termMillis, @AtMost(Limits.MAX_KEYS_PER_READ) long[] positions)
      implements Request {}

  /**
   * A {@link Pause} for owners that the client cannot reach, which this server passes on to them.
   */
  @Tag(21)
  record RelayPause(Pause pause) implements Request {}

  /**
   * What a server makes of the {@link RelayPause} of a user with prefixes. It holds only the writes
   * of keys that start with one of them. No reply.
   */
  @Tag(31)
  record PauseWithin(List<Bytes> prefixes, Pause pause) implements Request {}

  /**
   * The owner of {@code position} has not answered this client for a second or more, and {@code
   * keys} of its keys have gone to deputies since the last complaint (L8). No reply.
   */
  @Tag(30)
  record Complaint(long position, int keys) implements Request {}

  /**
   * Asks for room for a large {@link Write} before it is sent, which would take long only to be
   * refused. Gets what a {@link Ping} does, or {@link Refusal#OVERLOADED}. The room is kept for a
   * few seconds.
   *
   * @param bytes those of its keys and values, and 1 KiB for each of its parts
   */
  @Tag(22)
  record Reserve(int bytes) implements Request {}

  /**
   * Makes this link one to {@code owner}, which the client cannot reach (C11). It gets the owner's
   * {@link Reply.Pong}. From then on the server passes on the link's writes, and the owner's
   * replies, and closes either link when the other closes.
   */
  @Tag(24)
  record Relay(Address owner) implements Request {}

  /** Ends every {@link Pause} of {@code reader}. No reply. */
  @Tag(10)
  record Resume(long reader) implements Request {}

  /** Stands for any message that this build does not know. Gets {@link Refusal#UNSUPPORTED}. */
  @Tag(0)
  record Unsupported() implements Request {}
}
