package dev.rangefence.core.internal;

/**
 * Makes a caller whose stack is nearly full overflow it before a hand-over to the loop, and not in
 * the middle, where the error would leave Netty's queue or its wake-up half done for good.
 */
public final class StackRoom {
  /** Over 4 KiB, even when compiled. */
  private static final int FRAMES = 96;

  private StackRoom() {}

  public static void require() {
    descend(FRAMES, 1, 2, 3, 4);
  }

  /** Each frame has to keep its arguments until the next returns. */
  private static long descend(int frames, long a, long b, long c, long d) {
    return frames == 0 ? a : (((descend(frames - 1, b, c, d, a) ^ a) + b) ^ c) + d;
  }
}
