package dev.rangefence.cli.data;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks a whole file before it writes any of it. A pipe can be read only once. Unless told what to
 * do with keys that exist, it writes nothing if one does: the file may be older than their values.
 * Only --overwrite ever replaces a value, since a key may get one after that check. With neither
 * flag it also leaves out each key whose delete the cluster remembers.
 */
@Command(name = "import", description = "Write the keys of a JSON Lines file, through the cache.")
public final class ImportCommand extends TargetedCommand {
  private static final String NOTHING_WRITTEN = "Nothing was written";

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

  @Option(names = "--overwrite", description = "Replace the values of the keys that have one.")
  private boolean overwrite;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try each key (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(names = "--partial", description = "Accept empty input, or an export that lacks lines.")
  private boolean partial;

  private @Nullable RangefenceClient client;
  private long leftAlone;
  private int firstLeftAlone;
  private long leftDeleted;
  private int firstLeftDeleted;
  private @Nullable String failure;

  /** Opens the input from its start. */
  private interface Input {
    InputStream open() throws IOException;
  }

  public ImportCommand() {
    this(null);
  }

  /** With no client, it connects to its target once it needs to. */
  ImportCommand(@Nullable RangefenceClient client) {
    this.client = client;
  }

  @Override
  protected void run() throws IOException {
    if (ifAbsent && overwrite) {
      throw new IllegalArgumentException("give either --if-absent or --overwrite, not both");
    }
    Input given = () -> isPiped() ? System.in : Files.newInputStream(file);
    if (!isPiped() && Files.isRegularFile(file)) {
      checkAndWrite(given);
    } else if (overwrite) {
      write(given, 0, _ -> true);
    } else {
      checkAndWriteCopyOf(given);
    }
    if (leftDeleted > 0) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the key of line %d was deleted while this ran or shortly before, and stays so. All lines are in, except the %d whose keys were, and %d whose keys got a value. To bring deleted keys back, add --if-absent"
              .formatted(firstLeftDeleted, leftDeleted, leftAlone));
    }
    if (leftAlone > 0 && !ifAbsent) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the key of line %d got a value while this ran, and keeps it. All lines are in, except the %d whose keys did"
              .formatted(firstLeftAlone, leftAlone));
    }
  }

  private RangefenceClient client() {
    if (client == null) {
      client = target.client(timeout);
    }
    return client;
  }

  /** For when a pipe's end must be seen before its start is written. */
  private void checkAndWriteCopyOf(Input pipe) throws IOException {
    Path scratch = Files.createTempFile("rangefence-import-", "");
    try (FileChannel copy = FileChannel.open(scratch, READ, WRITE, DELETE_ON_CLOSE);
        InputStream in = pipe.open()) {
      in.transferTo(Channels.newOutputStream(copy));
      checkAndWrite(() -> CloseShieldInputStream.wrap(Channels.newInputStream(copy.position(0))));
    }
  }

  private void checkAndWrite(Input input) throws IOException {
    long total = read(input, _ -> {}, NOTHING_WRITTEN);
    Predicate<Entry> counts = _ -> true;
    if (!overwrite) {
      // A run that stops then leaves no value that the file replaces, for --if-absent to keep.
      LastLines last = new LastLines(total);
      read(input, last::note, NOTHING_WRITTEN);
      counts = last::isLast;
    }
    if (!ifAbsent && !overwrite && !NewKeys.isEmpty(client())) {
      NewKeys keys = new NewKeys(client());
      read(input, keys::require, NOTHING_WRITTEN);
      keys.finish();
    }
    if (write(input, total, counts) != total) {
      throw new CommandFailure(Exit.UNKNOWN, file + " changed while it was being imported");
    }
  }

  private long write(Input input, long total, Predicate<Entry> counts) throws IOException {
    try (Receipts receipts = new Receipts()) {
      long entries = write(input, total, counts, receipts);
      try {
        receipts.requireKept(client());
      } catch (WriteException | IOException e) {
        throw new CommandFailure(
            Exit.UNKNOWN,
            "every write has ended, but it is unknown whether storage still has them all: "
                + e.getMessage(),
            e);
      }
      return entries;
    }
  }

  private long write(Input input, long total, Predicate<Entry> counts, Receipts receipts)
      throws IOException {
    String flagToGoOn = overwrite ? "--overwrite" : "--if-absent";
    Progress progress = new Progress("imported", total);
    try (BulkWriter writer = BulkWriter.of(client())) {
      return read(
          input,
          entry -> {
            if (counts.test(entry)) {
              put(writer, entry, end -> note(entry, end, progress, receipts));
            }
          },
          "The lines before that are in");
    } catch (RuntimeException | IOException e) {
      // A write that fails while the writer closes matters more than the bad line that closed it.
      if (failure == null && e instanceof IllegalArgumentException wrongInput) {
        throw wrongInput;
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
      if (leftDeleted > 0) {
        System.err.println("left out " + leftDeleted + " keys that were deleted");
      }
    }
  }

  private void put(BulkWriter writer, Entry entry, Consumer<WriteOutcome> onEnd) {
    if (overwrite || ifAbsent) {
      Condition condition = overwrite ? Condition.always() : Condition.ifAbsent();
      writer.put(entry.key(), entry.value(), condition, onEnd);
    } else {
      writer.putIfNew(entry.key(), entry.value(), onEnd);
    }
  }

  private void note(Entry entry, WriteOutcome outcome, Progress progress, Receipts receipts) {
    switch (outcome) {
      case WriteOutcome.Committed done -> {
        progress.add(entry.value().length());
        receipts.note(entry, done.version());
      }
      case WriteOutcome.Conflict met when met.current().isAbsent() -> {
        firstLeftDeleted = leftDeleted == 0 ? entry.line() : firstLeftDeleted;
        leftDeleted++;
      }
      case WriteOutcome.Conflict _ -> {
        firstLeftAlone = leftAlone == 0 ? entry.line() : firstLeftAlone;
        leftAlone++;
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

  private boolean isPiped() {
    return file.toString().equals("-");
  }

  /** Returns the number of entries. */
  private long read(Input input, Consumer<Entry> taker, String stateIfWrong) throws IOException {
    try (InputStream in = input.open()) {
      LineReader lines =
          new LineReader(isPiped() ? "standard input" : file.toString(), in, partial);
      long count = 0;
      for (Entry entry = lines.next(); entry != null; entry = lines.next()) {
        taker.accept(entry);
        count++;
      }
      return count;
    } catch (IllegalArgumentException e) {
      String remedy = e instanceof LineReader.Partial ? ". If that was meant, add --partial" : "";
      throw new IllegalArgumentException(e.getMessage() + ". " + stateIfWrong + remedy, e);
    }
  }
}
