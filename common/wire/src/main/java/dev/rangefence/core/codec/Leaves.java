package dev.rangefence.core.codec;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Payload;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of the types that records are built from. */
final class Leaves {
  private static final Map<Class<?>, Codec<?>> UNBOUNDED =
      Map.of(
          boolean.class, Codec.<Boolean>of((v, out) -> out.writeBoolean(v), ByteBuf::readBoolean),
          byte.class, Codec.<Byte>of((v, out) -> out.writeByte(v), ByteBuf::readByte),
          short.class, Codec.<Short>of((v, out) -> out.writeShort(v), ByteBuf::readShort),
          int.class, Codec.<Integer>of((v, out) -> out.writeInt(v), ByteBuf::readInt),
          long.class, Codec.<Long>of((v, out) -> out.writeLong(v), ByteBuf::readLong),
          float.class, Codec.<Float>of((v, out) -> out.writeFloat(v), ByteBuf::readFloat),
          double.class, Codec.<Double>of((v, out) -> out.writeDouble(v), ByteBuf::readDouble),
          Token.class,
              Codec.<Token>of((v, out) -> out.writeLong(v.value()), in -> new Token(in.readLong())),
          Version.class,
              Codec.<Version>of(
                  (v, out) -> out.writeLong(v.value()), in -> new Version(in.readLong())),
          Duration.class,
              Codec.<Duration>of(
                  (v, out) -> out.writeLong(v.toNanos()), in -> Duration.ofNanos(in.readLong())));

  private Leaves() {}

  /** Returns null unless {@code type} is a leaf. */
  static @Nullable Codec<?> find(Class<?> type, int limit) {
    if (type == Key.class) {
      return blob(key -> key, Key::wrap, Math.min(limit, Limits.MAX_KEY_BYTES));
    } else if (type == Bytes.class || type == Payload.class) {
      return Codec.<Payload>of(ValueCodec::write, in -> ValueCodec.read(in, limit));
    } else if (type == byte[].class) {
      return Leaves.<byte[]>blob(Bytes::wrap, bytes -> bytes, limit);
    } else if (type == String.class) {
      return Leaves.<String>blob(Bytes::utf8, bytes -> Bytes.wrap(bytes).toUtf8(), limit);
    } else if (type == long[].class) {
      return longs(limit);
    } else if (type == int[].class) {
      return ints(limit);
    }
    return UNBOUNDED.get(MethodType.methodType(type).unwrap().returnType());
  }

  private static <T> Codec<T> blob(Function<T, Payload> to, Function<byte[], T> from, int limit) {
    return Codec.of(
        (value, out) -> Lengths.writePayload(to.apply(value), out),
        in -> from.apply(Lengths.readBytes(in, limit)));
  }

  private static Codec<long[]> longs(int limit) {
    return Codec.of(
        (array, out) -> {
          Lengths.write(array.length, out);
          for (long element : array) {
            out.writeLong(element);
          }
        },
        in -> {
          long[] array = new long[Lengths.read(in, limit, Long.BYTES)];
          Arrays.setAll(array, i -> in.readLong());
          return array;
        });
  }

  private static Codec<int[]> ints(int limit) {
    return Codec.of(
        (array, out) -> {
          Lengths.write(array.length, out);
          for (int element : array) {
            out.writeInt(element);
          }
        },
        in -> {
          int[] array = new int[Lengths.read(in, limit, Integer.BYTES)];
          Arrays.setAll(array, i -> in.readInt());
          return array;
        });
  }
}
