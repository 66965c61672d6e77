package dev.rangefence.simulation;

import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Gives storage a capacity, which the simulated one lacks. Once a pace is {@linkplain #set set},
 * the lower and the upper half of all positions behave as two groups, each of which takes the
 * writes of all servers one after another.
 */
final class StoragePace {
  private static final Interval[] HALVES = {
    new Interval(Interval.ALL.first(), middle()), new Interval(middle() + 1, Interval.ALL.last())
  };

  private final SimWorld world;
  private final long[] nanosPerWrite = new long[HALVES.length];
  private final long[] freeAtNanos = new long[HALVES.length];
  private long latencyNanos;
  private boolean paced;

  StoragePace(SimWorld world) {
    this.world = world;
  }

  private static long middle() {
    return Interval.ALL.first() / 2 + Interval.ALL.last() / 2;
  }

  static int groupOf(long position) {
    return HALVES[0].contains(position) ? 0 : 1;
  }

  void set(int group, int writesPerSecond) {
    paced = true;
    nanosPerWrite[group] = Duration.ofSeconds(1).toNanos() / writesPerSecond;
  }

  /** Each write takes this much longer, which costs no capacity. */
  void setLatency(Duration latency) {
    latencyNanos = latency.toNanos();
  }

  Store wrap(Store real, Loop loop) {
    return new ForwardingStore(real) {
      @Override
      public Place placeOf(long position) {
        int group = groupOf(position);
        return paced ? new Place(group, HALVES[group]) : real.placeOf(position);
      }

      @Override
      public CompletableFuture<WriteResult> write(Write write) {
        if (!paced) {
          return real.write(write);
        }
        int group = groupOf(write.position());
        freeAtNanos[group] = Math.max(freeAtNanos[group], world.nowNanos()) + nanosPerWrite[group];
        CompletableFuture<Write> turn = new CompletableFuture<>();
        loop.schedule(
            freeAtNanos[group] - world.nowNanos() + latencyNanos, () -> turn.complete(write));
        return turn.thenCompose(real::write);
      }
    };
  }
}
