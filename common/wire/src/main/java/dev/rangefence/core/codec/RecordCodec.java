package dev.rangefence.core.codec;

import static dev.rangefence.core.internal.Causes.unchecked;
import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** A record, as its components in order. */
final class RecordCodec implements Codec<Object> {
  private record Component(MethodHandle getter, Codec<Object> codec, boolean nullable) {}

  private final Component[] components;
  private final MethodHandle constructor;

  RecordCodec(Class<?> type, Derivation derivation) throws ReflectiveOperationException {
    RecordComponent[] declared = type.getRecordComponents();
    components = new Component[declared.length];
    for (int i = 0; i < declared.length; i++) {
      components[i] = component(declared[i], derivation);
    }
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    constructor =
        MethodHandles.lookup()
            .unreflectConstructor(canonical)
            .asSpreader(Object[].class, declared.length)
            .asType(methodType(Object.class, Object[].class));
  }

  private static Component component(RecordComponent declared, Derivation derivation)
      throws IllegalAccessException {
    Method accessor = declared.getAccessor();
    accessor.setAccessible(true);
    AtMost limit = declared.getAnnotation(AtMost.class);
    return new Component(
        MethodHandles.lookup().unreflect(accessor).asType(methodType(Object.class, Object.class)),
        derivation.derive(
            declared.getAnnotatedType(), limit == null ? Integer.MAX_VALUE : limit.value()),
        Derivation.isNullable(declared.getAnnotatedType()));
  }

  @Override
  public void write(Object record, ByteBuf out) {
    try {
      for (Component component : components) {
        Object value = (Object) component.getter().invokeExact(record);
        if (component.nullable()) {
          out.writeBoolean(value != null);
        }
        if (value != null || !component.nullable()) {
          component.codec().write(value, out);
        }
      }
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  @Override
  public Object read(ByteBuf in) {
    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      if (!components[i].nullable() || in.readBoolean()) {
        values[i] = components[i].codec().read(in);
      }
    }
    try {
      return (Object) constructor.invokeExact(values);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }
}
