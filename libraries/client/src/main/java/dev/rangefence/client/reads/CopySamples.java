package dev.rangefence.client.reads;

import dev.rangefence.client.copies.PageNames;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Request;
import java.util.SplittableRandom;

/**
 * Tells owners of a random sample of the reads that leased copies answer, which no server sees. It
 * thins the sample to about ten a second. For any thread: a race only changes how thin it is.
 */
final class CopySamples {
  private static final int LEAST_WEIGHT = 1024;
  private static final int MOST_WEIGHT = 1 << 24;
  private static final long SHORT_GAP_NANOS = 70_000_000;
  private static final long IDLE_NANOS = 2_000_000_000;

  private final Loop loop;
  private final Router router;
  private volatile int weight = LEAST_WEIGHT;
  private volatile long lastNanos;

  CopySamples(Loop loop, Router router) {
    this.loop = loop;
    this.router = router;
    this.lastNanos = loop.clock().nanos();
  }

  /** {@code keys} are the last of {@code set}, where only copies have answered any of them. */
  void offer(Key[] keys, ReadSet set, long nowNanos) {
    long gapNanos = nowNanos - lastNanos;
    int oneIn = gapNanos > IDLE_NANOS ? LEAST_WEIGHT : weight;
    // Seeded by the time, so that threads share no generator and a simulation repeats.
    int pick = new SplittableRandom(nowNanos).nextInt() & (oneIn - 1);
    if (pick < keys.length
        && set.isAnswered(set.size() - keys.length + pick)
        && !PageNames.isPage(keys[pick])) {
      lastNanos = nowNanos;
      weight =
          gapNanos < SHORT_GAP_NANOS
              ? Math.min(oneIn * 2, MOST_WEIGHT)
              : Math.max(oneIn / 2, LEAST_WEIGHT);
      send(new Request.CopyRead(keys[pick], oneIn));
    }
  }

  private void send(Request.CopyRead sample) {
    loop.execute(() -> {
      Connection owner = router.owner(sample.key());
      if (owner != null) {
        owner.tell(sample);
      }
    });
  }
}
