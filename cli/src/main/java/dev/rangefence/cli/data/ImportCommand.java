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
 * Checks a whole file before it writes any of it. A pipe can be read only once. With no flag it is
 * a {@link Load}. In an open cluster no rule can tell a deleted key from one that never was, so
 * there the user must choose between two kinds of ordinary writes. A line that has a version is
 * written only over that version, so an old export undoes nothing.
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

  @Option(
      names = "--if-absent",
      description = "Write into an open cluster, and leave alone the keys that have a value.")
  private boolean ifAbsent;

  @Option(
      names = "--overwrite",
      description =
          "Write into an open cluster, and replace values. A line with a version replaces only"
              + " that version.")
  private boolean overwrite;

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
      description = "Where to sort the keys and values (default: the temporary folder).")
  private Path scratchFolder;

  private @Nullable RangefenceClient client;
  private boolean begun;
  private long leftAlone;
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
    if (ifAbsent && overwrite) {
      throw new IllegalArgumentException("give either --if-absent or --overwrite, not both");
    }
    Path path = paths.getFirst();
    if (paths.size() > 1 || !share.equals(Share.ALL)) {
      loadSeveral();
    } else if (isRegular(path)) {
      checkAndWrite(input(path));
    } else if (overwrite) {
      write(input(path), 0, _ -> true);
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
    if (ifAbsent || overwrite) {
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

  /** For when a pipe's end must be seen before its start is written. */
  private void checkAndWriteCopyOf(ImportFile pipe) throws IOException {
    Path scratch = Files.createTempFile(scratchFolder(), "rangefence-import-", "");
    try (FileChannel copy = FileChannel.open(scratch, READ, WRITE, DELETE_ON_CLOSE);
        InputStream in = pipe.opener().open()) {
      in.transferTo(Channels.newOutputStream(copy));
      checkAndWrite(
          new ImportFile(
              pipe.name(),
              () -> CloseShieldInputStream.wrap(Channels.newInputStream(copy.position(0))),
              partial));
    }
  }

  private void checkAndWrite(ImportFile input) throws IOException {
    if (!ifAbsent && !overwrite) {
      load(List.of(input));
      return;
    }
    long total = input.read(this::conditionOf, NOTHING_WRITTEN);
    if (write(input, total, input.lastLines(total, NOTHING_WRITTEN)) != total) {
      throw new CommandFailure(Exit.UNKNOWN, input.changed());
    }
  }

  /** Refuses a line whose version could not protect its key. */
  private Condition conditionOf(Entry entry) {
    Version version = entry.version();
    if (version == null) {
      return overwrite ? Condition.always() : Condition.ifAbsent();
    }
    String cluster = entry.cluster();
    if (cluster != null && !cluster.equals(clusterId())) {
      throw new IllegalArgumentException(
          ("line %d has a version of the cluster %s, which says nothing of this one's keys. Found"
                  + " a cluster from the file, or %s")
              .formatted(entry.line(), cluster, WITHOUT_VERSIONS));
    } else if (ifAbsent && !version.isAbsent()) {
      throw new IllegalArgumentException(
          ("line %d has a version, so its key is absent only if it has been deleted since. Use"
                  + " --overwrite for the keys that are unchanged, or %s")
              .formatted(entry.line(), WITHOUT_VERSIONS));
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
              + ". Add --if-absent to keep the values that it has, or --overwrite to replace them."
              + " A line with no version then brings back a key that was deleted. To found a"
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
    client(); // So that a cluster which is out of reach is a refusal, and no doubt.
    try (Receipts receipts = new Receipts()) {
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
    String flagToGoOn = overwrite ? "--overwrite" : "--if-absent";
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
        throw new CommandFailure(Exit.REFUSED, failure + ". " + NOTHING_WRITTEN, e);
      }
      throw new CommandFailure(
          Exit.UNKNOWN,
          failure == null
              ? e.getMessage() + ". Some lines may be in. Go on with " + flagToGoOn
              : failure
                  + ". All lines before it are in, and some after it may be. Go on from there with "
                  + flagToGoOn,
          e);
    } finally {
      progress.report();
      if (leftAlone > 0) {
        System.err.println("left alone " + leftAlone + " keys that had a value");
      }
    }
  }

  private void note(Entry entry, WriteOutcome outcome, Progress progress, Receipts receipts) {
    switch (outcome) {
      case WriteOutcome.Committed done -> {
        progress.add(entry.value().length());
        receipts.note(entry, done.version());
      }
      case WriteOutcome.Conflict _ when entry.version() == null -> leftAlone++;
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
