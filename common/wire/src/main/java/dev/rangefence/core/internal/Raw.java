package dev.rangefence.core.internal;

import static dev.rangefence.core.internal.Causes.unchecked;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * Reaches the arrays inside keys and values without a copy, which applications cannot. The caller
 * must never change one.
 */
public final class Raw {
  private static final VarHandle BYTES = arrayField(Bytes.class);
  private static final VarHandle KEY = arrayField(Key.class);
  private static final MethodHandle ALIAS = constructor(Key.class, Key.class);
  private static final MethodHandle COMPRESSED = constructor(Bytes.class, int.class);
  private static final MethodHandle PLAIN = plainMethod();

  private Raw() {}

  /**
   * Something that can stand in a table of keys: these bytes, with another key's position and hash.
   * It must never be sent or shown.
   */
  public static Key alias(byte[] array, Key like) {
    try {
      return (Key) ALIAS.invokeExact(array, like);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  /** The bytes that were written. A compressed value is expanded, and keeps the result. */
  public static byte[] array(Bytes bytes) {
    try {
      return (byte[]) PLAIN.invokeExact(bytes);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  static byte[] held(Bytes bytes) {
    return (byte[]) BYTES.get(bytes);
  }

  /** Takes a form of {@link Compression}, which is shorter than the length that it begins with. */
  static Bytes compressed(byte[] form) {
    try {
      return (Bytes) COMPRESSED.invokeExact(form, ByteBuffer.wrap(form).getInt());
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  public static byte[] array(Key key) {
    return (byte[]) KEY.get(key);
  }

  /** Appends exactly {@link Payload#length} bytes to {@code out}. */
  public static void write(Payload payload, ByteBuf out) {
    if (payload instanceof Payload.OffHeap offHeap) {
      offHeap.writeTo(out);
    } else {
      out.writeBytes(payload instanceof Key key ? array(key) : array((Bytes) payload));
    }
  }

  private static VarHandle arrayField(Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findVarHandle(type, "array", byte[].class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no array in " + type, e);
    }
  }

  private static MethodHandle constructor(Class<?> type, Class<?> second) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findConstructor(type, MethodType.methodType(void.class, byte[].class, second));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no constructor in " + type, e);
    }
  }

  private static MethodHandle plainMethod() {
    try {
      return MethodHandles.privateLookupIn(Bytes.class, MethodHandles.lookup())
          .findVirtual(Bytes.class, "plain", MethodType.methodType(byte[].class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no way to a value's bytes", e);
    }
  }
}
