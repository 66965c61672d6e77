package dev.rangefence.raft.log;

import dev.rangefence.core.internal.Invariant;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.log.Directory.Place;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A Raft log whose commit is one write and one {@code fdatasync} to blocks that the file already
 * has, so it waits for no journal, flush or compaction. One thread changes it, and any may read it.
 *
 * <p>The files form a ring. The next one is made ready in the background, from the oldest if its
 * entries are no longer needed, and otherwise from zeros. If it is late, the current one grows.
 *
 * <p>Nothing durable is ever changed in place. An entry is replaced by writing its index again
 * further on, and a file that has been closed is never appended to. So a crash leaves either a torn
 * last batch or entries that were about to be dropped, and Raft minds neither.
 */
public final class SegmentLog implements Closeable {
  /** Files start this much shorter and grow with the log, so a quiet group takes little room. */
  private static final int STARTER_SHARE = 16;

  private static final int NEEDED_BYTES_PER_SEGMENT_BYTE = 3;

  /** How many full files from before the snapshot are read on opening, for peers that lag. */
  private static final int SEGMENTS_BEFORE_SNAPSHOT = 8;

  private record Overflow(CompletableFuture<Path> next, long bytes) {}

  private final Path folder;
  private final int segmentBytes;
  private final Recycler recycler;
  private final Directory directory = new Directory();
  private final Deque<Segment> segments = new ArrayDeque<>();
  private @Nullable Segment active;
  private int activeBytes;
  private @Nullable CompletableFuture<Path> next;
  private int nextBytes;
  private long lastNumber;
  private long firstNeeded;
  private volatile @Nullable Overflow overflow;

