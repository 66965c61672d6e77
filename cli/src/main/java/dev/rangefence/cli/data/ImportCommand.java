package dev.rangefence.cli.data;

import static dev.rangefence.cli.data.ImportFile.NOTHING_WRITTEN;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.cli.common.FileFailures;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.RefusedException;
import dev.rangefence.client.WriteException;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.load.Loader;
import dev.rangefence.load.Scratch;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks a whole file before it writes any of it. With no flag it is a {@link Load}, and with
 * {@code --overwrite} it makes ordinary writes in an open cluster. A line that has a version is
 * written only over that version, so an old export undoes nothing. Other lines are written only
 * once ({@link ImportMark}).
 */
@Command(
    name = "import",
    description =
        "Found a cluster from a JSON Lines file, or write the file's keys into an open one.")
public final class ImportCommand extends TargetedCommand {
  private static final String WITHOUT_VERSIONS =
      "keep only \"key\" and \"value\" in the lines that are to undo later changes";

  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      defaultValue = "-",
      description =
          "Lines of {\"key\": ..., \"value\": ...}, plain or gzip; - or nothing for standard"
              + " input. Several files, with no key in two of them, found a cluster side by side.")
  private List<Path> paths;

  /** It is only refused, with the reason. */
  @Option(names = "--if-absent", hidden = true)
  private boolean ifAbsent;

  @Option(
      names = "--overwrite",
      description =
          "Write into an open cluster, and replace values. A line with a version replaces only"
              + " that version.")
  private boolean overwrite;

  @Option(
      names = "--again",
      description =
          "With --overwrite, write lines that were imported before, and so undo later changes and"
              + " deletes of their keys.")
  private boolean again;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try each key (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(names = "--partial", description = "Accept empty input, or an export that lacks lines.")
  private boolean partial;

  @Option(
      names = "--share",
      paramLabel = "K/N",
      converter = Share.Converter.class,
      description = "Be the Kth of N processes that divide the files among them.")
  private Share share = Share.ALL;

  @Option(names = "--compression", description = "Compress the values.")
  private boolean compression;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where to keep temporary files (default: the temporary folder).")
  private Path scratchFolder;

  private @Nullable RangefenceClient client;
  private final ImportMark mark = new ImportMark();
  private @Nullable Boolean fronts;
  private boolean begun;
  private long outdated;
  private int firstOutdatedLine;
  private @Nullable String failure;

  public ImportCommand() {
    this(null);
  }

  /** With no client, it connects to its target once it needs to. */
  ImportCommand(@Nullable RangefenceClient client) {
    this.client = client;
  }

  @Override
  protected void run() throws IOException {
    target.requireNamed();
    if (ifAbsent) {
      throw new CommandFailure(
          Exit.REFUSED,
          "--if-absent would bring back deleted keys, which look like keys that never were. "
              + NOTHING_WRITTEN
              + ". Import only the lines that are to be written, with --overwrite");
    } else if (again && !overwrite) {
      throw new IllegalArgumentException("--again needs --overwrite");
    }
    Path path = paths.getFirst();
    if (paths.size() > 1 || !share.equals(Share.ALL)) {
      loadSeveral();
    } else if (isRegular(path)) {
      checkAndWrite(input(path));
    } else {
      checkAndWriteCopyOf(input(path));
    }
    if (outdated > 0) {
      throw new CommandFailure(
          Exit.NO,
          ("left out %d of the lines, first line %d, whose keys have been written or deleted since"
                  + " their \"version\", also if that was by an earlier import. Any others are in")
              .formatted(outdated, firstOutdatedLine));
    }
  }

  private ImportFile input(Path path) {
    return isPiped(path)
        ? new ImportFile("standard input", () -> System.in, partial)
        : new ImportFile(path.toString(), () -> Files.newInputStream(path), partial);
  }

  private void loadSeveral() throws IOException {
    if (overwrite) {
      throw new IllegalArgumentException(
          "several files and --share only found a cluster. In an open one, run an import for each"
              + " file");
    } else if (paths.size() > Loader.MAX_PIECES || share.of() > paths.size()) {
      throw new IllegalArgumentException(
          "give at most " + Loader.MAX_PIECES + " files, and at least one for each share");
    }
    for (Path path : paths) {
      if (!isRegular(path)) {
        String why =
            share.equals(Share.ALL)
                ? ""
                : "Each share reads all the files, to tell that they are one source. ";
        throw new IllegalArgumentException(path + " is not a file. " + why + NOTHING_WRITTEN);
      }
    }
    load(paths.stream().map(this::input).toList());
  }

  private Path scratchFolder() {
    if (!Files.isDirectory(scratchFolder)) {
      throw new IllegalArgumentException(
          scratchFolder + " is not a folder: give --scratch one. " + NOTHING_WRITTEN);
    }
    return scratchFolder;
  }

  private RangefenceClient client() {
    if (client == null) {
      client = target.client(timeout, it -> it.compression(compression));
    }
    return client;
  }

  /** A pipe can be read only once. */
  private void checkAndWriteCopyOf(ImportFile pipe) throws IOException {
    Path scratch = Files.createTempFile(scratchFolder(), "rangefence-import-", "");
    try (FileChannel copy = FileChannel.open(scratch, READ, WRITE, DELETE_ON_CLOSE);
        InputStream in = pipe.opener().open()) {
      if (overwrite) {
        client(); // The lines are meant for the cluster that is there now.
      }
      try {
        in.transferTo(Channels.newOutputStream(copy));
      } catch (IOException e) {
        throw FileFailures.naming(pipe.name(), e);
      }
      checkAndWrite(
          new ImportFile(
              pipe.name(),
              () -> CloseShieldInputStream.wrap(Channels.newInputStream(copy.position(0))),
              partial));
    }
  }

  private void checkAndWrite(ImportFile input) throws IOException {
    if (!overwrite) {
      load(List.of(input));
      return;
    }
    long total = input.read(this::check, NOTHING_WRITTEN);
    Predicate<Entry> lastLines = input.lastLines(total, scratchFolder(), NOTHING_WRITTEN);
    mark.set(client(), again);
    if (write(input, total, lastLines) != total) {
      throw new CommandFailure(Exit.UNKNOWN, input.changed());
    }
  }

  private void check(Entry entry) {
    if (Fronted.hasPrefix(entry.key()) && frontsTables()) {
      throw new IllegalArgumentException(
          "line %d has a key under sql/, which this cluster keeps for fronted tables"
              .formatted(entry.line()));
    }
    conditionOf(entry);
    mark.note(entry);
  }

  /** A user who may not ask finds out when the key is written. */
  private boolean frontsTables() {
    if (fronts == null) {
      fronts = target.admin().fronts().exceptionally(_ -> false).join();
    }
    return fronts;
  }

  /** Refuses a line whose version could not protect its key. */
  private Condition conditionOf(Entry entry) {
    Version version = entry.version();
    if (version == null) {
      return Condition.always();
    }
    String cluster = entry.cluster();
    if (cluster != null && !cluster.equals(clusterId())) {
      throw new IllegalArgumentException(
          ("line %d has a version of the cluster %s, which says nothing of this one's keys. Found"
                  + " a cluster from the file, or %s")
              .formatted(entry.line(), cluster, WITHOUT_VERSIONS));
    }
    return Condition.ifVersion(version);
  }

  /** The client comes first, since it finds the cluster. */
  private String clusterId() {
    client();
    return target.access().clusterId().orElse("");
  }

  private void requireNoOpenCluster() {
    if (Load.isTooLate(target)) {
      throw new CommandFailure(
          Exit.REFUSED,
          "the cluster is open, so applications may have changed or deleted the file's keys. "
              + NOTHING_WRITTEN
              + ". Add --overwrite to write its lines all the same. A line with no version then"
              + " replaces its key's value, or brings the key back. To found a"
              + " cluster from the file, leave out 'rangefence create', or use 'rangefence cluster"
              + " up --closed'");
    }
  }

  private void load(List<ImportFile> files) throws IOException {
    try (Scratch sorted = new Scratch(scratchFolder())) {
      FileLoad load = new FileLoad(files, share, compression, sorted);
      requireNoOpenCluster();
      load.run(target, timeout);
    } catch (Scratch.Unwritable e) {
      throw new CommandFailure(
          Exit.REFUSED,
          "%s. %s. Give --scratch a folder with room for all keys and values"
              .formatted(e.getMessage(), NOTHING_WRITTEN),
          e);
    }
  }

  private long write(ImportFile input, long total, Predicate<Entry> counts) throws IOException {
    try (Receipts receipts = new Receipts(scratchFolder())) {
      long entries = write(input, total, counts, receipts);
      try {
        receipts.requireKept(client());
      } catch (WriteException | IOException | UncheckedIOException e) {
        throw new CommandFailure(
            Exit.UNKNOWN,
            "every write has ended, but it is unknown whether storage still has them all: "
                + e.getMessage(),
            e);
      }
      return entries;
    }
  }

  private long write(ImportFile input, long total, Predicate<Entry> counts, Receipts receipts)
      throws IOException {
    Progress progress = new Progress("imported", total);
    try (BulkWriter writer = BulkWriter.of(client())) {
      return input.read(
          entry -> {
            if (Fronted.isOwnKey(entry.key())) {
              System.err.println(
                  "left out line %d, the mark of fronted tables: 'rangefence front add' writes that"
                      .formatted(entry.line()));
            } else if (counts.test(entry)) {
              writer.put(
                  entry.key(),
                  entry.value(),
                  conditionOf(entry),
                  end -> note(entry, end, progress, receipts));
              if (!begun) {
                writer.close(); // The first goes alone, so that a refusal is known to be total.
                begun = true;
              }
            }
          },
          "The lines before that are in");
    } catch (RuntimeException | IOException e) {
      // A write that fails while the writer closes matters more than the bad line that closed it.
      if (failure == null && e instanceof IllegalArgumentException wrongInput) {
        throw begun
            ? new CommandFailure(Exit.UNKNOWN, String.valueOf(e.getMessage()), e)
            : wrongInput;
      }
      if (!begun && e instanceof IOException unreadable) {
        throw FileFailures.naming(input.name(), unreadable);
      }
      if (!begun && e.getCause() instanceof RefusedException) {
        mark.takeBack(client());
        throw new CommandFailure(Exit.REFUSED, failure + ". " + NOTHING_WRITTEN, e);
      }
      throw new CommandFailure(
          Exit.UNKNOWN,
          failure == null
              ? e.getMessage() + ". Some lines may be in, and their keys may change from now on"
              : failure
                  + ". All lines before it are in, and some after it may be. Go on with a file of"
                  + " the lines from there on, and --again",
          e);
    } finally {
      progress.report();
    }
  }

  private void note(Entry entry, WriteOutcome outcome, Progress progress, Receipts receipts) {
    switch (outcome) {
      case WriteOutcome.Committed done -> {
        progress.add(entry.value().length());
        receipts.note(entry, done.version());
      }
      case WriteOutcome.Conflict _ -> {
        firstOutdatedLine = outdated == 0 ? entry.line() : firstOutdatedLine;
        outdated++;
      }
      case WriteOutcome.Refused no -> noteFailure(entry, "refused: " + no.detail());
      case WriteOutcome.Unknown doubt -> noteFailure(entry, "outcome unknown: " + doubt.detail());
    }
  }

  private void noteFailure(Entry entry, String why) {
    if (failure == null) {
      failure = "line " + entry.line() + ": " + why;
    }
  }

  private static boolean isPiped(Path path) {
    return path.toString().equals("-");
  }

  private static boolean isRegular(Path path) {
    return !isPiped(path) && Files.isRegularFile(path);
  }
}
