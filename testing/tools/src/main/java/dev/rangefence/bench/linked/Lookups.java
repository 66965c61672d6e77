package dev.rangefence.bench.linked;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.linked.LinkedCache;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * One way to answer queries. Each value begins with its key's number, and each way returns the sum
 * of the numbers that it read, so that every answer is looked at and checked.
 */
@FunctionalInterface
interface Lookups {
  /** Answers a batch of queries. */
  long sum(List<List<Key>> queries);

  /** Queries that are drawn in advance, with the sum that they must give. */
  record Batch(List<List<Key>> queries, int keys, long sum) {
    private static final int QUERIES = 256;
    private static final double SKEW = 0.99;

    /** Each key is an object of its own, as in an application, and not the one in any cache. */
    static List<Batch> draw(int batches, int keyCount, int maxKeysPerQuery) {
      UniformRandomProvider random = new SplittableRandom()::nextLong;
      var ranks = RejectionInversionZipfSampler.of(random, keyCount, SKEW);
      return Stream.generate(
              () -> {
                List<List<Key>> queries = new ArrayList<>();
                long sum = 0;
                for (int i = 0; i < QUERIES; i++) {
                  int[] numbers =
                      ranks
                          .samples(1 + random.nextInt(maxKeysPerQuery))
                          .map(rank -> rank - 1)
                          .toArray();
                  queries.add(IntStream.of(numbers).mapToObj(Lookups::key).toList());
                  sum += IntStream.of(numbers).asLongStream().sum();
                }
                return new Batch(queries, queries.stream().mapToInt(List::size).sum(), sum);
              })
          .limit(batches)
          .toList();
    }
  }

  static Key key(int number) {
    return Key.of("linked-bench:" + number);
  }

  static Bytes value(int number, int bytes) {
    byte[] value = new byte[bytes];
    MemorySegment.ofArray(value).set(JAVA_INT_UNALIGNED, 0, number);
    return Bytes.wrap(value);
  }

  /** Bounded, as ours is, but with room for everything. */
  static Lookups caffeine(int keyCount, int valueBytes) {
    Cache<Key, byte[]> cache = Caffeine.newBuilder().maximumSize(keyCount * 3L / 2).build();
    IntStream.range(0, keyCount)
        .forEach(number -> cache.put(key(number), Raw.array(value(number, valueBytes))));
    return queries -> {
      long sum = 0;
      for (List<Key> query : queries) {
        for (int i = 0; i < query.size(); i++) {
          byte[] value = cache.getIfPresent(query.get(i));
          sum += value == null ? -1 : numberIn(value);
        }
      }
      return sum;
    };
  }

  static Lookups linked(LinkedCache cache) {
    return queries -> {
      long sum = 0;
      for (List<Key> query : queries) {
        sum +=
            cache.read(
                query,
                values -> {
                  long part = 0;
                  for (int i = 0; i < values.size(); i++) {
                    part += values.value(i).get(JAVA_INT_UNALIGNED, 0);
                  }
                  return part;
                });
      }
      return sum;
    };
  }

  /** The remote path as the same application would use it: each thread waits for its query. */
  static Lookups remote(RangefenceClient client) {
    return queries -> queries.stream().mapToLong(query -> sumOf(client.getAll(query))).sum();
  }

  /** The remote path at its best: the whole batch is in flight at once. */
  static Lookups pipelined(RangefenceClient client) {
    return queries -> {
      List<CompletableFuture<List<Versioned>>> answers =
          queries.stream().map(client::getAllAsync).toList();
      return answers.stream().mapToLong(answer -> sumOf(answer.join())).sum();
    };
  }

  private static long sumOf(List<Versioned> answers) {
    return answers.stream().mapToLong(answer -> numberIn(Raw.array(answer.value()))).sum();
  }

  private static int numberIn(byte[] value) {
    return MemorySegment.ofArray(value).get(JAVA_INT_UNALIGNED, 0);
  }
}