  /**
   * Reads and checks the log from somewhat before {@code snapshotIndex}. What is older is dropped
   * unread, so that the time that this takes does not grow with the log.
   *
   * @throws DamagedException if any of it is wrong or missing, other than its last batch
   */
  public SegmentLog(Path folder, int segmentBytes, long snapshotIndex, Executor background)
      throws IOException {
    this.folder = Folders.create(folder);
    this.segmentBytes = segmentBytes;
    this.recycler = new Recycler(folder, background);
    try {
      for (Path path : Folders.list(folder)) {
        if (Segment.isSegment(path)) {
          segments.add(new Segment(path));
        }
      }
      for (Segment segment : reachingBefore(snapshotIndex)) {
        recover(segment);
      }
      firstNeeded = firstIndex();
      recycler.finish();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** The log may reach further back than it was asked to. */
  public long firstIndex() {
    return directory.firstIndex();
  }

  public long lastIndex() {
    return directory.lastIndex();
  }

  /** The last entry, or the start if there is none. */
  public LogPoint last() {
    synchronized (directory) {
      return pointAt(lastIndex()).orElse(LogPoint.START);
    }
  }

  public Optional<LogPoint> pointAt(long index) {
    return Optional.ofNullable(directory.find(index)).map(it -> new LogPoint(it.term(), index));
  }

  public Optional<LogRecord> read(long index) throws IOException {
    Place place = directory.find(index);
    try {
      return place == null
          ? Optional.empty()
          : Optional.of(place.segment().read(place.offset(), place.size()));
    } catch (ClosedChannelException e) {
      if (directory.find(index) == null) {
        return Optional.empty(); // It was dropped meanwhile.
      }
      throw e;
    }
  }

  /** Whether more than about {@code bytes} of entries follow the one at {@code index}. */
  public boolean isFollowedBy(long index, int bytes) {
    Place place = directory.find(index);
    Place last = directory.find(lastIndex());
    if (place == null || last == null) {
      return false;
    }
    long filesApart = last.segment().number - place.segment().number;
    return filesApart > 1
        || filesApart * place.segment().end() + last.offset() - place.offset() > bytes;
  }

  /**
   * Has the operating system load about {@code bytes} of entries, from {@code index} on. Returns
   * the index after them.
   */
  public long preload(long index, long bytes) throws IOException {
    long next = index;
    long left = bytes;
    Place place = directory.find(next);
    while (place != null && left > 0) {
      Place first = place;
      int end = first.offset();
      while (place != null && place.segment().equals(first.segment()) && left > 0) {
        end = place.offset() + place.size();
        left -= place.size();
        place = directory.find(++next);
      }
      first.segment().preload(first.offset(), end);
    }
    return next;
  }

  public List<LogRecord> controlRecords() throws IOException {
    List<LogRecord> records = new ArrayList<>();
    for (long index = firstIndex(); index <= lastIndex(); index++) {
      Place place = directory.find(index);
      if (place != null && place.control()) {
        records.add(place.segment().read(place.offset(), place.size()));
      }
    }
    return records;
  }

  /** Adds {@code batch}, atomically and durably. After a failure the log must be closed. */
  public void append(List<LogRecord> batch) throws IOException {
    Invariant.check(batch.getFirst().index() == lastIndex() + 1, "the log has no gaps");
    Segment segment = segmentFor(Framing.sizeOf(batch));
    int offset = segment.end();
    segment.append(batch);
    for (LogRecord record : batch) {
      directory.put(record, segment, offset);
      offset += Framing.sizeOf(record);
    }
    if (next == null && segment.end() > activeBytes / 2) {
      prepareNext();
    }
    overflow = next == null ? null : new Overflow(next, segment.end() - activeBytes);
  }

  /** What {@code batch} takes on the disk beyond its records' data. */
  public static int overheadBytes(List<LogRecord> batch) {
    int bytes = Framing.sizeOf(batch);
    for (LogRecord record : batch) {
      bytes -= record.data().remaining();
    }
    return bytes;
  }

  /** How far the last file has outgrown its size, while the next is not ready. Any thread. */
  public long overflowBytes() {
    Overflow now = overflow;
    return now == null || now.next().isDone() ? 0 : now.bytes();
  }

  /** Drops the entries after {@code index}. This becomes durable with the next append. */
  public void dropAfter(long index) {
    directory.dropAfter(index);
  }

  /** Says that the entries before {@code index} are no longer needed. */
  public void dropBefore(long index) throws IOException {
    if (index > lastIndex() + 1) {
      restartAt(index);
    }
    firstNeeded = index;
    // The ring will need about as many files again before it is next cut.
    for (long spare = unneededSegments(); spare > segments.size() - spare + 1; spare--) {
      recycler.delete(retireOldest());
    }
  }

  /** Empties the log, so that its next entry is {@code index}. */
  public void restartAt(long index) throws IOException {
    directory.restartAt(index);
    active = null;
    if (next != null) {
      segments.add(takeNext(next));
    }
    // From the newest, so that what a crash leaves is a log that once was.
    while (!segments.isEmpty()) {
      delete(segments.getLast());
    }
    recycler.finish();
  }

  @Override
  public void close() throws IOException {
    recycler.stop();
    for (Segment segment : segments) {
      segment.close();
    }
  }

  /** The newest segments, in order. Any such run is a log, as it would be after a cut. */
  private List<Segment> reachingBefore(long index) throws IOException {
    List<Segment> chosen = new ArrayList<>();
    long bytesLeft = (long) SEGMENTS_BEFORE_SNAPSHOT * segmentBytes;
    boolean reached = false;
    for (Segment segment : segments.reversed()) {
      if (bytesLeft <= 0) {
        break;
      }
      chosen.add(segment);
      bytesLeft -= reached ? Files.size(segment.path) : 0;
      reached = reached || segment.startsBy(index);
    }
    return chosen.reversed();
  }

  private void recover(Segment segment) throws IOException {
    lastNumber = segment.number;
    List<Long> missing = new ArrayList<>();
    segment.scan((record, offset) -> {
      if (!directory.isEmpty() && record.index() > lastIndex() + 1) {
        missing.add(lastIndex() + 1);
      }
      directory.put(record, segment, offset);
    });
    if (!missing.isEmpty()) {
      throw new DamagedException(folder, "entry " + missing.getFirst() + " is missing");
    }
    if (segment.end() == 0) {
      delete(segment);
    }
  }

  private Segment segmentFor(int bytes) throws IOException {
    if (active == null) {
      active = new Segment(Segment.newPath(folder, ++lastNumber));
      activeBytes = segmentBytes / STARTER_SHARE;
      segments.add(active);
      Folders.sync(folder);
    } else if (active.end() + bytes > activeBytes && next != null && next.isDone()) {
      active = takeNext(next);
      activeBytes = nextBytes;
      segments.add(active);
    }
    return active;
  }

  private void prepareNext() throws IOException {
    Place first = directory.find(Math.min(firstNeeded, lastIndex()));
    long neededBytes =
        segments.stream().skip(unneededSegments()).mapToLong(Segment::end).sum()
            - (first == null ? 0 : first.offset());
    nextBytes =
        Math.clamp(
            neededBytes / NEEDED_BYTES_PER_SEGMENT_BYTE,
            segmentBytes / STARTER_SHARE,
            segmentBytes);
    Path reused = unneededSegments() > 0 ? retireOldest() : null;
    next = recycler.prepare(Segment.newPath(folder, ++lastNumber), nextBytes, reused);
  }

  private Segment takeNext(CompletableFuture<Path> prepared) throws IOException {
    next = null;
    return new Segment(recycler.await(prepared));
  }

  /** Counts the segments, oldest first, that come before the one with the first needed entry. */
  private long unneededSegments() {
    Place needed = directory.find(Math.min(firstNeeded, lastIndex()));
    return needed == null
        ? 0
        : segments.stream().takeWhile(segment -> !segment.equals(needed.segment())).count();
  }

  private Path retireOldest() throws IOException {
    Segment oldest = segments.removeFirst();
    directory.drop(oldest);
    oldest.close();
    return oldest.path;
  }

  private void delete(Segment segment) throws IOException {
    segments.remove(segment);
    segment.close();
    recycler.delete(segment.path);
  }
}
