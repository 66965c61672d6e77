package dev.rangefence.gateway;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A queue that lets go of a large array once it is empty, so that idle connections stay small. */
final class ShrinkingQueue<E> extends AbstractQueue<E> {
  private static final int KEPT_SIZE = 256;

  private Queue<E> items = new ArrayDeque<>();
  private boolean grown;

  @Override
  public boolean offer(E item) {
    grown |= items.size() >= KEPT_SIZE;
    return items.offer(item);
  }

  @Override
  public @Nullable E poll() {
    E first = items.poll();
    if (grown && items.isEmpty()) {
      items = new ArrayDeque<>();
      grown = false;
    }
    return first;
  }

  @Override
  public @Nullable E peek() {
    return items.peek();
  }

  @Override
  public Iterator<E> iterator() {
    return items.iterator();
  }

  @Override
  public int size() {
    return items.size();
  }
}
