package dev.rangefence.raft.jraft;

import dev.rangefence.core.link.Caller;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Inquiry;
import dev.rangefence.raft.admission.Peers;
import dev.rangefence.raft.admission.Report;
import dev.rangefence.raft.disk.DiskShare;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.jraft.RaftMessage.Inquire;
import dev.rangefence.raft.jraft.RaftMessage.Reported;
import dev.rangefence.raft.snapshot.SnapshotMessage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * What the replicas of one of a node's {@link Lanes} share. The loop and the callers are the lane's
 * own.
 *
 * @param loop the <i>peer loop</i>, which carries their traffic and makes their decisions
 * @param workers for whatever waits on a disk
 * @param copies paces the snapshots that the node sends and receives
 */
record NodeContext(
    Member self,
    RaftSettings settings,
    Loop loop,
    Executor workers,
    Caller<RaftMessage> peers,
    Caller<SnapshotMessage> snapshotPeers,
    Caller<SuccessionMessage> successors,
    DiskShare copies,
    DiskSpace disk) {

  /** For an answer that must first be stored, perhaps on a very slow disk. */
  static final Duration DISK_PATIENCE = Duration.ofSeconds(5);

  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(1);

  Peers peersOf(String group) {
    return (address, inquiry) ->
        peers
            .call(
                address,
                new Inquire(group, inquiry),
                inquiry.purpose() instanceof Inquiry.Look ? INQUIRY_TIMEOUT : DISK_PATIENCE)
            .handle((reply, _) ->
                reply instanceof Reported(Report report) ? Optional.of(report) : Optional.empty());
  }
}
