package dev.rangefence.core.internal;

import dev.rangefence.core.time.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A future that a loop completes. Waiting for it on that loop would stop the whole client, so that
 * throws, as does waiting for any stage that is derived from it.
 */
public final class LoopFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  /** Hears that a caller has stopped waiting. */
  public interface Abandonment {
    void note(boolean cancelled);
  }

  /** Set before any caller has the future. */
  private @Nullable Loop loop;

  /** Shared with the stages that are derived from this one. */
  private @Nullable AtomicReference<@Nullable Abandonment> onAbandoned;

  /**
   * The future that this stage is derived from, in any number of steps, or else itself. Null once
   * that has told its stages, so that a stage which is kept holds no other's result.
   */
  private @Nullable LoopFuture<?> root = this;

  // A list of the stages that were derived from a root before its end, oldest first.
  private @Nullable LoopFuture<?> nextStage;
  private LoopFuture<?> lastStage = this;

  private volatile boolean torn;

  public static void requireMayBlock(Loop loop) {
    if (loop.inLoop()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would wait for ever; use the async form");
    }
  }

  public LoopFuture<T> completedBy(@Nullable Loop completer) {
    loop = completer;
    return this;
  }

  /** Completes as {@code source} does. */
  @SuppressWarnings("FutureReturnValueIgnored") // This future is the result.
  public LoopFuture<T> following(CompletableFuture<T> source) {
    source.whenComplete((value, failure) -> {
      if (failure == null) {
        complete(value);
      } else {
        completeExceptionally(failure);
      }
    });
    return this;
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    LoopFuture<U> stage = new LoopFuture<U>().completedBy(loop);
    stage.onAbandoned = onAbandoned;
    LoopFuture<?> source = root;
    if (source == null || source.isDone()) {
      stage.root = null;
    } else {
      stage.root = source;
      source.lastStage.nextStage = stage;
      source.lastStage = stage;
    }
    return stage;
  }

  /**
   * Runs what {@code action} then holds whenever this or a derived stage is cancelled, timed out or
   * completed by hand, or a wait for it is cut short. It runs before the dependents do, which a
   * callback would not.
   */
  public void whenAbandoned(AtomicReference<@Nullable Abandonment> action) {
    onAbandoned = action;
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    abandon(true);
    return noteTold(super.cancel(mayInterrupt));
  }

  @Override
  public boolean complete(T value) {
    abandon(false);
    try {
      return noteTold(super.complete(value));
    } catch (OutOfMemoryError full) {
      noteTear();
      throw full;
    }
  }

  @Override
  public boolean completeExceptionally(Throwable thrown) {
    abandon(false);
    try {
      return noteTold(super.completeExceptionally(thrown));
    } catch (OutOfMemoryError full) {
      noteTear();
      throw full;
    }
  }

  private boolean noteTold(boolean ended) {
    if (ended && !torn && equals(root)) {
      forgetStages();
    }
    return ended;
  }

  private void forgetStages() {
    for (LoopFuture<?> stage = this; stage != null; ) {
      LoopFuture<?> next = stage.nextStage;
      stage.root = null;
      stage.nextStage = null;
      stage = next;
    }
    lastStage = this;
  }

  private void noteTear() {
    LoopFuture<?> source = root;
    if (source != null && isDone()) {
      source.torn = true;
    }
  }

  /** Whether memory ran out while its stages were told. The JDK never tells such a stage again. */
  public boolean isTorn() {
    return torn;
  }

  /** Fails each stage that has not ended. */
  public void mend(Throwable why) {
    for (LoopFuture<?> stage = nextStage; stage != null; stage = stage.nextStage) {
      stage.completeExceptionally(new CompletionException(why));
    }
    torn = false;
    forgetStages();
  }

  private void abandon(boolean cancelled) {
    Abandonment action = onAbandoned == null ? null : onAbandoned.get();
    if (action != null) {
      action.note(cancelled);
    }
  }

  @Override
  public T join() {
    requireMayWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    requireMayWait();
    try {
      return super.get();
    } catch (InterruptedException stoppedWaiting) {
      abandon(false);
      throw stoppedWaiting;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    requireMayWait();
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException stoppedWaiting) {
      abandon(false);
      throw stoppedWaiting;
    }
  }

  private void requireMayWait() {
    if (loop != null && !isDone()) {
      requireMayBlock(loop);
    }
  }
}
