package dev.rangefence.bench.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.bench.load.Latencies;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Owns every position, writes as a cache server would, and remembers what each key must hold. All
 * its work is on one loop; its methods may be called from any thread, one run at a time.
 */
final class StoreLoad {
  private static final Token OWNER = new Token((1L << 39) - (1L << 30));
  private static final Duration STEP = Duration.ofNanos(250_000);
  private static final long INSTALL_GAP_NANOS = Duration.ofMillis(20).toNanos();
  private static final int NOISE_BYTES = 32 << 20;
  private static final int WINDOW = 128;
  static final int DELETE_EVERY = 10;

  /** How long the operations of one run took. */
  record Timings(Latencies writes, Latencies installs, Latencies reads) {}

  private final Store store;
  private final Loop loop;
  private final int valueBytes;
  private final int readsPerSecond;
  private final byte[] noise = new byte[NOISE_BYTES + Limits.MAX_VALUE_BYTES];

  /** The sequence number of each key's last applied write, negated for a delete. */
  private final int[] applied;

  /** The keys with an operation out, which get no other. */
  private final BitSet busy = new BitSet();

  private int wrongReads;
  private Token lastInstalled = OWNER;

  StoreLoad(Store store, Loop loop, int keys, int valueBytes, int readsPerSecond) {
    this.readsPerSecond = readsPerSecond;
    this.store = store;
    this.loop = loop;
    this.valueBytes = valueBytes;
    this.applied = new int[keys];
    new SplittableRandom().nextBytes(noise);
  }

  /** Installs the token, and then writes every key once, as fast as storage takes them. */
  CompletableFuture<Void> fill() {
    return onLoop(() -> cover(Interval.ALL).thenCompose(_ -> forEachKey(key -> write(key, false))));
  }

  /** Overwrites and deletes random keys on a fixed schedule, with installs and reads in between. */
  CompletableFuture<Timings> overwrite(int perSecond, Duration length) {
    return onLoop(() -> new Schedule(perSecond, length).start());
  }

  /** Reads every key, and yields how many reads, of all so far, did not find the last write. */
  CompletableFuture<Integer> check() {
    return onLoop(() -> forEachKey(this::read).thenApply(_ -> wrongReads));
  }

  /** As a cache server reads for a miss. */
  private CompletableFuture<Void> read(int key) {
    busy.set(key);
    return store
        .readByLease(key(key))
        .whenComplete((_, _) -> busy.clear(key))
        .thenAccept(found -> wrongReads += found.equals(expected(key, applied[key])) ? 0 : 1);
  }

  private int idleKey() {
    int key = busy.nextClearBit(loop.random().nextInt(applied.length));
    return key < applied.length ? key : busy.nextClearBit(0);
  }

  private CompletableFuture<Void> cover(Interval interval) {
    return store
        .install(interval, OWNER, HolderId.NOBODY)
        .thenCompose(result -> {
          if (result instanceof InstallResult.Outranked) {
            throw new IllegalStateException("storage refuses the benchmark's token: " + result);
          }
          List<Interval> rest =
              result instanceof InstallResult.Covered(Interval part, _)
                  ? interval.minus(part)
                  : List.of(interval);
          return rest.isEmpty() ? completedFuture(null) : cover(rest.getFirst());
        });
  }

  /** Resends until the write is applied, so a refusal shows as a slow write. */
  private CompletableFuture<Void> write(int key, boolean delete) {
    int sequence = Math.abs(applied[key]) + 1;
    int next = delete ? -sequence : sequence;
    busy.set(key);
    return store
        .write(key(key), Version.of(OWNER, sequence), expected(key, next).value())
        .thenCompose(result ->
            switch (result) {
              case WriteResult.Applied _ -> {
                applied[key] = next;
                busy.clear(key);
                yield completedFuture(null);
              }
              case WriteResult.Doubtful _, WriteResult.Refused _ ->
                  pause().thenCompose(_ -> write(key, delete));
              case WriteResult.Fenced _, WriteResult.GuardsLost _ ->
                  throw new IllegalStateException("the only owner's write was refused: " + result);
            });
  }

