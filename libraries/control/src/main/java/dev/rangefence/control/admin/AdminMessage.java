package dev.rangefence.control.admin;

import dev.rangefence.core.Address;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admin API on the wire; {@link AdminClient} describes each request. A request names the state
 * that it wants rather than a step, so it can be repeated after any failure.
 */
public sealed interface AdminMessage {
  Protocol<AdminMessage> PROTOCOL =
      Protocol.of("admin", 2, AdminMessage.class, Role.values())
          .servedBy(Role.CONTROLLER)
          .openTo(Protocol.Audience.NEWCOMERS);

  int MAX_NAME_BYTES = 256;

  /** Whether this is a request that changes nothing. */
  default boolean onlyLooks() {
    return this instanceof GetStatus
        || this instanceof Locate
        || this instanceof ListRanges
        || this instanceof ListExpired
        || this instanceof AskVersion
        || this instanceof AskFronts
        || this instanceof AskBirth
        || this instanceof AskClosed;
  }

  @Tag(1)
  record GetStatus() implements AdminMessage {}

  @Tag(2)
  record Locate(long position) implements AdminMessage {}

  /** Asks for the range at {@code from} and some of those after it. */
  @Tag(3)
  record ListRanges(long from) implements AdminMessage {}

  @Tag(12)
  record ListExpired() implements AdminMessage {}

  @Tag(40)
  record Expired(List<ExpiredServer> servers) implements AdminMessage {}

  @Tag(4)
  record Move(long position, @AtMost(MAX_NAME_BYTES) String to) implements AdminMessage {}

  @Tag(5)
  record Split(long position) implements AdminMessage {}

  @Tag(6)
  record Merge(long position) implements AdminMessage {}

  @Tag(7)
  record Drain(@AtMost(MAX_NAME_BYTES) String server, boolean drained) implements AdminMessage {}

  @Tag(8)
  record SetSharder(boolean on) implements AdminMessage {}

  @Tag(9)
  record TakeFloor() implements AdminMessage {}

  /** A storage group has stopped between two histories, so cached values may be wrong (G9). */
  @Tag(80)
  record Dispute() implements AdminMessage {}

  @Tag(10)
  record SetController(Address address, boolean member) implements AdminMessage {}

  /**
   * Opens the cluster if a loader's banner in storage says so (I9). It is done once every cache
   * server with a lease has heard.
   */
  @Tag(25)
  record Open() implements AdminMessage {}

  @Tag(28)
  record AskClosed() implements AdminMessage {}

  @Tag(48)
  record Closed(boolean on) implements AdminMessage {}

  /** Is answered with a {@link Floor}. Only controllers of release 0.6 or later know it. */
  @Tag(16)
  record AskBirth() implements AdminMessage {}

  @Tag(14)
  record AskVersion() implements AdminMessage {}

  /** Raises the cluster's version to that of the leader's release, if every node has it (I10). */
  @Tag(15)
  record FinishUpgrade() implements AdminMessage {}

  @Tag(49)
  record AtVersion(ClusterVersion version) implements AdminMessage {}

  @Tag(70)
  record AskFronts() implements AdminMessage {}

  @Tag(71)
  record Fronts(boolean on) implements AdminMessage {}

  /** Gives the keys under {@code sql/} to fronted tables, for good (F10). */
  @Tag(72)
  record ReserveFronted() implements AdminMessage {}

  /**
   * Gives up the {@link Loss} that has this {@code instance}. Otherwise it gets the present one.
   */
  @Tag(30)
  record AcceptLoss(long instance) implements AdminMessage {
    public static final AcceptLoss QUESTION = new AcceptLoss(0);
  }

  /** Lets the cluster use the primary at this host of the store's address (H6). */
  @Tag(90)
  record Adopt(String host) implements AdminMessage {}

  /** The database is refused, since it lacks at least so many acknowledged commits (H3). */
  @Tag(60)
  record Loss(long instance, long commits) implements AdminMessage {
    /** Odd, so that no two counts give one database the same name. */
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    /** Names the instance together with the count, so that a consent covers no larger loss. */
    public static Loss of(long instanceId, long commits) {
      return new Loss(instanceId + commits * SPREAD, commits);
    }
  }

  /**
   * Asks whether the controllers need rebuilding from storage, and gets {@link Unsound} if so. If
   * it is {@code confirmed} they are rebuilt, and it gets {@link Done} once they work.
   */
  @Tag(11)
  record Recover(boolean confirmed) implements AdminMessage {}

  /**
   * A confirmed {@link Recover} that goes on without the database's servers that do not answer. It
   * counts only while it is repeated.
   */
  @Tag(26)
  record RecoverWithoutMissing() implements AdminMessage {}

  /** The controllers are empty, or else older than storage. */
  @Tag(39)
  record Unsound(boolean empty) implements AdminMessage {}

  /**
   * An operator's word to found a cluster on empty storage (I8). It counts for one look at storage,
   * and gets {@link Done} once the cluster works.
   *
   * @param closed whether the cluster is to be loaded before it answers applications
   */
  @Tag(13)
  record Create(boolean closed) implements AdminMessage {}

  /**
   * How release 0.5 begins a restore. Its clients would follow a cluster whose id names their own,
   * so it counts as a plain {@link Create}.
   */
  @Tag(91)
  record CreateHeir(boolean closed, ClusterId origin) implements AdminMessage {}

  /** The controllers and all the storage that they hear are empty, and wait for {@link Create}. */
  @Tag(41)
  record NotCreated() implements AdminMessage {
    public static final String ADVICE =
        "no cluster has been created on these nodes. For a new one run 'rangefence create', or"
            + " 'restore' or 'import'. If there was a cluster here, bring back its storage instead";
  }

  @Tag(32)
  record Done() implements AdminMessage {}

  @Tag(33)
  record Status(ClusterStatus status) implements AdminMessage {}

  @Tag(34)
  record Ranges(List<RangeInfo> ranges) implements AdminMessage {}

  @Tag(35)
  record Floor(Token token) implements AdminMessage {}

  @Tag(36)
  record Refused(String reason) implements AdminMessage {}

  /** The request is under way, or waits for something else to finish. Ask again. */
  @Tag(37)
  record NotYet(String reason, boolean underWay) implements AdminMessage {}

  /** Nothing was done. */
  @Tag(38)
  record NotLeader(@Nullable Address leader, List<Address> controllers) implements AdminMessage {}
}
