package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.internal.Limits;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Says whether keys with this {@link Key#hashCode} should be read through repeaters (R11). */
public record CrowdVerdict(int keyHash, boolean crowded) {
  static final int FIELD = 10;

  private static final int BYTES = Integer.BYTES + 1;

  static void writeField(List<CrowdVerdict> verdicts, ByteBuf out) {
    if (!verdicts.isEmpty()) {
      Lengths.write(verdicts.size() * BYTES, out.writeByte(FIELD));
      verdicts.forEach(verdict -> out.writeInt(verdict.keyHash).writeBoolean(verdict.crowded));
    }
  }

  static List<CrowdVerdict> readField(ByteBuf in) {
    if (!OpenEndedCodec.isNext(FIELD, in)) {
      return List.of();
    }
    ByteBuf field = in.readSlice(Lengths.read(in.skipBytes(1), Limits.MAX_FRAME_BYTES, 1));
    List<CrowdVerdict> verdicts = new ArrayList<>();
    while (field.isReadable()) {
      verdicts.add(new CrowdVerdict(field.readInt(), field.readBoolean()));
    }
    return verdicts;
  }
}
