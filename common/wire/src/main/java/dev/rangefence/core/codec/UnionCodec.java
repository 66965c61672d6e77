package dev.rangefence.core.codec;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A sealed interface, as the {@link Tag} of one of its cases and then that case. */
final class UnionCodec implements Codec<Object> {
  private record Case(int tag, Codec<Object> codec) {}

  private final String name;
  private final Map<Class<?>, Case> byType = new HashMap<>();
  private final @Nullable Case[] byTag = new Case[256];

  UnionCodec(Class<?> union, Derivation derivation) {
    name = union.getSimpleName();
    addCases(union, derivation);
  }

  private void addCases(Class<?> union, Derivation derivation) {
    for (Class<?> type : union.getPermittedSubclasses()) {
      if (type.isInterface() && type.isSealed()) {
        addCases(type, derivation);
      } else if (!byType.containsKey(type)) {
        Tag tag = type.getAnnotation(Tag.class);
        if (tag == null || tag.value() >>> 8 != 0 || byTag[tag.value()] != null) {
          throw new IllegalArgumentException(type + " needs a @Tag of its own, from 0 to 255");
        }
        Case added = new Case(tag.value(), derivation.derive(type, Integer.MAX_VALUE));
        byTag[tag.value()] = added;
        byType.put(type, added);
      }
    }
  }

  @Override
  public void write(Object value, ByteBuf out) {
    Case chosen = requireNonNull(byType.get(value.getClass()));
    out.writeByte(chosen.tag());
    chosen.codec().write(value, out);
  }

  @Override
  public Object read(ByteBuf in) {
    int tag = in.readUnsignedByte();
    Case chosen = byTag[tag];
    if (chosen == null) {
      throw new UnknownCaseException(name, tag);
    }
    return chosen.codec().read(in);
  }
}
