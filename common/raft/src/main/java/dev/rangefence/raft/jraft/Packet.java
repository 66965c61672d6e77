package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;

/** One of JRaft's protobuf messages, as part of one of ours. */
record Packet(Message message) {
  static final Codec<Packet> CODEC = Codec.of(Packet::write, Packet::read);

  /** A message's place here is its tag on the wire. No other kind can reach JRaft. */
  static final List<Message> KINDS =
      List.of(
          AppendEntriesRequest.getDefaultInstance(),
          AppendEntriesResponse.getDefaultInstance(),
          RequestVoteRequest.getDefaultInstance(),
          RequestVoteResponse.getDefaultInstance(),
          InstallSnapshotRequest.getDefaultInstance(),
          InstallSnapshotResponse.getDefaultInstance(),
          TimeoutNowRequest.getDefaultInstance(),
          TimeoutNowResponse.getDefaultInstance(),
          ErrorResponse.getDefaultInstance());

  private static final List<Class<?>> CLASSES =
      KINDS.stream().<Class<?>>map(Message::getClass).toList();

  /** The sender's term, or 0 if the message has none. */
  long term() {
    return switch (message) {
      case AppendEntriesRequest it -> it.getTerm();
      case AppendEntriesResponse it -> it.getTerm();
      case RequestVoteRequest it -> it.getTerm();
      case RequestVoteResponse it -> it.getTerm();
      case InstallSnapshotRequest it -> it.getTerm();
      case InstallSnapshotResponse it -> it.getTerm();
      case TimeoutNowRequest it -> it.getTerm();
      case TimeoutNowResponse it -> it.getTerm();
      default -> 0;
    };
  }

  private void write(ByteBuf out) {
    int size = message.getSerializedSize();
    out.writeByte(CLASSES.indexOf(message.getClass()));
    Lengths.write(size, out);
    out.ensureWritable(size);
    try {
      CodedOutputStream stream =
          CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), size));
      message.writeTo(stream);
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.writerIndex(out.writerIndex() + size);
  }

  private static Packet read(ByteBuf in) {
    Message kind = KINDS.get(in.readUnsignedByte());
    byte[] bytes = Lengths.readBytes(in, Integer.MAX_VALUE);
    CodedInputStream stream = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    stream.enableAliasing(true);
    try {
      refuseRepeats(kind.getDescriptorForType(), CodedInputStream.newInstance(bytes));
      return new Packet(kind.getParserForType().parseFrom(stream));
    } catch (IOException e) {
      throw new MalformedException("it is no " + kind.getClass().getSimpleName(), e);
    }
  }

  /**
   * JRaft's generated parser copies an embedded message each time that it comes again, which takes
   * quadratic time and memory. No writer repeats a field that holds one value.
   */
  private static void refuseRepeats(Descriptor type, CodedInputStream in) throws IOException {
    BitSet seen = new BitSet();
    for (int tag = in.readTag(); tag != 0 && in.skipField(tag); tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && !field.isRepeated()) {
        if (seen.get(field.getIndex())) {
          throw new IOException("it repeats " + field.getName());
        }
        seen.set(field.getIndex());
      }
    }
  }
}
