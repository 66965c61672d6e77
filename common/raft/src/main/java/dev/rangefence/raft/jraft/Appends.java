package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;

/** Mends appends that JRaft's follower would wrongly refuse. */
final class Appends {
  private Appends() {}

  /**
   * Drops what a snapshot ending at {@code snapshotIndex} holds already. JRaft takes an entry that
   * it has cut from its log for a mismatch, and its leader only ever steps back. So a follower
   * whose snapshot is newer than the leader's would be sent that older one over and over.
   */
  static AppendEntriesRequest beyond(long snapshotIndex, AppendEntriesRequest append) {
    long covered = snapshotIndex - append.getPrevLogIndex();
    if (covered <= 0) {
      return append;
    }
    AppendEntriesRequest.Builder rest = append.toBuilder().clearEntries().clearData();
    if (covered > append.getEntriesCount()) {
      return rest.setPrevLogIndex(0).setPrevLogTerm(0).build();
    }
    List<EntryMeta> dropped = append.getEntriesList().subList(0, (int) covered);
    long droppedBytes = dropped.stream().mapToLong(EntryMeta::getDataLen).sum();
    return rest.setPrevLogIndex(snapshotIndex)
        .setPrevLogTerm(dropped.getLast().getTerm())
        .addAllEntries(append.getEntriesList().subList(dropped.size(), append.getEntriesCount()))
        .setData(append.getData().substring((int) droppedBytes))
        .build();
  }
}
