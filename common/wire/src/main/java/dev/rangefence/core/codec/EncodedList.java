package dev.rangefence.core.codec;

import io.netty.buffer.ByteBuf;
import java.util.AbstractList;
import java.util.List;

/**
 * A long list that is sent many times. Whoever makes it pays for its encoding, so that a thread
 * which sends it has only bytes to copy. Its form on the wire is that of any list.
 */
public final class EncodedList<T> extends AbstractList<T> {
  private final List<T> elements;
  private final byte[] bytes;

  public EncodedList(Class<T> type, List<T> elements) {
    this.elements = List.copyOf(elements);
    this.bytes = Codec.listOf(type, Integer.MAX_VALUE).encode(this.elements);
  }

  void writeTo(ByteBuf out) {
    out.writeBytes(bytes);
  }

  @Override
  public T get(int index) {
    return elements.get(index);
  }

  @Override
  public int size() {
    return elements.size();
  }
}
