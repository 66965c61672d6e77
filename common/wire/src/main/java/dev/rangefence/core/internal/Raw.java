package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;

/**
 * Reaches the arrays inside keys and values without a copy, which applications cannot. The caller
 * must never change one.
 */
public final class Raw {
  private static final VarHandle BYTES = arrayField(Bytes.class);
  private static final VarHandle KEY = arrayField(Key.class);
  private static final MethodHandle ALIAS = aliasConstructor();

  private Raw() {}

  /**
   * Something that can stand in a table of keys: these bytes, with another key's position and hash.
   * It must never be sent or shown.
   */
  public static Key alias(byte[] array, Key like) {
    try {
      return (Key) ALIAS.invokeExact(array, like);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable checked) {
      throw new LinkageError("the constructor declares no exception", checked);
    }
  }

  public static byte[] array(Bytes bytes) {
    return (byte[]) BYTES.get(bytes);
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

  private static MethodHandle aliasConstructor() {
    try {
      return MethodHandles.privateLookupIn(Key.class, MethodHandles.lookup())
          .findConstructor(Key.class, MethodType.methodType(void.class, byte[].class, Key.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no constructor for aliases", e);
    }
  }
}
