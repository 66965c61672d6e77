package dev.rangefence.client.copies;

import java.lang.ref.WeakReference;

/** The heap of this process. */
final class JvmHeap implements Heap {
  private final Runtime runtime = Runtime.getRuntime();
  private volatile WeakReference<Object> witness = new WeakReference<>(new Object());

  @Override
  public long maxBytes() {
    return runtime.maxMemory();
  }

  @Override
  public long usedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }

  @Override
  public boolean wasCollected() {
    boolean collected = witness.refersTo(null);
    if (collected) {
      witness = new WeakReference<>(new Object());
    }
    return collected;
  }
}
