package dev.rangefence.bench.linked;

import com.sun.management.ThreadMXBean;
import dev.rangefence.bench.linked.Lookups.Batch;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * What some threads got through in a closed loop.
 *
 * @param readsPerCoreSecond by the CPU time of the whole process, which holds the server too
 * @param garbageBytesPerRead what the whole process allocated
 */
record Trial(double readsPerSecond, double readsPerCoreSecond, double garbageBytesPerRead) {
  static Trial run(Lookups lookups, List<Batch> batches, int threads, Duration time) {
    long startCpuNanos = cpuNanos();
    long startBytes = allocatedBytes();
    long startNanos = System.nanoTime();
    long reads;
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<CompletableFuture<Long>> counts =
          IntStream.range(0, threads)
              .map(thread -> thread * batches.size() / threads)
              .mapToObj(first ->
                  CompletableFuture.supplyAsync(
                      () -> readUntil(lookups, batches, first, startNanos + time.toNanos()), pool))
              .toList();
      reads = counts.stream().mapToLong(CompletableFuture::join).sum();
    }
    return new Trial(
        reads * 1e9 / (System.nanoTime() - startNanos),
        reads * 1e9 / (cpuNanos() - startCpuNanos),
        (double) (allocatedBytes() - startBytes) / reads);
  }

  private static long readUntil(Lookups lookups, List<Batch> batches, int first, long endNanos) {
    long reads = 0;
    for (int i = first; System.nanoTime() - endNanos < 0; i = (i + 1) % batches.size()) {
      Batch batch = batches.get(i);
      if (lookups.sum(batch.queries()) != batch.sum()) {
        throw new IllegalStateException("a lookup gave a wrong value");
      }
      reads += batch.keys();
    }
    return reads;
  }

  private static long allocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
