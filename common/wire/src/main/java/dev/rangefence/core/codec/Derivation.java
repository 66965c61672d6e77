package dev.rangefence.core.codec;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Walks a type's declaration once, and puts its codec together. */
final class Derivation {
  private static final int LARGEST_PRESIZE = 1024;

  private final Set<Class<?>> enclosing = new HashSet<>();

  private Derivation() {}

  static Codec<?> of(Class<?> type) {
    return new Derivation().derive(type, Integer.MAX_VALUE);
  }

  /** Returns the codec of a use of a type, not counting whether it may be null. */
  Codec<Object> derive(AnnotatedType use, int limit) {
    if (use instanceof AnnotatedParameterizedType generic
        && ((ParameterizedType) use.getType()).getRawType().equals(List.class)) {
      AnnotatedType element = generic.getAnnotatedActualTypeArguments()[0];
      if (isNullable(element)) {
        throw new IllegalArgumentException("no codec for a list that may hold null: " + use);
      }
      return erase(list(derive(element, Integer.MAX_VALUE), limit));
    }
    if (use.getType() instanceof Class<?> type) {
      return derive(type, limit);
    }
    throw new IllegalArgumentException("no codec for " + use);
  }

  Codec<Object> derive(Class<?> type, int limit) {
    Codec<?> leaf = Leaves.find(type, limit);
    if (leaf != null) {
      return erase(leaf);
    }
    if (!enclosing.add(type)) {
      throw new IllegalArgumentException("no codec for a type that contains itself: " + type);
    }
    try {
      return erase(compound(type));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no codec for " + type, e);
    } finally {
      enclosing.remove(type);
    }
  }

  static boolean isNullable(AnnotatedType use) {
    return use.isAnnotationPresent(Nullable.class);
  }

  private Codec<?> compound(Class<?> type) throws ReflectiveOperationException {
    for (Field field : type.getDeclaredFields()) {
      if (field.getName().equals("CODEC")) {
        field.setAccessible(true);
        // It is still null if its own initializer is what asked for the derived codec.
        if (field.get(null) instanceof Codec<?> own) {
          return own;
        }
      }
    }
    if (type.isEnum()) {
      return enumeration(List.of(type.getEnumConstants()));
    } else if (type.isRecord()) {
      return new RecordCodec(type, this);
    } else if (type.isSealed()) {
      return new UnionCodec(type, this);
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  private static Codec<Object> enumeration(List<Object> constants) {
    return Codec.of(
        (constant, out) -> out.writeByte(constants.indexOf(constant)),
        in -> {
          int ordinal = in.readUnsignedByte();
          if (ordinal >= constants.size()) {
            throw new MalformedException("no constant number " + ordinal);
          }
          return constants.get(ordinal);
        });
  }

  static <T> Codec<List<T>> list(Codec<T> element, int limit) {
    return Codec.of(
        (list, out) -> {
          Lengths.write(list.size(), out);
          for (T value : list) {
            element.write(value, out);
          }
        },
        in -> {
          int size = Lengths.read(in, limit, 1);
          if (size == 0) {
            return List.of();
          }
          List<T> list = new ArrayList<>(Math.min(size, LARGEST_PRESIZE));
          for (int i = 0; i < size; i++) {
            list.add(element.read(in));
          }
          return Collections.unmodifiableList(list);
        });
  }

  @SuppressWarnings("unchecked") // Each codec is only ever handed values of the type it is for.
  private static Codec<Object> erase(Codec<?> codec) {
    return (Codec<Object>) codec;
  }
}
