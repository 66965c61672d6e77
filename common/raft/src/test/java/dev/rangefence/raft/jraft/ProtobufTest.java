package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProtobufTest {
  @Test
  @ExpectedToFail("JRaft's generated parser copies an embedded message at each repetition")
  void aMessageWithARepeatedPartIsParsedInProportionToItsSize() throws IOException {
    ByteString once =
        InstallSnapshotRequest.newBuilder()
            .setGroupId("")
            .setServerId("")
            .setPeerId("")
            .setUri("")
            .setTerm(1)
            .setMeta(
                SnapshotMeta.newBuilder()
                    .setLastIncludedIndex(1)
                    .setLastIncludedTerm(1)
                    .addPeers("a"))
            .build()
            .toByteString();
    byte[] message = ByteString.copyFrom(Collections.nCopies(10_000, once)).toByteArray();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(InstallSnapshotRequest.parseFrom(message).getMeta().getPeersCount())
        .isEqualTo(10_000);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200L * message.length);
  }
}
