package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.ValueCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sets a key's value, or deletes the key if {@code value} is null. */
public record Change(Key key, @AtMost(Limits.MAX_VALUE_BYTES) @Nullable Bytes value) {
  /** By hand, as every write's changes pass through four codecs. The format is the derived one. */
  public static void writeAll(List<Change> changes, ByteBuf out) {
    Lengths.write(changes.size(), out);
    for (Change change : changes) {
      Lengths.writePayload(change.key, out);
      out.writeBoolean(change.value != null);
      if (change.value != null) {
        ValueCodec.write(change.value, out);
      }
    }
  }

  public static List<Change> readAll(ByteBuf in) {
    Change[] changes = new Change[Lengths.read(in, Limits.MAX_BATCH_KEYS, 1)];
    for (int i = 0; i < changes.length; i++) {
      Key key = Key.wrap(Lengths.readBytes(in, Limits.MAX_KEY_BYTES));
      changes[i] =
          new Change(key, in.readBoolean() ? ValueCodec.read(in, Limits.MAX_VALUE_BYTES) : null);
    }
    return List.of(changes);
  }

  /** The size of the key and the value. */
  public int bytes() {
    return key.length() + (value == null ? 0 : value.length());
  }
}
