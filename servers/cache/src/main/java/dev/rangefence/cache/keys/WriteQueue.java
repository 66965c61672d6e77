package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Timer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * One shard's writes that are ready for one storage group, and wait for its {@link CommitWindow}.
 * Turns go alternately to the oldest write, so that none starves, and to the write whose link had
 * the least open at this server. A link that writes little thus waits for next to nobody, however
 * many others flood. A write that storage would not finish in time is shed. On the shard's loop.
 */
final class WriteQueue {
  /** What the queue knows of a write. */
  interface Waiter {
    long bytes();

    /** What its link had open in small writes besides, when it arrived. */
    long othersBytes();

    /** How soon storage must answer for its client to hear of it. */
    long nanosToFinish();

    /** It goes to storage now, through {@link #send}, or gives up. */
    void onTurn();

    /** Its client should send less. To shed it would say so too, but it would be sent again. */
    void onSurplus();

    void onShed();
  }

  /** A link with less than this open beside a write is not what makes a queue. */
  private static final long LIGHT_BYTES = 16 << 10;

  /** A write that waits this much longer than storage takes is part of a surplus. */
  private static final long TARGET_NANOS = 50_000_000;

  private final Clock clock;
  private final WriteGate gate;
  private final CommitWindow window;
  private final SequencedSet<Place> oldestFirst = new LinkedHashSet<>();
  private final SequencedSet<Place> lightestFirst =
      new TreeSet<>(
          Comparator.<Place>comparingLong(place -> place.linksBytes)
              .thenComparingLong(place -> place.number));
  private long entered;
  private boolean oldestIsNext;

  /** Of the writes that wait here, and of those that are at storage. */
  private long bytes;

  WriteQueue(Clock clock, WriteGate gate) {
    this.clock = clock;
    this.gate = gate;
    this.window = new CommitWindow(clock);
  }

  /**
   * Gives the write its turn or sheds it, perhaps inside this call. Cancelling takes it out. A
   * group that has its share of the memory takes only the writes of light links.
   */
  Timer enter(Waiter write) {
    if (oldestFirst.isEmpty() && window.hasRoom()) {
      giveTurn(write);
    } else if (write.othersBytes() < LIGHT_BYTES || gate.isFairShare(bytes, write.bytes())) {
      return new Place(write);
    } else {
      write.onShed();
    }
    return Timer.NONE;
  }

  CommitWindow.Sent send(Waiter write) {
    bytes += write.bytes();
    return window.send(write.bytes());
  }

  void end(CommitWindow.Sent commit, boolean appliedAtFirstTry) {
    bytes -= commit.bytes();
    window.end(commit, appliedAtFirstTry);
    while (!oldestFirst.isEmpty() && window.hasRoom()) {
      oldestIsNext = !oldestIsNext;
      Place next = (oldestIsNext ? oldestFirst : lightestFirst).getFirst();
      next.cancel();
      if (next.write.othersBytes() >= LIGHT_BYTES
          && clock.nanos() - next.sinceNanos > TARGET_NANOS + window.latestNanos()) {
        next.write.onSurplus();
      }
      giveTurn(next.write);
    }
  }

  private void giveTurn(Waiter write) {
    if (window.latestNanos() / 2 * 3 > Math.max(0, write.nanosToFinish())) {
      write.onShed();
    } else {
      write.onTurn();
    }
  }

  private final class Place implements Timer {
    private final Waiter write;
    private final long linksBytes;
    private final long number = entered++;
    private final long sinceNanos = clock.nanos();

    Place(Waiter write) {
      this.write = write;
      this.linksBytes = write.othersBytes() + write.bytes();
      oldestFirst.add(this);
      lightestFirst.add(this);
      bytes += write.bytes();
    }

    @Override
    public void cancel() {
      if (oldestFirst.remove(this)) {
        lightestFirst.remove(this);
        bytes -= write.bytes();
      }
    }
  }
}
