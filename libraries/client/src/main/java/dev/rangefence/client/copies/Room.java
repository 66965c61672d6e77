package dev.rangefence.client.copies;

import java.util.OptionalLong;

/**
 * The memory that one table may take: a fixed limit, or its booking on the {@link HeapShare}. On
 * the loop.
 */
public final class Room {
  private static final int ANSWERS_PER_LOOK_AT_HEAP = 64;
  private static final long NEARLY_FIRST_BYTES = HeapShare.FIRST_BYTES / 16 * 15;

  private final HeapShare share;
  private final boolean grows;
  private long bytes;
  private boolean joined;
  private int answers;
  private boolean refused;

  /** With no limit, it starts from nothing and grows. */
  public Room(HeapShare share, OptionalLong limitBytes) {
    this.share = share;
    this.grows = limitBytes.isEmpty();
    this.bytes = limitBytes.orElse(0);
  }

  long bytes() {
    return bytes;
  }

  /** It never has more. */
  long maxBytes() {
    return grows ? share.maxBytes() : bytes;
  }

  /** What the table should expect of keys and small values, whose arrays a collector does move. */
  long cellBytes() {
    return grows ? Math.min(HeapShare.FIRST_BYTES, maxBytes()) : bytes;
  }

  SlabPool slabs() {
    return share.slabs();
  }

  /** By what factor it may yet grow for keys that recur, or 0 if that is not the question now. */
  float scope() {
    return grows && !refused && bytes > NEARLY_FIRST_BYTES ? (float) maxBytes() / bytes : 0;
  }

  /** Takes whether the key that needs the room has been read several times lately. */
  boolean tryGrow(long moreBytes, boolean recurring) {
    if (grows && !joined) {
      joined = true;
      share.join();
    }
    boolean grown =
        grows
            && (recurring || bytes + moreBytes <= HeapShare.FIRST_BYTES)
            && share.tryBook(bytes, moreBytes);
    bytes += grown ? moreBytes : 0;
    refused = recurring ? !grown : refused;
    return grown;
  }

  /** For each answer. It shrinks if others need the memory more. */
  void review() {
    long returned = grows ? share.bytesToReturn(bytes) : 0;
    if (returned > 0) {
      share.release(returned);
      bytes -= returned;
    }
    if (grows && ++answers % ANSWERS_PER_LOOK_AT_HEAP == 0) {
      share.giveBackIfCrowded();
    }
  }

  /** The table is empty. */
  void vacate() {
    if (joined) {
      joined = false;
      share.leave(bytes);
      bytes = 0;
    }
  }
}
