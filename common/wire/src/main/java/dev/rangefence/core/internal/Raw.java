package dev.rangefence.core.internal;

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
  private static final MethodHandle NEW_KEY =
      constructor(Key.class, byte[].class, long.class, int.class);
  private static final MethodHandle NEW_BYTES = constructor(Bytes.class, byte[].class, int.class);

  private Raw() {}

  /** The bytes that were written. A compressed value is expanded at each call. */
  public static byte[] array(Bytes bytes) {
    byte[] held = held(bytes);
    return held.length == bytes.length() ? held : Compression.expand(ByteBuffer.wrap(held));
  }

  static byte[] held(Bytes bytes) {
    return (byte[]) BYTES.get(bytes);
  }

  /** Takes a form of {@link Compression}, which is shorter than the length that it begins with. */
  static Bytes compressed(byte[] form) {
    try {
      return (Bytes) NEW_BYTES.invokeExact(form, ByteBuffer.wrap(form).getInt());
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("a constructor threw a checked exception", e);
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

  /**
   * Makes a name of any length that is routed, filed and recalled as {@code model} is. Unless its
   * bytes happen to have that hash, it equals no real key. It must never be sent.
   */
  public static Key alias(byte[] array, Key model) {
    try {
      return (Key) NEW_KEY.invokeExact(array, model.position(), model.hashCode());
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("a key's constructor threw", e);
    }
  }

  private static MethodHandle constructor(Class<?> type, Class<?>... parameters) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findConstructor(type, MethodType.methodType(void.class, parameters));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no constructor in " + type, e);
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
}
