package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What placement is asked, on the controllers' port, and what it answers. */
public sealed interface PlacementMessage {
  Protocol<PlacementMessage> PROTOCOL =
      Protocol.of("placement", 3, PlacementMessage.class, Role.values())
          .servedBy(Role.CONTROLLER)
          .openTo(Protocol.Audience.NEWCOMERS)
          .withMaxFrameBytes(8 << 20);

  /** Asks any replica for the routes of some tablets, from the one at {@code position} on. */
  @Tag(0)
  record Lookup(long position) implements PlacementMessage {}

  @Tag(1)
  record Routes(List<TabletRoute> tablets, List<GroupRoute> groups, List<Address> controllers)
      implements PlacementMessage {}

  @Tag(2)
  record Report(NodeReport report) implements PlacementMessage {}

  /**
   * It is answered as a {@link Report} is, or with {@link ReportAll}.
   *
   * @param writeNanos the sum of the times that the node took over the writes that it has counted
   */
  @Tag(30)
  record ShortReport(ReportChanges changes, long writeNanos) implements PlacementMessage {}

  /** The leader lacks the report that a short one builds on. */
  @Tag(31)
  record ReportAll() implements PlacementMessage {}

  /**
   * The replicas that the reporting node must hold, and those that it is to delete once it has
   * proof (G17). One whose group goes on is in both lists, so that it can find its peers.
   *
   * @param needed whether a peer is catching up, so that a majority would be slow without this node
   */
  @Tag(3)
  record Duties(List<Duty> hold, List<Integer> delete, boolean needed, List<Address> controllers)
      implements PlacementMessage {}

  /**
   * An entry of the controllers' log. A storage node shows each controller the last that it was
   * shown. A leader that storage has vouched for answers with its latest, and any other with zeros.
   */
  @Tag(60)
  record ControllerLog(long term, long index) implements PlacementMessage {
    public static final ControllerLog NONE = new ControllerLog(0, 0);
  }

  /** A replica to hold. {@code peers} includes the node itself only while the group is forming. */
  record Duty(int group, List<NodeName> peers) {}

  /** A storage node, and where it listens. */
  record NodeName(String name, Address address) {}

  @Tag(4)
  record GetOverview() implements PlacementMessage {}

  @Tag(5)
  record Overview(StorageOverview overview) implements PlacementMessage {}

  @Tag(6)
  record SplitTablet(long position) implements PlacementMessage {}

  @Tag(7)
  record MoveTablet(long position, int group) implements PlacementMessage {}

  @Tag(8)
  record DropGuards(boolean floorToo) implements PlacementMessage {}

  @Tag(9)
  record SetDraining(@AtMost(256) String node, boolean draining) implements PlacementMessage {}

  @Tag(10)
  record GetRefusals(long position) implements PlacementMessage {}

  @Tag(11)
  record Refusals(List<RefusedWrite> writes) implements PlacementMessage {}

  @Tag(12)
  record Done() implements PlacementMessage {}

  @Tag(13)
  record Failed(StorageAdminException.Kind kind, String why) implements PlacementMessage {}

  @Tag(14)
  record NotLeader(@Nullable Address leader, List<Address> controllers)
      implements PlacementMessage {}

  /** Says that a backup as of this instant, since 1970, has been saved whole. */
  @Tag(15)
  record NoteBackup(long instantMillis) implements PlacementMessage {}

  /**
   * Asks how a rebuilt directory is getting on, and gives an operator's word (G15).
   *
   * @param giveUp positions that may start again without their data
   * @param despiteDoubts whether to go on without the groups that have not been heard
   */
  @Tag(16)
  record Reconcile(List<Interval> giveUp, boolean despiteDoubts) implements PlacementMessage {}

  @Tag(17)
  record Reconciling(Reconciliation state) implements PlacementMessage {}

  /** The {@link Duties} while a dispute is on record. The node is to answer for no key (G18). */
  @Tag(43)
  record DutiesInDispute(Duties duties, String description) implements PlacementMessage {}

  /** A storage node repeats it while its replica is out between two histories (G9). */
  @Tag(44)
  record Objected(int group, @AtMost(1024) String why) implements PlacementMessage {
    /** Goes before each report of a node that a dispute has stopped (G18). It names no group. */
    public static final Objected STOPPED = new Objected(0, "");
  }

  /**
   * A storage node and placement's leader compare the {@link GroupEnds} that they know of (G18).
   *
   * @param ends all of the sender's once the digests have differed, and otherwise none
   */
  @Tag(45)
  record Ends(long digest, List<GroupEnd> ends) implements PlacementMessage {}

  /** Asks whether a replica of an ended group may be set aside (G18), which {@link Done} allows. */
  @Tag(46)
  record Leftover(GroupPoint acknowledged) implements PlacementMessage {}

  /** Says that a storage node has started on a new folder, and so is not one that was drained. */
  @Tag(47)
  record NewFolder() implements PlacementMessage {}

  /** Asks what is on record against the cluster's history, and is told {@link Disputed} (G18). */
  @Tag(40)
  record GetDispute() implements PlacementMessage {}

  /** {@code evidence} is empty if there is no dispute. */
  @Tag(41)
  record Disputed(List<GroupPoint> evidence, String description) implements PlacementMessage {}

  /** An operator's word to go on despite this very evidence. */
  @Tag(42)
  record Disown(List<GroupPoint> evidence) implements PlacementMessage {}

  /** Asks any replica where a group's members listen. It is answered with {@link Routes}. */
  @Tag(20)
  record FindGroup(int group) implements PlacementMessage {}

  /**
   * A witness's report (G11).
   *
   * @param receipt that of the last {@link Promises}, all of which the witness has made
   * @param pause how long to hold the reply, unless a replica asks a question meanwhile
   */
  @Tag(21)
  record Points(
      @Nullable Receipt receipt, boolean enrolled, List<GroupPoint> points, Duration pause)
      implements PlacementMessage {}

  /** The groups that were asked about since the witness's last receipt, with their promises. */
  @Tag(22)
  record Promises(Receipt receipt, boolean enrolled, List<GroupPoint> groups)
      implements PlacementMessage {}

  /** A moment by the clock of one term's leader, which {@code leader} names by a random number. */
  record Receipt(long leader, long nanos) {}

  /**
   * A starting replica's question. It is repeated with the same {@code id} until it is answered.
   *
   * @param term what the witnesses are to promise first
   * @param everyWitness whether to wait for all of them, or only for a moment
   */
  @Tag(23)
  record AskWitnesses(long id, int group, long term, boolean everyWitness)
      implements PlacementMessage {}

  @Tag(24)
  record Witnessed(GroupPoint point) implements PlacementMessage {}

  /**
   * A storage leader waits for this point to be committed, and is told {@link Witnessed}. If it is
   * a {@link Fate}, the answer has the fate that is on record.
   */
  @Tag(25)
  record SavePoint(GroupPoint point) implements PlacementMessage {}
}
