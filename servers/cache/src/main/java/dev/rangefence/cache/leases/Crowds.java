package dev.rangefence.cache.leases;

import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that are <em>crowded</em>: read often, and by many clients (R11). Their readers
 * are sent to repeaters.
 *
 * <p>This server then sees few of those reads, and hears of the rest from the repeaters and from
 * the clients' samples. Each read pays for a little time, and the key stays crowded until that runs
 * out.
 *
 * <p>Any thread, with no synchronisation: no answer rests on it.
 */
public final class Crowds {
  private static final int SLOTS = 4096;

  private static final int ENOUGH_LINKS = 48;

  /** Links that share a bit count as one, and each read before a crowd is found comes again. */
  private static final int LINK_BITS = 512;

  private static final long LINKS_WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** A key stays crowded while it is read 500 times a second. */
  private static final long NANOS_PER_READ = Duration.ofMillis(2).toNanos();

  private static final long FIRST_NANOS = Duration.ofSeconds(2).toNanos();

  /** One sample of a client stands for a thousand reads, so they come seconds apart. */
  private static final long MOST_NANOS = Duration.ofSeconds(8).toNanos();

  /** Repeaters that have a crowd already, as after a move, need report only so much. */
  private static final long RESUMING_NANOS = 50 * NANOS_PER_READ;

  private static final class Candidate {
    final int hash;
    final long[] links = new long[LINK_BITS / Long.SIZE];
    long windowNanos;
    long paidUntilNanos;
    boolean gathered;

    Candidate(int hash, long nowNanos) {
      this.hash = hash;
      this.windowNanos = nowNanos;
      this.paidUntilNanos = nowNanos;
    }

    /** Returns the time that is paid for now. */
    long pay(long nanos, long nowNanos) {
      long leftNanos = Math.max(0, paidUntilNanos - nowNanos);
      gathered &= leftNanos > 0;
      paidUntilNanos = nowNanos + Math.min(MOST_NANOS, leftNanos + nanos);
      return leftNanos + nanos;
    }

    /** Says whether this link is the one that makes them enough, or a further one. */
    boolean addLink(int number) {
      int word = Math.floorMod(number, LINK_BITS) / Long.SIZE;
      long before = links[word];
      links[word] = before | (1L << number);
      return links[word] != before
          && Arrays.stream(links).map(Long::bitCount).sum() >= ENOUGH_LINKS;
    }

    boolean isCrowded(long nowNanos) {
      return gathered && paidUntilNanos - nowNanos > 0;
    }
  }

  private final @Nullable Candidate[] slots = new Candidate[SLOTS];

  /** Unlike the count of R5, this one takes in misses, and the reads that ask for a lease. */
  private final SoughtKeys sought = new SoughtKeys();

  private final ReadLeases leases;

  Crowds(ReadLeases leases) {
    this.leases = leases;
  }

  public boolean isCrowded(int hash, long nowNanos) {
    Candidate candidate = slots[slotOf(hash)];
    return candidate != null && candidate.hash == hash && candidate.isCrowded(nowNanos);
  }

  /** Counts a read, and says whether its key is sought. */
  public boolean countRead(int hash, long nowNanos) {
    return sought.count(hash, nowNanos);
  }

  /** Counts the link of a read of a sought key, whose client does not take it for crowded. */
  public void countSought(long position, int hash, ReadLeaseHolder link, long nowNanos) {
    Candidate candidate = candidate(hash, nowNanos);
    if (candidate == null || candidate.isCrowded(nowNanos)) {
      return;
    }
    if (nowNanos - candidate.windowNanos > LINKS_WINDOW_NANOS) {
      candidate.windowNanos = nowNanos;
      Arrays.fill(candidate.links, 0);
    }
    if (candidate.addLink(link.number())) {
      gather(position, hash, nowNanos);
    }
  }

  /** Counts the reads of clients that take the key for crowded, here or at a repeater. */
  public void countRepeated(long position, int hash, int reads, long nowNanos) {
    count(position, hash, reads, RESUMING_NANOS, nowNanos);
  }

  /** Counts reads that clients' copies answered. Such a crowd can form with no request in sight. */
  public void countLocal(long position, int hash, int reads, long nowNanos) {
    if (isCrowded(hash, nowNanos) || leases.countHolders(position, hash) >= ENOUGH_LINKS) {
      count(position, hash, reads, MOST_NANOS, nowNanos);
    }
  }

  private void count(long position, int hash, int reads, long enoughNanos, long nowNanos) {
    Candidate candidate = candidate(hash, nowNanos);
    if (candidate != null
        && candidate.pay(Math.max(0, reads) * NANOS_PER_READ, nowNanos) >= enoughNanos
        && !candidate.gathered) {
      gather(position, hash, nowNanos);
    }
  }

  /** Makes the key crowded, and sends the clients that lease it from here to the repeaters. */
  private void gather(long position, int hash, long nowNanos) {
    Candidate candidate = candidate(hash, nowNanos);
    if (candidate != null) {
      candidate.pay(FIRST_NANOS, nowNanos);
      candidate.gathered = true;
      leases.recallClientsGradually(position, hash);
    }
  }

  /** Starts the key's count afresh. */
  public void forget(int hash) {
    Candidate candidate = slots[slotOf(hash)];
    if (candidate != null && candidate.hash == hash) {
      slots[slotOf(hash)] = null;
    }
  }

  /** Null while another key needs the slot. */
  private @Nullable Candidate candidate(int hash, long nowNanos) {
    Candidate occupant = slots[slotOf(hash)];
    if (occupant != null && occupant.hash == hash) {
      return occupant;
    } else if (occupant != null
        && (occupant.paidUntilNanos - nowNanos > 0
            || nowNanos - occupant.windowNanos <= LINKS_WINDOW_NANOS)) {
      return null;
    }
    Candidate fresh = new Candidate(hash, nowNanos);
    slots[slotOf(hash)] = fresh;
    return fresh;
  }

  private static int slotOf(int hash) {
    return hash & (SLOTS - 1);
  }
}
