package dev.rangefence.verify.scenario;

import dev.rangefence.core.Key;
import java.util.concurrent.atomic.AtomicLong;

/** Reads storage itself, all over, one read after another: how long does it ever go unanswered? */
final class StorageProbe implements AutoCloseable {
  private final Run run;
  private final DirectStore direct;
  private final AtomicLong longestNanos = new AtomicLong();
  private volatile long answeredNanos;

  StorageProbe(Run run) {
    this.run = run;
    answeredNanos = run.recorder().nanos();
    direct = new DirectStore(run.cluster(), "probe");
    direct.repeat(store ->
        store
            .read(Key.of("probe-" + answeredNanos))
            .thenRun(() -> {
              longestNanos.accumulateAndGet(waitedNanos(), Math::max);
              answeredNanos = run.recorder().nanos();
            }));
  }

  /** The longest time between answers since the last call. */
  long takeLongestWaitNanos() {
    return Math.max(longestNanos.getAndSet(0), waitedNanos());
  }

  private long waitedNanos() {
    return run.recorder().nanos() - answeredNanos;
  }

  @Override
  public void close() {
    direct.close();
  }
}
