package dev.rangefence.store.directory;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.List;

/** What placement asks of a storage node, and what the node answers. */
public sealed interface NodeMessage {
  Protocol<NodeMessage> PROTOCOL =
      Protocol.of("storage-node", 1, NodeMessage.class, Role.CONTROLLER).servedBy(Role.STORAGE);

  /** An order for the leader of {@code group}. */
  @Tag(0)
  record ToGroup(int group, Order order) implements NodeMessage {}

  @Tag(1)
  record GetRefusals(long position) implements NodeMessage {}

  @Tag(2)
  record Refusals(List<RefusedWrite> writes) implements NodeMessage {}

  /** The order was carried out, and {@code tablets} are what the group has now. */
  @Tag(3)
  record Done(List<TabletInfo> tablets) implements NodeMessage {}

  @Tag(4)
  record Failed(StorageAdminException.Kind kind, String why) implements NodeMessage {}

  /** Asks the leader of {@code group}, which has a majority confirm its answer. */
  @Tag(5)
  record GetHoldings(int group) implements NodeMessage {}

  /** What a group has, and where it sent the tablets that it had. */
  @Tag(6)
  record Holdings(List<Holding> tablets, List<TabletRoute> forwards) implements NodeMessage {}

  /** Asks any replica of {@code group} for the {@link Holdings} that it has applied so far. */
  @Tag(20)
  record GetCopies(int group) implements NodeMessage {}

  /** Asks any replica of {@code group} whom its log names. */
  @Tag(7)
  record GetVoters(int group) implements NodeMessage {}

  @Tag(8)
  record Voters(List<String> names) implements NodeMessage {}

  /** It also shows that the node can be dialled at the address that it reports. */
  @Tag(9)
  record GetRoom() implements NodeMessage {}

  /** How much the disk of {@code node} can take before it is full. */
  @Tag(10)
  record Room(String node, long bytes) implements NodeMessage {}

  /** Asks any replica of {@code group} for its last acknowledged entry. */
  @Tag(11)
  record GetAcknowledged(int group) implements NodeMessage {}

  @Tag(12)
  record Acknowledged(GroupPoint entry) implements NodeMessage {}
}
