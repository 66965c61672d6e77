package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProtobufTest {
  private static final InstallSnapshotRequest REQUEST =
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
          .build();

  @Test
  void aMessageWithARepeatedPartIsRefusedInProportionToItsSize() {
    assertThat(Packet.CODEC.read(repeated(1)).message()).isEqualTo(REQUEST);
    ByteBuf message = repeated(10_000);
    int size = message.readableBytes();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> Packet.CODEC.read(message)).isInstanceOf(MalformedException.class);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200L * size);
  }

  /** The check looks only at a message's own fields. */
  @Test
  void noPartOfAMessageHasPartsOfItsOwn() {
    Stream<Descriptor> parts =
        Packet.KINDS.stream().map(Message::getDescriptorForType).flatMap(ProtobufTest::partsOf);

    assertThat(parts).isNotEmpty().allSatisfy(part -> assertThat(partsOf(part)).isEmpty());
  }

  private static Stream<Descriptor> partsOf(Descriptor type) {
    return type.getFields().stream()
        .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
        .map(FieldDescriptor::getMessageType);
  }

  private static ByteBuf repeated(int times) {
    byte[] bytes =
        ByteString.copyFrom(Collections.nCopies(times, REQUEST.toByteString())).toByteArray();
    ByteBuf packet = Unpooled.buffer();
    packet.writeByte(Packet.KINDS.indexOf(InstallSnapshotRequest.getDefaultInstance()));
    Lengths.write(bytes.length, packet);
    return packet.writeBytes(bytes);
  }
}
