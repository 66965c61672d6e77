package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** How JRaft is set up: once for the process, and then for each node. */
final class Library {
  /** To each follower. */
  static final int APPENDS_IN_FLIGHT = 16;

  /** Room in each of JRaft's queues: more than {@link LeaderTerm} ever lets in. */
  private static final int QUEUE_SLOTS = 8192;

  private static final AtomicLong NODES = new AtomicLong();

  static {
    // Each of its pools would keep a thread for every core.
    for (String pool : List.of("closure", "internal.closure", "rpc.closure")) {
      System.getProperties().putIfAbsent("jraft." + pool + ".threadpool.size.min", "1");
    }
    System.getProperties().putIfAbsent("jraft.append.entries.threads.send", "1");
  }

  private Library() {}

  /** To JRaft a peer is only its name, so that addresses can change under it. */
  static PeerId peer(String name) {
    return new PeerId(name, 1);
  }

  static NodeImpl newNode(String name) {
    NodeManager.getInstance().addAddress(peer(name).getEndpoint());
    // JRaft's name for the group only has to be unique in this process: our envelope routes.
    return new NodeImpl("g" + NODES.incrementAndGet(), peer(name));
  }

  static NodeOptions options(Gate gate, List<String> founders, RaftSettings settings) {
    NodeOptions options = new PeerClient.Options(gate, settings.electionTimeout().multipliedBy(2));
    options.setInitialConf(new Configuration(founders.stream().map(Library::peer).toList()));
    options.setElectionTimeoutMs((int) settings.electionTimeout().toMillis());
    options.setSnapshotUri("unused, but it turns snapshots on");
    options.setSnapshotIntervalSecs(0);
    options.setCatchupMargin(256);
    // A copy takes as long as it takes. It fails when its connection does.
    options.setRpcInstallSnapshotTimeout(Integer.MAX_VALUE);

    RaftOptions raft = options.getRaftOptions();
    raft.setMaxElectionDelayMs(ElectionPacer.NARROW_SPREAD_MS);
    raft.setDisruptorBufferSize(QUEUE_SLOTS);
    raft.setApplyBatch(256);
    raft.setMaxBodySize(RaftMessage.APPEND_BYTES);
    raft.setMaxAppendBufferSize(4 * RaftMessage.APPEND_BYTES);
    raft.setMaxReplicatorInflightMsgs(APPENDS_IN_FLIGHT);
    raft.setMaxLogsInMemoryBytes(3 * LeaderTerm.MAX_PENDING_BYTES);
    return options;
  }
}
