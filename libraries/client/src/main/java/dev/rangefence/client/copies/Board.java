package dev.rangefence.client.copies;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Publishes what becomes of this process's read leases, so that others on its host can keep copies
 * under them (U1). They answer nothing, so none can delay a write. Any thread may call it.
 *
 * <p>It is a ring of notices. Each has its number and a checksum, so a reader needs no lock and no
 * order of memory to tell a new notice from an old or half-written one. A notice names a ticket,
 * which is a serial number, and so shows nothing of a key. docs/internals/board.md has the format.
 */
public final class Board {
  public static final int NOTICES = 8192;
  public static final int NOTICE_BYTES = 40;

  static final int ALL_ENDED = 0;
  static final int RECALLED = 1;
  static final int EXTENDED = 2;

  /** Only a recall frees a ticket, so past this many all are ended. They take 20 MB. */
  static final int MAX_TICKETS = 1 << 18;

  /** Every reply extends its term, and readers must go through all notices. */
  private static final long LEAST_EXTENSION_MILLIS = 200;

  /** Where the notices go. */
  public interface Sheet {
    /** Returns only once readers see these bytes, or can no longer use the board. */
    void write(int offset, byte[] bytes);
  }

  /** An answer is storage's latest until its ticket is recalled, or its term lapses or ends. */
  public record Sublease(long ticket, long term, long untilMonotonicMillis, long untilWallMillis) {}

  private final Sheet sheet;
  private final ByteBuffer notice =
      ByteBuffer.allocate(NOTICE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final CRC32 checksum = new CRC32();
  private final Map<Integer, Long> ticketsByHash = new HashMap<>();
  private long lastSerial;
  private volatile long position;

  /** Fills the ring once, so that the place of the next notice always has that of a lap ago. */
  public Board(Sheet sheet) {
    this.sheet = sheet;
    ByteBuffer lap = ByteBuffer.allocate(NOTICES * NOTICE_BYTES);
    for (int number = 0; number < NOTICES; number++) {
      lap.put(encode(number, ALL_ENDED, 0, 0, 0));
    }
    sheet.write(0, lap.array());
    position = NOTICES;
  }

  /** The next notice's number. A sublease that is given later ends only by notices from here on. */
  public long position() {
    return position;
  }

  /**
   * A recall takes the leases off the copies before it comes here. So either the search finds no
   * lease, or the recall finds the ticket.
   *
   * @param search gives the term under which the copy is leased now, if it is
   */
  synchronized @Nullable Sublease sublet(int keyHash, Supplier<@Nullable LeaseTerm> search) {
    LeaseTerm term = search.get();
    if (term == null) {
      return null;
    }
    if (term.boardSerial == 0) {
      term.boardSerial = ++lastSerial;
      term.board = this;
    }
    if (term.hasEnded()) {
      return null; // It may have ended before it knew of this board.
    }
    if (ticketsByHash.size() >= MAX_TICKETS) {
      endAll();
    }
    return new Sublease(
        ticketsByHash.computeIfAbsent(keyHash, hash -> ++lastSerial),
        term.boardSerial,
        monotonicMillis(term.deadlineNanos()),
        term.deadlineMillis());
  }

  /** Before the recall is acknowledged. */
  synchronized void recall(int[] keyHashes) {
    for (int hash : keyHashes) {
      Long ticket = ticketsByHash.get(hash);
      if (ticket != null) {
        publish(RECALLED, ticket, 0, 0);
        ticketsByHash.remove(hash);
      }
    }
  }

  /** On the term's loop, which has published the recalls that came before this reply (R4). */
  void extended(LeaseTerm term) {
    long until = monotonicMillis(term.deadlineNanos());
    if (until >= term.shownUntilMillis + LEAST_EXTENSION_MILLIS) {
      term.shownUntilMillis = until;
      synchronized (this) {
        publish(EXTENDED, term.boardSerial, until, term.deadlineMillis());
      }
    }
  }

  /** Ends every sublease, as when a link has closed or a user has lost a right. */
  public synchronized void endAll() {
    publish(ALL_ENDED, 0, 0, 0);
    ticketsByHash.clear();
  }

  /** Gives no sublease in between. Takes what puts the sheet out of use. */
  public synchronized void endAllAndThen(Runnable close) {
    endAll();
    close.run();
  }

  public static long monotonicMillis(long nanos) {
    return Math.floorDiv(nanos, 1_000_000);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  private void publish(int kind, long subject, long monotonicMillis, long wallMillis) {
    int offset = (int) (position % NOTICES) * NOTICE_BYTES;
    sheet.write(offset, encode(position, kind, subject, monotonicMillis, wallMillis));
    position++;
  }

  private byte[] encode(long number, int kind, long subject, long monotonic, long wall) {
    notice.clear().putLong(number).putLong(subject).putLong(monotonic).putLong(wall).putInt(kind);
    checksum.reset();
    checksum.update(notice.array(), 0, notice.position());
    return notice.putInt((int) checksum.getValue()).array();
  }
}
