package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.rangefence.cache.keys.Shards;
import dev.rangefence.core.Interval;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The simulated clock does not count work, and the real one depends on the machine. So the work is
 * measured in bytes allocated, all on the test's thread.
 */
class ManyMovesTest extends Story {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void aRangeCostsItsNewOwnerNoMoreWhenThousandsArriveWithIt() {
    List<Interval> ranges = Interval.ALL.divide(2000);

    long amongFew = bytesForEach(node("few", 1 << 20), ranges.subList(0, 100));
    long amongMany = bytesForEach(node("many", 1 << 20), ranges);

    assertThat(amongMany).isLessThan(2 * amongFew);
  }

  /** The last owner has yet to say what changed, so every range's key set waits for it (M1). */
  private long bytesForEach(Node target, List<Interval> ranges) {
    Shards shards = target.cache().shards();
    target.owner().beginTenure(epoch() + 1);
    target.owner().showServing();
    world.runFor(Duration.ofMillis(100));
    long before = THREADS.getCurrentThreadAllocatedBytes();

    ranges.forEach(target.cache().shared().transfers()::expect);
    for (Interval range : ranges) {
      shards.openKeySets(range);
      shards.checkHints(range);
    }
    world.runFor(Duration.ofMillis(100));

    return (THREADS.getCurrentThreadAllocatedBytes() - before) / ranges.size();
  }
}
