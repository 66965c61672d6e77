package dev.rangefence.client.copies;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the clients of one process may take of its heap for copies, unless they are given a limit.
 * See journal/room-for-copies.md. Any thread.
 *
 * <p>They share a <em>budget</em>. It starts at 64 MiB, and follows their bookings up to a quarter
 * of the heap while half of the heap is free. A client with less than an equal part may overdraw it
 * by a fifth, and those with more then make up for that. They give all back if the application
 * comes to need it.
 */
public final class HeapShare {
  /** A client may fill so much with any keys. */
  public static final long FIRST_BYTES = 64 << 20;

  private static final int SHARE_OF_HEAP = 4;
  private static final int OVERDRAFT_SHARE = 5;
  private static final int FIRST_SHARE_OF_HEAP = 8;

  /** The heap is crowded once it has stayed this full through so many collections. */
  private static final int CROWDED_PERCENT = 80;

  private static final int CROWDED_COLLECTIONS = 8;

  /** Bounds the copies that one answer pushes out. */
  private static final long MAX_RETURNED_BYTES = 64 << 10;

  private static final HeapShare OF_PROCESS = new HeapShare(new JvmHeap());

  private final Heap heap;
  private final long heapBytes;
  private final long firstBytes;
  private final SlabPool slabs;
  private final AtomicLong bookedBytes = new AtomicLong();
  private final AtomicInteger bookers = new AtomicInteger();

  /** A lost update only has the next booking look at the heap again. */
  private volatile long budgetBytes;

  /** With no synchronisation: a lost update only moves the verdict by a collection. */
  private int crowdedCollections;

  HeapShare(Heap heap) {
    this.heap = heap;
    this.heapBytes = heap.maxBytes();
    this.slabs = new SlabPool(heapBytes);
    this.firstBytes = Math.min(FIRST_BYTES, heapBytes / FIRST_SHARE_OF_HEAP);
    this.budgetBytes = firstBytes;
  }

  public static HeapShare ofProcess() {
    return OF_PROCESS;
  }

  /** For a simulated client, which must do the same whatever else this JVM holds. */
  public static HeapShare ofEmptyHeap() {
    return new HeapShare(new EmptyHeap(1 << 30, 0, false));
  }

  private record EmptyHeap(long maxBytes, long usedBytes, boolean wasCollected) implements Heap {}

  SlabPool slabs() {
    return slabs;
  }

  long maxBytes() {
    return heapBytes / SHARE_OF_HEAP;
  }

  /** Before a client's first booking. */
  void join() {
    bookers.incrementAndGet();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  void leave(long ownBytes) {
    bookers.decrementAndGet();
    budgetBytes = Math.max(firstBytes, Math.min(budgetBytes, bookedBytes.addAndGet(-ownBytes)));
  }

  /** Says whether a client that has booked {@code ownBytes} gets {@code moreBytes} too. */
  boolean tryBook(long ownBytes, long moreBytes) {
    long total = bookedBytes.addAndGet(moreBytes);
    long budget = budgetBytes;
    if (total <= budget) {
      return true;
    } else if (total <= maxBytes() && heap.usedBytes() < heapBytes / 2) {
      budgetBytes = total;
      return true;
    } else if (ownBytes + moreBytes <= equalPart() && total <= budget + budget / OVERDRAFT_SHARE) {
      return true;
    }
    release(moreBytes);
    return false;
  }

  void release(long bytes) {
    bookedBytes.addAndGet(-bytes);
  }

  /** How much a client that has booked {@code ownBytes} should now leave to the others. */
  long bytesToReturn(long ownBytes) {
    long overdraft = Math.min(MAX_RETURNED_BYTES, bookedBytes.get() - budgetBytes);
    return overdraft <= 0 ? 0 : Math.max(0, Math.min(overdraft, ownBytes - equalPart()));
  }

  private long equalPart() {
    return budgetBytes / Math.max(1, bookers.get());
  }

  /** The JVM would take the slabs back too, but only after collecting in vain for a long time. */
  void giveBackIfCrowded() {
    if (budgetBytes == firstBytes || heap.usedBytes() < heapBytes / 100 * CROWDED_PERCENT) {
      crowdedCollections = 0;
    } else if (heap.wasCollected() && ++crowdedCollections >= CROWDED_COLLECTIONS) {
      crowdedCollections = 0;
      slabs.giveBack();
    }
  }
}
