package dev.rangefence.cache.keys;

import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.MemoryBudget;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Stored;
import org.jspecify.annotations.Nullable;

/** A waiter whose memory counts against the server's bound until it has its answer. Any thread. */
abstract class ChargedWaiter implements Waiter {
  private final Waiter waiter;
  private final MemoryBudget memory;
  private final Counters counters;
  private long chargedBytes;

  ChargedWaiter(Waiter waiter, MemoryBudget memory, Counters counters) {
    this.waiter = waiter;
    this.memory = memory;
    this.counters = counters;
  }

  /** Declines the waiter if there is no room for it. */
  final boolean charge(Key key) {
    long bytes = Shards.bytesOfWaiter(key);
    if (!memory.tryTake(bytes)) {
      declined(Decline.OVERLOADED);
      return false;
    }
    chargedBytes = bytes;
    return true;
  }

  final void release() {
    memory.release(chargedBytes);
  }

  @Override
  public final Object link() {
    return waiter.link();
  }

  @Override
  public final @Nullable Deadline deadline() {
    return waiter.deadline();
  }

  @Override
  public final boolean isFirstAttempt() {
    return waiter.isFirstAttempt();
  }

  @Override
  public final void declined(Decline why) {
    release();
    if (why.isOverload()) {
      counters.add(Count.SHED);
    }
    waiter.declined(why);
  }

  static final class OfKey extends ChargedWaiter implements Reader {
    private final Reader reader;

    OfKey(Reader reader, MemoryBudget memory, Counters counters) {
      super(reader, memory, counters);
      this.reader = reader;
    }

    @Override
    public Version held() {
      return reader.held();
    }

    @Override
    public void waitsFor(Trace.Wait wait) {
      reader.waitsFor(wait);
    }

    @Override
    public void found(Stored stored, long sinceNanos) {
      release();
      reader.found(stored, sinceNanos);
    }
  }

  static final class OfPage extends ChargedWaiter implements PageReader {
    private final PageReader reader;

    OfPage(PageReader reader, MemoryBudget memory, Counters counters) {
      super(reader, memory, counters);
      this.reader = reader;
    }

    @Override
    public boolean wantsAge() {
      return reader.wantsAge();
    }

    @Override
    public void found(KeyPage page, long sinceNanos) {
      release();
      reader.found(page, sinceNanos);
    }

    @Override
    public void foundSettled(KeyPage page, long sinceNanos) {
      release();
      reader.foundSettled(page, sinceNanos);
    }
  }
}
