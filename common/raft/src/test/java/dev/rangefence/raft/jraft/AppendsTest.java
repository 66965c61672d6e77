package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendsTest {
  /** Entries 11, 12 and 13, of terms 2, 3 and 4. */
  private static final AppendEntriesRequest APPEND =
      AppendEntriesRequest.newBuilder()
          .setGroupId("g")
          .setServerId("leader:1")
          .setPeerId("follower:1")
          .setTerm(4)
          .setCommittedIndex(12)
          .setPrevLogIndex(10)
          .setPrevLogTerm(1)
          .addAllEntries(List.of(entry(2, 1), entry(3, 2), entry(4, 3)))
          .setData(ByteString.copyFromUtf8("abbccc"))
          .build();

  @Test
  void anAppendThatFollowsTheSnapshotIsLeftAlone() {
    assertThat(Appends.beyond(10, APPEND)).isSameAs(APPEND);
  }

  @Test
  void entriesThatTheSnapshotHasAreDropped() {
    AppendEntriesRequest rest = Appends.beyond(12, APPEND);

    assertThat(rest.getPrevLogIndex()).isEqualTo(12);
    assertThat(rest.getPrevLogTerm()).isEqualTo(3);
    assertThat(rest.getEntriesList()).containsExactly(entry(4, 3));
    assertThat(rest.getData().toStringUtf8()).isEqualTo("ccc");
  }

  @Test
  void anAppendInsideTheSnapshotMatchesAnyLog() {
    AppendEntriesRequest rest = Appends.beyond(14, APPEND);

    assertThat(rest.getPrevLogIndex()).isZero();
    assertThat(rest.getPrevLogTerm()).isZero();
    assertThat(rest.getEntriesList()).isEmpty();
  }

  private static EntryMeta entry(long term, long bytes) {
    return EntryMeta.newBuilder()
        .setTerm(term)
        .setType(EntryType.ENTRY_TYPE_DATA)
        .setDataLen(bytes)
        .build();
  }
}
