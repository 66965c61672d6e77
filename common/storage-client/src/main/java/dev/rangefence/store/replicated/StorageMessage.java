package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.TabletRoute;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data path between a store and a storage node. */
public sealed interface StorageMessage {
  Protocol<StorageMessage> PROTOCOL =
      Protocol.of("storage", 3, StorageMessage.class, Role.CACHE, Role.CONTROLLER, Role.STORAGE)
          .servedBy(Role.STORAGE);

  /** A connection for {@link ReadEach}, so that values hold up nothing else. */
  Protocol<StorageMessage> READS = PROTOCOL.named("storage-reads");

  @Tag(0)
  record ToGroup(int group, Request request) implements StorageMessage {}

  /** Asks a replica to pass a request on to its leader, which the sender cannot reach (G12). */
  @Tag(30)
  record Relay(ToGroup request) implements StorageMessage {}

  /**
   * A leader's reply, and the point in its log that the reply rests on (G11). That of {@link
   * Written} is on record.
   */
  @Tag(31)
  record FromLeader(GroupPoint point, Reply reply) implements StorageMessage {
    private static final Codec<Reply> REPLY = Codec.of(Reply.class);

    /** By hand, for speed. The format is the derived one. */
    static final Codec<FromLeader> CODEC = Codec.of(FromLeader::writeTo, FromLeader::readFrom);

    private void writeTo(ByteBuf out) {
      out.writeInt(point.group()).writeLong(point.term()).writeLong(point.index());
      REPLY.write(reply, out.writeLong(point.promisedTerm()));
    }

    private static FromLeader readFrom(ByteBuf in) {
      return new FromLeader(
          new GroupPoint(in.readInt(), in.readLong(), in.readLong(), in.readLong()),
          REPLY.read(in));
    }
  }

  /** What one group is asked. Only its leader acts on it. */
  sealed interface Request {}

  /**
   * Answered by any replica, with its {@link Standing}. A leader below {@code promisedTerm} steps
   * down, since the asker would refuse its every answer (G11).
   */
  @Tag(0)
  record WhoLeads(long promisedTerm) implements Request {}

  /** A {@link Reminder}. Any replica answers it, with {@link Confirmed} or its {@link Standing}. */
  @Tag(25)
  record Remind(long term, long index) implements Request {}

  /**
   * @param byLease as for {@link ReadVersions}
   */
  @Tag(1)
  record Read(Key key, boolean byLease) implements Request {}

  /**
   * Independent reads by lease that share a message.
   *
   * @param timeoutMillis for how long somebody will wait for an answer. It only saves work, so it
   *     does no harm that it starts afresh when the message arrives
   */
  @Tag(24)
  record ReadEach(@AtMost(Limits.MAX_KEYS_PER_READ) List<Key> keys, int timeoutMillis)
      implements Request {
    public ReadEach {
      if (keys.isEmpty()) {
        throw new IllegalArgumentException("a read names a key");
      }
    }
  }

  /**
   * @param byLease whether the leader may answer on its lease, with no quorum (G14)
   */
  @Tag(2)
  record ReadVersions(@AtMost(Limits.MAX_KEYS_PER_READ) List<Key> keys, boolean byLease)
      implements Request {}

  @Tag(3)
  record Scan(Cursor cursor, boolean values) implements Request {}

  @Tag(4)
  record Apply(Write write) implements Request {
    /** By hand, for speed. The format is the derived one. */
    static final Codec<Apply> CODEC =
        Codec.of(
            (apply, out) ->
                Change.writeAll(
                    apply.write.changes(), out.writeLong(apply.write.version().value())),
            in -> new Apply(new Write(new Version(in.readLong()), Change.readAll(in))));
  }

  /** It enters the Raft log in this same form. */
  @Tag(5)
  record Install(Interval interval, Guard guard) implements Request {}

  /** Independent installs that share a message. */
  @Tag(21)
  record InstallEach(@AtMost(InstallEach.MAX_INSTALLS) List<Install> installs) implements Request {
    public static final int MAX_INSTALLS = 1024;
  }

  @Tag(7)
  record ListKeys(Key prefix, @Nullable Key after, int limit, boolean stamped) implements Request {
    public ListKeys {
      KeyPage.checkLimit(limit);
    }
  }

  /** Asks the group that has {@code position} about all of its tablets. */
  @Tag(8)
  record ReadHighestToken(long position) implements Request {}

  /** Like {@link ReadHighestToken}, for only the tablet that has {@code position}. */
  @Tag(23)
  record ReadTabletsHighestToken(long position) implements Request {}

  /** Asks whether all of {@code intervals} have guards that were installed for {@code holder}. */
  @Tag(20)
  record ReadGuards(HolderId holder, @AtMost(Limits.MAX_KEYS_PER_READ) List<Interval> intervals)
      implements Request {
    public ReadGuards {
      if (intervals.isEmpty()) {
        throw new IllegalArgumentException("a question about guards names an interval");
      }
    }
  }

  /** What a group answers. */
  sealed interface Reply extends StorageMessage {}

  @Tag(1)
  record Found(Stored stored) implements Reply {}

  /** Answers the first key of a {@link ReadEach}, and as many more as make a page. */
  @Tag(24)
  record FoundEach(List<Stored> stored) implements Reply {
    public long valueBytes() {
      long bytes = 0;
      for (Stored each : stored) {
        bytes += each.valueBytes();
      }
      return bytes;
    }
  }

  @Tag(2)
  record Versions(List<Stamp> stamps) implements Reply {}

  @Tag(3)
  record Scanned(Page page) implements Reply {}

  @Tag(4)
  record Written(WriteResult result) implements Reply {}

  @Tag(5)
  record Installed(InstallResult result) implements Reply {}

  /**
   * Has {@code Retry} for each install that would have had another reply than {@link Installed}.
   */
  @Tag(21)
  record InstalledEach(List<InstallResult> results) implements Reply {}

  /**
   * What a replica believes of itself. In answer to anything but {@link WhoLeads}, it means that
   * the request had no effect, for want of a leader.
   */
  @Tag(6)
  record Standing(boolean leading, long term, List<Address> members) implements Reply {}

  /** The replica's log has the entry, and ends in {@code lastTerm}. */
  @Tag(25)
  record Confirmed(long lastTerm) implements Reply {}

  /** It had no effect: the tablet at {@code position} is not in this group. */
  @Tag(7)
  record Elsewhere(long position, @Nullable Forward forward) implements Reply {}

  /** Where a group sent a tablet. This lets routing follow a move while no controller answers. */
  record Forward(TabletRoute tablet, List<Address> members) {}

  /** It had no effect, but would in a moment: the tablet is changing hands, or awaits a floor. */
  @Tag(8)
  record Later() implements Reply {}

  /** It had no effect, and should not be repeated at once. */
  @Tag(9)
  record Shed(WriteResult.Reason reason) implements Reply {}

  /** It entered the log of a leader that was then deposed. */
  @Tag(10)
  record InDoubt() implements Reply {}

  @Tag(12)
  record Listed(StampedPage page) implements Reply {}

  @Tag(13)
  record Highest(HighestToken found) implements Reply {}

  @Tag(20)
  record Guarded(boolean all) implements Reply {}
}
