package dev.rangefence.core.internal;

/**
 * Makes a caller whose stack is nearly full overflow it before a hand-over to the loop, and not in
 * the middle, where the error would leave Netty's queue or its wake-up half done for good.
 */
public final class StackRoom {
  /** Over 4 KiB, even when compiled. */
  private static final int FRAMES = 96;

  /** Over 20 KiB. */
  private static final int FRAMES_TO_VISIT = 480;

  private StackRoom() {}

  public static void require() {
    descend(FRAMES, 1, 2, 3, 4);
  }

  /** Whether the caller has room to run the loop's own code, which an overflow would tear. */
  public static boolean allowsVisit() {
    try {
      descend(FRAMES_TO_VISIT, 1, 2, 3, 4);
      return true;
    } catch (StackOverflowError full) {
      return false;
    }
  }

  /** Each frame has to keep its arguments until the next returns. */
  private static long descend(int frames, long a, long b, long c, long d) {
    return frames == 0 ? a : (((descend(frames - 1, b, c, d, a) ^ a) + b) ^ c) + d;
  }
}
