package dev.rangefence.cache.keys.flow;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Sends an owner's readers to the deputy (C2) once storage has said nothing to any of its loops for
 * half a second, or its lease has lapsed with nobody answering. The owner may be the one that is
 * cut off, and since it answers pings, its clients go only if it refuses. If storage itself is
 * down, they lose nothing by waiting there instead. A repeater's readers are sent to the owner in
 * the same way.
 *
 * <p>Overload is not silence. While storage answers anything, be it with a refusal, the readers
 * stay: the deputy would ask the same storage, for a value that the owner then does not get.
 *
 * <p>During a stall one read goes on at each tick, to notice its end. Ticks are counted rather than
 * time, so that this process's own pause is not blamed on storage. On the shard's loop.
 */
public final class StorageSilence {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final int TICKS_TO_STALL = 5;
  private static final long LASTING_NANOS = Duration.ofMillis(1500).toNanos();

  /** Its reader gets the answer only if it has not been turned away before. */
  private final class Miss implements AnswerFilter {
    final long position;
    final Consumer<Decline> turnAway;
    boolean waitedForStorage;

    Miss(long position, Consumer<Decline> turnAway) {
      this.position = position;
      this.turnAway = turnAway;
    }

    @Override
    public boolean passesFound() {
      if (waitedForStorage) {
        windows.noteAnswer();
      }
      return open.remove(this);
    }

    @Override
    public boolean passesDecline(Decline why) {
      return why.equals(Decline.UNRECORDED) ? passesFound() : open.remove(this);
    }

    void refuse(Decline why) {
      if (open.remove(this)) {
        turnAway.accept(why);
      }
    }
  }

  private final Loop loop;
  private final Ownership ownership;
  private final ReadWindows windows;
  private final Store store;
  private final SequencedSet<Miss> open = new LinkedHashSet<>();
  private long seenAnswerNanos;
  private int quietTicks;
  private long stalledNanos;
  private boolean ticking;

  public StorageSilence(Loop loop, Ownership ownership, ReadWindows windows, Store store) {
    this.store = store;
    this.windows = windows;
    this.loop = loop;
    this.ownership = ownership;
  }

  /** Has {@code fetch} answer {@code reader}, unless that is turned away first. */
  public void read(long position, Reader reader, Consumer<Reader> fetch) {
    Miss miss = new Miss(position, reader::declined);
    watch(miss, () -> fetch.accept(miss.before(reader)));
  }

  public void list(long position, PageReader reader, Consumer<PageReader> fetch) {
    Miss miss = new Miss(position, reader::declined);
    watch(miss, () -> fetch.accept(miss.before(reader)));
  }

  /**
   * Whether to watch a read at a position that is not served here. Clients still ask here first for
   * a while after a release or a lease's end. A deputy's readers are left to wait out an election.
   */
  public boolean watchesUnowned(long position) {
    CacheServer shown = ownership.map().ownerAt(position);
    CacheServer self = ownership.self();
    return self == null
        || (shown != null && shown.name().equals(self.name()))
        || (isStalled() && loop.clock().nanos() - stalledNanos >= LASTING_NANOS);
  }

  private void watch(Miss miss, Runnable fetch) {
    if ((ownership.isCutOff() || (isStalled() && ticking)) && hasDeputy(miss)) {
      miss.turnAway.accept(
          RestorableStore.awaitsControllers(store) ? Decline.UNRECORDED : Decline.UNAVAILABLE);
    } else {
      open.add(miss);
      fetch.run();
      miss.waitedForStorage = true;
      tickSoon();
    }
  }

  private boolean isStalled() {
    long answerNanos = windows.lastAnswerNanos();
    if (answerNanos != seenAnswerNanos) {
      seenAnswerNanos = answerNanos;
      quietTicks = 0;
    }
    return quietTicks == TICKS_TO_STALL;
  }

  private boolean hasDeputy(Miss miss) {
    return ownership.map().deputyAt(miss.position) != null;
  }

  private void tickSoon() {
    if (!ticking && !open.isEmpty()) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    if (!isStalled()) {
      quietTicks = open.isEmpty() ? 0 : quietTicks + 1;
      stalledNanos = loop.clock().nanos();
    }
    Miss oldest = open.isEmpty() ? null : open.getFirst();
    if (isStalled() && oldest != null && hasDeputy(oldest)) {
      ownership.storageFailed(oldest.position);
      List.copyOf(open).forEach(miss -> miss.refuse(Decline.UNAVAILABLE));
    }
    tickSoon();
  }
}
