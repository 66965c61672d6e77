package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts a busy shard's writes several at a time, in the order of their arrival. The replies to
 * reads push a write's code and tables out of the processor's cache, so a write that starts alone
 * costs several times as much, and has a message to storage to itself.
 *
 * <p>New writes gather until they are a quarter as many as the commits that are out. So on average
 * they wait for an eighth of a commit's time, and not at all while few are out. On the shard's
 * loop.
 */
final class WriteBatcher {
  private static final int OUT_PER_GATHERED = 4;
  private static final Duration MAX_WAIT = Duration.ofMillis(2);

  private final Loop loop;
  private final Queue<Runnable> gathered = new ArrayDeque<>();
  private int commitsOut;
  private Timer limit = Timer.NONE;

  WriteBatcher(Loop loop) {
    this.loop = loop;
  }

  void add(Runnable write) {
    gathered.add(write);
    if (isEnough()) {
      startAll();
    } else if (gathered.size() == 1) {
      limit = loop.schedule(MAX_WAIT, this::startAll);
    }
  }

  void commitSent() {
    commitsOut++;
  }

  void commitAnswered() {
    commitsOut--;
    if (!gathered.isEmpty() && isEnough()) {
      startAll();
    }
  }

  private boolean isEnough() {
    return gathered.size() >= commitsOut / OUT_PER_GATHERED;
  }

  private void startAll() {
    limit.cancel();
    limit = Timer.NONE;
    while (!gathered.isEmpty()) {
      gathered.remove().run();
    }
  }
}
