package dev.rangefence.cli.data;

import dev.rangefence.cli.common.Share;
import dev.rangefence.cli.common.SideBySide;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole file before it writes any of it. A pipe can be read only once, so it is not. */
@Command(name = "import", description = "Write the keys of a JSON Lines file, through the cache.")
public final class ImportCommand extends TargetedCommand {
  /** A slice of an export lies in one or two groups, so it takes many to keep all groups busy. */
  private static final int WRITERS = 64;

  /** Of all writers together. They keep fewer open while writes queue. */
  private static final int MOST_WRITES = 4096;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      defaultValue = "-",
      description =
          "Lines of {\"key\": ..., \"value\": ...}, plain or gzip; - or nothing for standard"
              + " input.")
  private Path file;

  @Option(names = "--if-absent", description = "Leave alone the keys that have a value.")
  private boolean ifAbsent;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try each key (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(names = "--partial", description = "Accept an export whose last line is missing.")
  private boolean partial;

  @Option(names = "--resume", description = "Go on from where an import of this file stopped.")
  private boolean resume;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      converter = Share.Converter.class,
      description =
          "Do only the I-th of N shares of a plain file, in which no key appears twice. Other"
              + " processes do the rest.")
  private @Nullable Share share;

  private final LongAdder leftAlone = new LongAdder();
  private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();

  @Override
  protected void run() throws IOException {
    boolean piped = file.toString().equals("-");
    if (!piped && Files.isRegularFile(file)) {
      importFile(Objects.requireNonNullElse(share, Share.ALL));
    } else if (resume || share != null) {
      throw new IllegalArgumentException("--resume and --share need a file, not a pipe");
    } else {
      try (InputStream in = piped ? System.in : Files.newInputStream(file)) {
        importPipe(piped ? "standard input" : file.toString(), in);
      }
    }
    if (leftAlone.sum() > 0) {
      System.err.println("left alone " + leftAlone + " keys that had a value");
    }
  }

  private void importPipe(String source, InputStream in) throws IOException {
    Progress progress = new Progress("imported", 0);
    LineReader lines = new LineReader(source, in);
    try (BulkWriter writer = BulkWriter.of(target.client(timeout), MOST_WRITES)) {
      lines.forEach(entry -> put(writer, source, entry, progress, () -> {}));
    } catch (BulkWriter.Stopped e) {
      throw stopped("All lines before it are in, and some after it may be.", e);
    } finally {
      progress.report();
    }
    requireEnd(lines.marks(), source, "Its lines are in");
  }

  private void importFile(Share own) throws IOException {
    long startNanos = System.nanoTime();
    List<Slice> slices = Slice.of(file);
    RangefenceClient client = target.client(timeout);
    Path place = Path.of(file + ".import-" + own);
    Bookmarks.State earlier = Bookmarks.read(place).orElse(null);
    Bookmarks.State start =
        resume && earlier != null && earlier.job().equals(job()) ? earlier : check(slices, own);
    if (earlier != null || resume) {
      // Its late write of a key would undo this run's write of a later line.
      LateWrites.outlast(
          earlier == null ? timeout : Duration.ofMillis(earlier.timeoutMillis()), startNanos);
    }
    Bookmarks bookmarks =
        new Bookmarks(
            place,
            new Bookmarks.State(
                job(), timeout.toMillis(), start.entries(), start.distinct(), start.done()));
    Progress progress =
        new Progress("imported", start.entries() - start.done().stream().mapToLong(n -> n).sum());
    List<Slice> mine = slices.stream().filter(slice -> own.has(slice.index())).toList();
    try (bookmarks) {
      SideBySide.run(
          start.distinct() ? mine.stream().map(List::of).toList() : List.of(mine),
          WRITERS,
          inOrder -> {
            try (BulkWriter writer =
                BulkWriter.of(
                    client,
                    start.distinct()
                        ? MOST_WRITES / Math.min(mine.size(), WRITERS)
                        : MOST_WRITES)) {
              for (Slice slice : inOrder) {
                write(writer, slice, start.done().get(slice.index()), bookmarks, progress);
              }
            }
          });
    } catch (BulkWriter.Stopped e) {

      throw stopped("Part of the file is in: run this again with --resume", e);
    } finally {
      progress.report();
    }
    bookmarks.delete();
  }

  /** The client learns the cluster's id from its first link. */
  private String job() throws IOException {
    if (!Waiting.until(timeout, () -> target.access().clusterId().isPresent())) {
      throw new CommandFailure(Exit.REFUSED, "no cache server answers. Nothing was written");
    }
    String cluster = target.access().clusterId().orElseThrow();
    return cluster + " " + Files.size(file) + " " + Files.getLastModifiedTime(file);
  }

  /** Reads this share, and the file's two ends, which show whether an export is whole. */
  private Bookmarks.State check(List<Slice> slices, Share own) throws IOException {
    Map<Integer, Slice.Survey> found = new ConcurrentSkipListMap<>();
    SideBySide.run(
        slices.stream()
            .filter(slice ->
                own.has(slice.index()) || slice.index() == 0 || slice.equals(slices.getLast()))
            .toList(),
        Runtime.getRuntime().availableProcessors(),
        slice -> found.put(slice.index(), slice.survey()));
    List<Slice.Survey> surveys = List.copyOf(found.values());
    requireEnd(
        surveys.stream().flatMap(survey -> survey.marks().stream()).toList(),
        file.toString(),
        "Nothing was written");
    found.keySet().removeIf(index -> !own.has(index));
    return new Bookmarks.State(
        "",
        0,
        found.values().stream().mapToLong(Slice.Survey::entries).sum(),
        share != null || Slice.Survey.ascend(surveys),
        Collections.nCopies(slices.size(), 0L));
  }

  private void write(
      BulkWriter writer, Slice slice, long done, Bookmarks bookmarks, Progress progress)
      throws IOException {
    AtomicLong toSkip = new AtomicLong(done);
    String source = slice.toString();
    slice.read(entry -> {
      if (toSkip.decrementAndGet() < 0) {
        put(writer, source, entry, progress, () -> bookmarks.advance(slice));
      }
    });
  }

  private void put(
      BulkWriter writer, String source, Entry entry, Progress progress, Runnable onceIn) {
    writer.put(
        entry.key(),
        entry.value(),
        ifAbsent ? Condition.ifAbsent() : Condition.always(),
        outcome -> {
          switch (outcome) {
            case WriteOutcome.Committed _ -> {
              progress.add(entry.value().length());
              onceIn.run();
            }
            case WriteOutcome.Conflict _ -> {
              leftAlone.increment();
              onceIn.run();
            }
            case WriteOutcome.Refused no ->
                noteFailure(Exit.REFUSED, source, entry, "refused: " + no.detail());
            case WriteOutcome.Unknown doubt ->
                noteFailure(Exit.UNKNOWN, source, entry, "outcome unknown: " + doubt.detail());
          }
        });
  }

  private void noteFailure(int code, String source, Entry entry, String why) {
    failure.compareAndSet(null, new Failure(code, source + ", line " + entry.line() + ": " + why));
  }

  private CommandFailure stopped(String state, BulkWriter.Stopped cause) {
    Failure first = Objects.requireNonNull(failure.get());
    return new CommandFailure(first.exitCode(), first.why() + ". " + state, cause);
  }

  private void requireEnd(List<String> marks, String source, String state) {
    if (LineReader.lackAnEnd(marks) && !partial) {
      throw new IllegalArgumentException(
          "%s is an export that was cut short. %s. If that was meant, add --partial"
              .formatted(source, state));
    }
  }

  private record Failure(int exitCode, String why) {}
}
