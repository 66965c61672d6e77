package dev.rangefence.cache.keys.flow;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One loop's reads of values, while they wait for permits from their groups' {@link ReadWindow}s.
 * Each group has a queue of its own, so a slow or dead one holds up no other. A queue is bounded in
 * time, so a backlog is gone within one wait of its cause. On the shard's loop.
 */
public final class ReadQueues {
  private static final int MAX_QUEUED = 8192;
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * In an overload, a queue of this length takes no more reads. It is short, because clients slow
   * down only when reads are shed.
   */
  private static final long FULL_NANOS = Duration.ofMillis(100).toNanos();

  private record Queued(Key key, StorageRead read, long sinceNanos) {}

  private final Loop loop;
  private final LoopDelay delay;
  private final Store store;
  private final Ownership ownership;
  private final Counters counters;
  private final ReadWindows windows;
  private final boolean deputy;
  private final Map<Integer, GroupQueue> byGroup = new HashMap<>();
  private int queued;

  public ReadQueues(
      Loop loop,
      LoopDelay delay,
      Store store,
      Ownership ownership,
      Counters counters,
      ReadWindows windows,
      boolean deputy) {
    this.loop = loop;
    this.delay = delay;
    this.store = store;
    this.ownership = ownership;
    this.counters = counters;
    this.windows = windows;
    this.deputy = deputy;
  }

  /** Never answers inside this call. */
  public void read(Key key, StorageRead read) {
    byGroup
        .computeIfAbsent(store.groupOf(key.position()), GroupQueue::new)
        .add(new Queued(key, read, nowNanos()));
  }

  private long nowNanos() {
    return loop.clock().nanos();
  }

  private final class GroupQueue {
    private final ReadWindow window;
    private final ReadWindow.Turn turn;
    private final Queue<Queued> queue = new ArrayDeque<>();
    private boolean sendDue;
    private boolean expiryDue;

    GroupQueue(int group) {
      this.window = windows.of(group);
      this.turn = new ReadWindow.Turn(deputy, () -> loop.execute(this::send));
    }

    void add(Queued next) {
      long nowNanos = next.sinceNanos();
      long headNanos = queue.isEmpty() ? 0 : headWaitNanos(nowNanos);
      boolean overloaded = window.noteQueue(headNanos, nowNanos);
      if (overloaded) {
        windows.noteOverload(nowNanos);
      }
      if (queued >= MAX_QUEUED || (overloaded && headNanos > FULL_NANOS)) {
        loop.execute(() -> shed(next.read()));
        return;
      }
      queue.add(next);
      queued++;
      if (!sendDue) {
        // Later, so that the misses of one turn of the loop take their permits together.
        loop.execute(this::send);
        sendDue = true;
      }
    }

    private void send() {
      sendDue = false;
      long nowNanos = nowNanos();
      int permits = window.take(turn, queue.size());
      for (int left = queue.size(); left > 0; left--) {
        StorageRead read = queue.element().read();
        if (!read.isWanted()) {
          remove();
        } else if (isDeserted(read, nowNanos)) {
          remove().read().declined(Decline.OVERLOADED);
        } else if (permits > 0) {
          permits--;
          send(remove(), nowNanos);
        } else if (headWaitNanos(nowNanos) >= MAX_WAIT_NANOS) {
          shed(remove().read());
        } else {
          break;
        }
      }
      if (permits > 0) {
        window.giveBack(turn, permits);
      }
      expireSoon(nowNanos);
    }

    /** Where there is no queue, a fill whose readers have left costs nobody, and is kept. */
    private boolean isDeserted(StorageRead first, long nowNanos) {
      return (deputy || nowNanos - queue.element().sinceNanos() >= ReadWindow.STANDING_NANOS)
          && first.nanosLeft(nowNanos) <= 0;
    }

    private long headWaitNanos(long nowNanos) {
      return delay.netNanos(queue.element().sinceNanos(), nowNanos);
    }

    private Queued remove() {
      queued--;
      return queue.remove();
    }

    private void expireSoon(long nowNanos) {
      if (!expiryDue && !queue.isEmpty()) {
        long leftNanos = MAX_WAIT_NANOS - headWaitNanos(nowNanos);
        loop.schedule(Math.max(0, leftNanos), this::expire);
        expiryDue = true;
      }
    }

    private void expire() {
      expiryDue = false;
      send();
    }

    private void send(Queued next, long nowNanos) {
      counters.add(Count.STORAGE_READS);
      next.read().sending();
      Futures.whenDone(
          store.readByLease(next.key(), next.read().nanosLeft(nowNanos)),
          loop,
          (stored, failure) -> end(next, nowNanos, stored, failure));
    }

    private void end(
        Queued sent, long sentNanos, @Nullable Stored stored, @Nullable Throwable failure) {
      Decline why =
          stored == null ? Decline.report(ownership, sent.key().position(), failure) : null;
      boolean refused = why != null && why.isOverload();
      window.ended(
          turn,
          sentNanos,
          delay.netNanos(sentNanos, nowNanos()),
          stored == null ? 0 : stored.valueBytes(),
          why);
      if (stored != null || refused) {
        windows.noteAnswer();
      }
      if (stored != null) {
        sent.read().found(stored);
      } else if (refused) {
        shed(sent.read());
      } else if (why != null) {
        sent.read().declined(why);
      }
    }

    private void shed(StorageRead read) {
      Decline outage = window.outage();
      if (outage == null) {
        window.noteShed(nowNanos());
        windows.noteOverload(nowNanos());
      }
      read.declined(outage == null ? Decline.OVERLOADED : outage);
    }
  }
}