  private Stored expected(int key, int sequence) {
    if (sequence <= 0) {
      return Stored.ABSENT;
    }
    int from = new SplittableRandom(((long) key << Integer.SIZE) + sequence).nextInt(NOISE_BYTES);
    return new Stored(
        Version.of(OWNER, sequence),
        Bytes.wrap(Arrays.copyOfRange(noise, from, from + valueBytes)));
  }

  private CompletableFuture<Void> forEachKey(IntFunction<CompletableFuture<Void>> work) {
    Iterator<Integer> keys = IntStream.range(0, applied.length).iterator();
    return CompletableFuture.allOf(
        Stream.generate(() -> drain(keys, work, new CompletableFuture<>()))
            .limit(WINDOW)
            .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Void> drain(
      Iterator<Integer> keys,
      IntFunction<CompletableFuture<Void>> work,
      CompletableFuture<Void> done) {
    if (keys.hasNext()) {
      work.apply(keys.next())
          .whenComplete((_, failure) -> {
            if (failure == null) {
              drain(keys, work, done);
            } else {
              done.completeExceptionally(failure);
            }
          });
    } else {
      done.complete(null);
    }
    return done;
  }

  private CompletableFuture<Void> pause() {
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.schedule(Duration.ofMillis(10), () -> over.complete(null));
    return over;
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, loop).thenCompose(Function.identity());
  }

  private static Key key(int index) {
    return Key.of("object:" + index);
  }

  /** An open loop: each operation is timed from when it was due. */
  private final class Schedule {
    private final Timings timings = new Timings(new Latencies(), new Latencies(), new Latencies());
    private final CompletableFuture<Timings> done = new CompletableFuture<>();
    private final long gapNanos;
    private final long endNanos;
    private long writeDueNanos = loop.clock().nanos();
    private long installDueNanos = writeDueNanos;
    private long readDueNanos = writeDueNanos;
    private int open;

    Schedule(int perSecond, Duration length) {
      gapNanos = Duration.ofSeconds(1).toNanos() / perSecond;
      endNanos = writeDueNanos + length.toNanos();
    }

    CompletableFuture<Timings> start() {
      step();
      return done;
    }

    private void step() {
      long now = loop.clock().nanos();
      long until = now - endNanos < 0 ? now : endNanos;
      for (; writeDueNanos - until <= 0 && open < applied.length / 2; writeDueNanos += gapNanos) {
        boolean delete = loop.random().nextInt(DELETE_EVERY) == 0;
        time(write(idleKey(), delete), writeDueNanos, timings.writes());
      }
      while (readsPerSecond > 0 && readDueNanos - until <= 0 && open < applied.length / 2) {
        time(read(idleKey()), readDueNanos, timings.reads());
        readDueNanos += Duration.ofSeconds(1).toNanos() / readsPerSecond;
      }
      for (; installDueNanos - until <= 0; installDueNanos += INSTALL_GAP_NANOS) {
        // On a single position, which no key is likely to have.
        lastInstalled = lastInstalled.next();
        time(
            store.install(
                Interval.at(loop.random().nextLong(-500, 500) << 54),
                lastInstalled,
                HolderId.NOBODY),
            installDueNanos,
            timings.installs());
      }
      if (writeDueNanos - endNanos > 0 && open == 0) {
        done.complete(timings);
      } else {
        loop.schedule(STEP, this::step);
      }
    }

    private void time(CompletableFuture<?> operation, long dueNanos, Latencies latencies) {
      open++;
      operation.whenComplete((result, failure) -> {
        open--;
        if (failure != null || result instanceof InstallResult.Retry) {
          latencies.fail(1);
        } else {
          latencies.record(loop.clock().nanos() - dueNanos);
        }
      });
    }
  }
}
