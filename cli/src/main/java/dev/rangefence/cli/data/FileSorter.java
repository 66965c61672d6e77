package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.cli.data.Stretches.Stretch;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.load.Run;
import dev.rangefence.load.Scratch;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.zip.ZipException;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;

/**
 * Checks files, and sorts them into {@link Run}s. Threads each parse and sort one stretch at a
 * time, so the memory that it takes follows their number, and not a file's size.
 */
final class FileSorter {
  private static final int STRETCH_BYTES = 8 << 20;

  /** What an entry takes on the heap, beside its key and value. */
  private static final int ENTRY_BYTES = 128;

  /** A stretch of short lines, as text, as entries and as what is hashed, and their garbage. */
  private static final long HEAP_PER_THREAD_BYTES = 192 << 20;

  static final int THREADS =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_PER_THREAD_BYTES,
          1,
          Runtime.getRuntime().availableProcessors());

  private final Scratch scratch;
  private final BiFunction<Key, Bytes, Bytes> kept;
  private final Progress progress;
  private final int stretchBytes;

  /**
   * @param hashed its entries, in a form that no other entries have
   */
  private record Sorted(
      Run run,
      int entries,
      int valueBytes,
      ByteBuffer hashed,
      LineSample sample,
      List<ExportEnds.Marks> marks) {}

  /**
   * @param kept what to keep in the place of a key's value
   */
  FileSorter(Scratch scratch, BiFunction<Key, Bytes, Bytes> kept, Progress progress) {
    this(scratch, kept, progress, STRETCH_BYTES);
  }

  FileSorter(
      Scratch scratch, BiFunction<Key, Bytes, Bytes> kept, Progress progress, int stretchBytes) {
    this.scratch = scratch;
    this.kept = kept;
    this.progress = progress;
    this.stretchBytes = stretchBytes;
  }

  /** Yields those of {@code share}, in their order. Several files get their hashes. */
  List<CheckedFile> sort(List<ImportFile> files, Share share) throws IOException {
    List<Integer> own = share.pieces(files.size());
    CheckedFile[] sorted = new CheckedFile[files.size()];
    int threadsEach = Math.max(1, THREADS / own.size());
    share.forEach(
        files.size(),
        THREADS,
        number -> sorted[number] = sort(files.get(number), number, files.size() > 1, threadsEach));
    return own.stream().sorted().map(number -> sorted[number]).toList();
  }

  /**
   * Only a reader of the whole file can name a wrong line, or read entries that do not each begin a
   * line. So such a file is read a second time.
   */
  CheckedFile sort(ImportFile file, int number, boolean hashed, int threads) throws IOException {
    Pass first = new Pass(file, number, hashed, threads);
    try (first) {
      return first.inStretches();
    } catch (IllegalArgumentException | ZipException | CharConversionException _) {
      progress.takeBack(first.entries, first.valueBytes);
      try (Pass pass = new Pass(file, number, hashed, threads)) {
        return pass.asAWhole();
      }
    }
  }

  private Sorted sort(List<Entry> entries, int file, List<ExportEnds.Marks> marks)
      throws IOException {
    int valueBytes = entries.stream().mapToInt(it -> it.value().length()).sum();
    int otherBytes = entries.stream().mapToInt(it -> 2 * Integer.BYTES + it.key().length()).sum();
    ByteBuffer hashed = ByteBuffer.allocate(valueBytes + otherBytes);
    List<Run.Entry> toSort = new ArrayList<>(entries.size());
    LineSample sample = new LineSample();
    for (Entry entry : entries) {
      sample.add(entry);
      hashed.putInt(entry.key().length()).putInt(entry.value().length());
      hashed.put(Raw.array(entry.key())).put(Raw.array(entry.value()));
      toSort.add(new Run.Entry(entry.key(), file, kept.apply(entry.key(), entry.value())));
    }
    Run run = Run.write(toSort, scratch);
    return new Sorted(run, entries.size(), valueBytes, hashed.flip(), sample, marks);
  }

  /** One reading of one file. */
  private final class Pass implements AutoCloseable {
    private final ImportFile file;
    private final int number;
    private final int threads;
    private final ExecutorService pool;
    private final Queue<CompletableFuture<Void>> underWay = new ArrayDeque<>();
    private final MessageDigest ofBytes = DigestUtils.getSha256Digest();
    private final MessageDigest ofEntries = DigestUtils.getSha256Digest();
    private final ExportEnds ends = new ExportEnds();
    private final List<Run> runs = new ArrayList<>();
    private final boolean hashed;
    private final LineSample sample = new LineSample();
    private long entries;
    private long valueBytes;

    /** Stretches are noted in order, but not by the reading thread, since each fills a core. */
    private CompletableFuture<Void> lastNoted = CompletableFuture.completedFuture(null);

    Pass(ImportFile file, int number, boolean hashed, int threads) {
      ImportFile.Opener opener = () -> new DigestInputStream(file.opener().open(), ofBytes);
      this.file = hashed ? new ImportFile(file.name(), opener, file.partial()) : file;
      this.number = number;
      this.hashed = hashed;
      this.threads = threads;
      this.pool = Executors.newFixedThreadPool(threads);
    }

    CheckedFile inStretches() throws IOException {
      try (InputStream in = file.opener().open()) {
        Stretches stretches = new Stretches(Gzip.unpackIfNeeded(in), stretchBytes);
        for (Stretch next = stretches.next(); next != null; next = stretches.next()) {
          Stretch stretch = next;
          begin(() -> parseAndSort(stretch));
        }
      }
      CheckedFile checked = finish();
      if (!file.partial() && ends.lack() != null) {
        throw new IllegalArgumentException(ends.lack());
      }
      return checked;
    }

    private Sorted parseAndSort(Stretch stretch) throws IOException {
      List<ExportEnds.Marks> marks = new ArrayList<>();
      List<Entry> parsed = new ArrayList<>();
      LineReader lines =
          new LineReader(new ByteArrayInputStream(stretch.text(), 0, stretch.length()), marks::add);
      for (Entry entry = lines.next(); entry != null; entry = lines.next()) {
        parsed.add(entry);
      }
      return sort(parsed, number, marks);
    }

    CheckedFile asAWhole() throws IOException {
      List<Entry> held = new ArrayList<>();
      long[] heldBytes = {0};
      IOConsumer<Entry> hold =
          entry -> {
            held.add(entry);
            heldBytes[0] += entry.key().length() + entry.value().length() + ENTRY_BYTES;
            if (heldBytes[0] >= stretchBytes) {
              beginToSort(held);
              heldBytes[0] = 0;
            }
          };
      try {
        file.read(hold.asConsumer(), ImportFile.NOTHING_WRITTEN);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      beginToSort(held);
      return finish();
    }

    private void beginToSort(List<Entry> held) throws IOException {
      List<Entry> some = List.copyOf(held);
      held.clear();
      begin(() -> sort(some, number, List.of()));
    }

    private void begin(IOSupplier<Sorted> job) throws IOException {
      if (underWay.size() == threads) {
        awaitOldest();
      }
      lastNoted =
          lastNoted.thenAcceptBothAsync(
              CompletableFuture.supplyAsync(() -> Uncheck.get(job), pool),
              (_, sorted) -> note(sorted),
              pool);
      underWay.add(lastNoted);
    }

    private CheckedFile finish() throws IOException {
      while (!underWay.isEmpty()) {
        awaitOldest();
      }
      HexFormat hex = HexFormat.of();
      return new CheckedFile(
          entries,
          "the %d lines with hash %s".formatted(entries, hex.formatHex(ofEntries.digest())),
          hashed ? hex.formatHex(ofBytes.digest()) : "",
          sample.marks(),
          List.copyOf(runs));
    }

    private void awaitOldest() throws IOException {
      try {
        underWay.remove().join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof UncheckedIOException failure) {
          throw failure.getCause();
        }
        throw Causes.unchecked(requireNonNull(e.getCause()));
      }
    }

    private void note(Sorted sorted) {
      runs.add(sorted.run());
      sample.addAll(sorted.sample());
      entries += sorted.entries();
      valueBytes += sorted.valueBytes();
      progress.add(sorted.entries(), sorted.valueBytes());
      ofEntries.update(sorted.hashed());
      sorted.marks().forEach(ends::note);
    }

    @Override
    public void close() {
      pool.close();
    }
  }
}
