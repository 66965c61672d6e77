package dev.rangefence.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Shared counters that clients raise by compare-and-set. A counter can then only rise, and only by
 * one for each write that was applied, so a stale read, a lost write, a write applied twice and a
 * refused write that was applied all show in the count.
 */
final class Counters {
  private static final class Counter {
    final String key;
    final AtomicLong acknowledged = new AtomicLong();
    final AtomicLong doubtful = new AtomicLong();
    final AtomicLong highestSeen = new AtomicLong();

    Counter(int number) {
      this.key = "counter-" + number;
    }
  }

  private static final int SHARED = 48;

  /** The last is for {@link #prepareSpare} alone. */
  private final List<Counter> counters =
      IntStream.rangeClosed(0, SHARED).mapToObj(Counter::new).toList();

  /** Reads every counter a few times, which gets it leased, and tries to raise some. */
  void work(StockClient.Connection redis, int round) throws IOException, InterruptedException {
    Counter counter = counters.get(round % SHARED);
    long atLeast = counter.highestSeen.get();
    String reply = redis.call("RF.GET " + counter.key + " EXACT");
    if (reply.startsWith("-UNAVAILABLE")) {
      return;
    }
    assertThat(reply).matches("\\+\\d* -?\\d+");
    String[] words = reply.substring(1).split(" ", -1);
    long count = words[0].isEmpty() ? 0 : Long.parseLong(words[0]);
    assertThat(count).as(counter.key).isGreaterThanOrEqualTo(atLeast);
    counter.highestSeen.accumulateAndGet(count, Math::max);
    if (round % 7 == 0) {
      raise(redis, counter, words[1], count + 1);
    }
  }

  /**
   * Reads a counter now, so that the write that it returns needs no read, which a fault could stop.
   */
  Callable<String> prepareSpare(StockClient.Connection redis)
      throws IOException, InterruptedException {
    String version = redis.lastWordOf("RF.GET " + counters.getLast().key + " EXACT");
    return () -> raise(redis, counters.getLast(), version, 1);
  }

  private String raise(StockClient.Connection redis, Counter counter, String version, long to)
      throws IOException, InterruptedException {
    String reply = redis.call("RF.CAS " + counter.key + " " + version + " " + to);
    assertThat(reply).matches("\\+\\d+|-(CONFLICT|REFUSED|UNKNOWN) .*");
    if (reply.startsWith("+")) {
      counter.acknowledged.incrementAndGet();
      counter.highestSeen.accumulateAndGet(to, Math::max);
    } else if (!reply.startsWith("-CONFLICT")) {
      counter.doubtful.addAndGet(reply.startsWith("-UNKNOWN") ? 1 : 0);
    }
    return reply;
  }

  long acknowledgedWrites() {
    return counters.stream().mapToLong(counter -> counter.acknowledged.get()).sum();
  }

  /** Call it once all work has stopped. */
  void checkTotals(StockClient.Connection redis) throws IOException, InterruptedException {
    for (Counter counter : counters) {
      long acknowledged = counter.acknowledged.get();
      assertThat(Long.parseLong("0" + redis.call("GET " + counter.key).substring(1)))
          .as(counter.key)
          .isBetween(acknowledged, acknowledged + counter.doubtful.get());
    }
  }
}
