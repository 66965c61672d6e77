package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.stream.Stream;

/**
 * Shows when a node is in the joint configuration that swaps one voter for another. JRaft counts
 * votes and commits in both halves, but it names only the new one, and confirms reads there. That
 * is enough when one voter comes or goes, since any two majorities then meet. In a swap they need
 * not: the leader and the newcomer can be on one side, and the other two on the other.
 */
final class Swaps {
  private static final VarHandle CONFIGURATION = findConfiguration();

  private Swaps() {}

  /** As of the caller's last call to the node, or later. */
  static boolean isUnderWay(NodeImpl node) {
    return isSwap((ConfigurationEntry) CONFIGURATION.getVolatile(node));
  }

  /** The voters, as {@link dev.rangefence.raft.admission.ReplicaState} lists them. */
  static List<String> votersOf(NodeImpl node) {
    List<String> named = Changes.votersOf(node);
    ConfigurationEntry now = (ConfigurationEntry) CONFIGURATION.getVolatile(node);
    return isSwap(now)
        ? Stream.concat(now.getConf().getPeers().stream(), now.getOldConf().getPeers().stream())
            .map(PeerId::getIp)
            .toList()
        : named;
  }

  private static boolean isSwap(ConfigurationEntry entry) {
    return !entry.isStable() && entry.getConf().size() == entry.getOldConf().size();
  }

  private static VarHandle findConfiguration() {
    try {
      return MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup())
          .findVarHandle(NodeImpl.class, "conf", ConfigurationEntry.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of JRaft keeps its configuration elsewhere", e);
    }
  }
}
