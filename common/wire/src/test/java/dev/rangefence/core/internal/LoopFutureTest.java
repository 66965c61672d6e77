package dev.rangefence.core.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A future that an application keeps holds its own result, and no other stage's. */
class LoopFutureTest {
  private final List<WeakReference<byte[]>> values = new ArrayList<>();

  private byte[] newValue() {
    byte[] value = new byte[7];
    values.add(new WeakReference<>(value));
    return value;
  }

  private void assertThatNoValueIsHeld() {
    System.gc();
    assertThat(values).isNotEmpty().allMatch(value -> value.get() == null);
  }

  private CompletableFuture<Integer> lengthOfARead() {
    LoopFuture<byte[]> read = new LoopFuture<>();
    CompletableFuture<Integer> length = read.thenApply(value -> value.length);
    var unused = read.thenApply(value -> newValue());
    read.complete(newValue());
    return length;
  }

  @Test
  void aStageLetsGoOfItsSourceAndOfOtherStages() {
    CompletableFuture<Integer> length = lengthOfARead();

    assertThatNoValueIsHeld();
    assertThat(length).isCompletedWithValue(7);
  }

  private CompletableFuture<Integer> lengthOfASecondRead() {
    LoopFuture<Boolean> first = new LoopFuture<>();
    first.complete(true);
    CompletableFuture<byte[]> second = new CompletableFuture<>();
    CompletableFuture<Integer> length =
        first.thenCompose(done -> second).thenApply(value -> value.length);
    second.complete(newValue());
    return length;
  }

  @Test
  void aStageThatWasDerivedAfterItsSourceHadEndedLetsGoOfIt() {
    CompletableFuture<Integer> length = lengthOfASecondRead();

    assertThatNoValueIsHeld();
    assertThat(length).isCompletedWithValue(7);
  }

  @Test
  void aStageThatIsCancelledLeavesTheOthersToBeMended() {
    LoopFuture<Boolean> source = new LoopFuture<>();
    CompletableFuture<?> cancelled = source.copy();
    CompletableFuture<?> other = source.copy();

    cancelled.cancel(false);
    source.mend(new IllegalStateException());

    assertThat(other).isCompletedExceptionally();
  }
}
