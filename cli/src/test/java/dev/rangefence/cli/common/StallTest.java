package dev.rangefence.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallTest {
  private static final long SECOND = 1_000_000_000;

  private final Stall stall = new Stall(0);

  /** An attempt that begins at {@code start}, copies for 100 s, and fails a second later. */
  private long secondsAfterAttempt(int start, int partsCopied) {
    stall.noteAnswers(start * SECOND, (start + 100) * SECOND);
    return stall.atFailure((start + 101) * SECOND, partsCopied).toSeconds();
  }

  @Test
  void aLongPartIsNoStallButItsFailuresAddUpUntilAPartIsDone() {
    assertThat(secondsAfterAttempt(0, 0)).isEqualTo(1);
    assertThat(secondsAfterAttempt(105, 0)).isEqualTo(6);
    assertThat(secondsAfterAttempt(210, 0)).isEqualTo(11);
    assertThat(secondsAfterAttempt(315, 1)).isEqualTo(1);
  }

  @Test
  void storageThatNeverAnswersStallsAllTheTime() {
    assertThat(stall.atFailure(61 * SECOND, 0)).hasSeconds(61);
  }
}
