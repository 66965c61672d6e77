package dev.rangefence.verify.history;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every operation of a run in the order noted, with only the latest on the heap. Any thread may use
 * it, and one that records never waits for the disk.
 *
 * <p>The log is cut into pages. An older page moves to a scratch file once none of its writes is
 * open, so that it can no longer change.
 */
final class OperationLog {
  /** About 100 MB. Most scenarios stay below that, and so spend no time on the file. */
  private static final int HEAP_PAGES = 16;

  private static final int PAGE_SIZE = 1 << 16;

  private sealed interface Page {}

  private record OnHeap(List<Operation> operations) implements Page {}

  private record OnDisk(long offset, int bytes, long latestStartNanos) implements Page {}

  private final int pageSize;
  private final Executor disk;
  private final List<Page> pages = new ArrayList<>();

  /** The numbers of the older pages that are still to move. */
  private final Queue<Integer> due = new ArrayDeque<>();

  private final Object fileLock = new Object();
  private @Nullable RandomAccessFile file;
  private int size;

  OperationLog() {
    this(PAGE_SIZE, task -> Thread.ofPlatform().name("history").daemon().start(task));
  }

  OperationLog(int pageSize, Executor disk) {
    this.pageSize = pageSize;
    this.disk = disk;
  }

  /** Returns the place of the first, for {@link #replace}. */
  synchronized int add(List<Operation> more) {
    for (Operation operation : more) {
      if (size % pageSize == 0) {
        turnPage();
      }
      heapPage(size / pageSize).add(operation);
      size = Math.incrementExact(size);
    }
    return size - more.size();
  }

  /** Only for operations that are open. */
  synchronized void replace(int place, List<Operation> ended) {
    for (int i = 0; i < ended.size(); i++) {
      heapPage((place + i) / pageSize).set((place + i) % pageSize, ended.get(i));
    }
  }

  private List<Operation> heapPage(int number) {
    return ((OnHeap) pages.get(number)).operations;
  }

  private void turnPage() {
    pages.add(new OnHeap(new ArrayList<>()));
    if (pages.size() > HEAP_PAGES) {
      due.add(pages.size() - HEAP_PAGES - 1);
    }
    for (int left = due.size(); left > 0; left--) {
      int number = due.remove();
      List<Operation> operations = heapPage(number);
      if (operations.stream().anyMatch(Operation::isOpen)) {
        due.add(number);
      } else {
        disk.execute(() -> moveToDisk(number, operations));
      }
    }
  }

  private void moveToDisk(int number, List<Operation> operations) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      HistoryFile.write(List.of(), operations.size(), operations.stream(), bytes);
      long latest = operations.stream().mapToLong(Operation::startNanos).max().orElseThrow();
      Page page = new OnDisk(append(bytes.toByteArray()), bytes.size(), latest);
      synchronized (this) {
        pages.set(number, page);
      }
    } catch (IOException e) {
      System.getLogger(OperationLog.class.getName())
          .log(Level.WARNING, "a part of the history stays on the heap: " + e);
    }
  }

  private long append(byte[] bytes) throws IOException {
    synchronized (fileLock) {
      long offset = file().length();
      file().seek(offset);
      file().write(bytes);
      return offset;
    }
  }

  /** It has no name, so that even a process that is killed leaves nothing behind. */
  private RandomAccessFile file() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile("rangefence-history", null);
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    return file;
  }

  /** The log as of one moment. Its streams read a page at a time. */
  final class View {
    private final List<Page> fixed;
    private final int count = size;

    private View() {
      fixed =
          pages.stream()
              .map(page -> page instanceof OnHeap(var all) ? new OnHeap(List.copyOf(all)) : page)
              .toList();
    }

    int size() {
      return count;
    }

    /** The operations that began at {@code fromNanos} or later. */
    Stream<Operation> since(long fromNanos) {
      return fixed.stream()
          .flatMap(page ->
              switch (page) {
                case OnHeap(List<Operation> all) -> all.stream();
                case OnDisk stored ->
                    stored.latestStartNanos < fromNanos ? Stream.empty() : read(stored).stream();
              })
          .filter(operation -> operation.startNanos() >= fromNanos);
    }
  }

  synchronized View view() {
    return new View();
  }

  synchronized long pagesOnHeap() {
    return pages.stream().filter(OnHeap.class::isInstance).count();
  }

  private List<Operation> read(OnDisk page) {
    byte[] bytes = new byte[page.bytes];
    try {
      synchronized (fileLock) {
        file().seek(page.offset);
        file().readFully(bytes);
      }
      return HistoryFile.read(new ByteArrayInputStream(bytes), "the scratch file").operations();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
