package dev.rangefence.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The binary form of one type. {@link #of} derives it from the type's declaration:
 *
 * <ul>
 *   <li>a record is its components in order, and its constructor checks what was read;
 *   <li>a sealed interface is a record's {@link Tag}, then that record;
 *   <li>numbers are big-endian and of fixed width; a boolean or an enum's ordinal is one byte;
 *   <li>{@code List}, {@code long[]}, {@code int[]}, {@code byte[]}, {@code String}, {@code Key},
 *       {@code Bytes} and {@code Payload} are a length, then the content;
 *   <li>a {@code @Nullable} value is a boolean, then the value if there is one;
 *   <li>a type with a static field named {@code CODEC} is whatever that codec writes.
 * </ul>
 *
 * <p>Types may not contain themselves, so no input can exhaust the stack. Names are not encoded: a
 * change to the order or the types of components is a new format version.
 */
public interface Codec<T> {
  void write(T value, ByteBuf out);

  /** Reads one value, which keeps no reference to {@code in}. Prefer {@link #decode(ByteBuf)}. */
  T read(ByteBuf in);

  @SuppressWarnings("unchecked") // Derivation.of gives each class the codec of that class.
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) Derivation.of(type);
  }

  /** For a codec that is written by hand, and has a list in it. */
  static <T> Codec<List<T>> listOf(Class<T> type, int limit) {
    return Derivation.list(of(type), limit);
  }

  static <T> Codec<T> of(BiConsumer<T, ByteBuf> writer, Function<ByteBuf, T> reader) {
    return new Codec<>() {
      @Override
      public void write(T value, ByteBuf out) {
        writer.accept(value, out);
      }

      @Override
      public T read(ByteBuf in) {
        return reader.apply(in);
      }
    };
  }

  default byte[] encode(T value) {
    ByteBuf out = Unpooled.buffer();
    try {
      write(value, out);
      return ByteBufUtil.getBytes(out);
    } finally {
      out.release();
    }
  }

  default T decode(byte[] bytes) {
    return decode(Unpooled.wrappedBuffer(bytes));
  }

  /** Leaves the position of {@code bytes} where it was. */
  default T decode(ByteBuffer bytes) {
    return decode(Unpooled.wrappedBuffer(bytes));
  }

  /**
   * Reads a value that fills {@code in} exactly.
   *
   * @throws MalformedException for any input that is not such a value
   */
  default T decode(ByteBuf in) {
    T value;
    try {
      value = read(in);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("it ends too soon", e);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(String.valueOf(e.getMessage()), e);
    }
    if (in.isReadable()) {
      throw new MalformedException(in.readableBytes() + " bytes are left over");
    }
    return value;
  }
}
