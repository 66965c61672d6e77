package dev.rangefence.client.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BoardLockTest {
  @Test
  @ExpectedToFail(
      value = "a notice is written under the lock that all of a gateway's threads take",
      withExceptions = AssertionError.class)
  void aSlowFileHoldsUpOnlyTheThreadThatWritesIt() {
    AtomicReference<Board> board = new AtomicReference<>();
    board.set(
        new Board((offset, bytes) ->
            assertThat(board.get() != null && Thread.holdsLock(board.get())).isFalse()));

    board.get().endAll();
  }
}
