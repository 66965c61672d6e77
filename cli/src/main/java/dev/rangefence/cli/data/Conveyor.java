package dev.rangefence.cli.data;

import dev.rangefence.core.internal.Causes;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Takes a few items at a time from one thread to another, and then their end or a failure. */
final class Conveyor<E> {
  private final BlockingQueue<Handed<E>> ready;

  private record Handed<E>(@Nullable E item, @Nullable Throwable failure) {}

  interface Feeder<E> {
    void fill(Conveyor<E> conveyor) throws InterruptedException;
  }

  Conveyor(int capacity) {
    ready = new ArrayBlockingQueue<>(capacity);
  }

  void put(E item) throws InterruptedException {
    ready.put(new Handed<>(item, null));
  }

  void feed(Feeder<E> feeder) {
    try {
      ready.put(new Handed<>(null, failureOf(feeder)));
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private @Nullable Throwable failureOf(Feeder<E> feeder) throws InterruptedException {
    try {
      feeder.fill(this);
      return null;
    } catch (RuntimeException | Error e) {
      return e;
    }
  }

  /** Null at the end. */
  @Nullable E take() {
    try {
      Handed<E> handed = ready.take();
      if (handed.failure() != null) {
        throw Causes.unchecked(handed.failure());
      }
      return handed.item();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the export was interrupted", e);
    }
  }
}
