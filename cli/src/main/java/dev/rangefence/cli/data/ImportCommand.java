package dev.rangefence.cli.data;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole file before it writes any of it. A pipe can be read only once, so it is not. */
@Command(name = "import", description = "Write the keys of a JSON Lines file, through the cache.")
public final class ImportCommand extends TargetedCommand {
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

  private long leftAlone;
  private String failure = "";
  private int exitCode;

  @Override
  protected void run() throws IOException {
    long total = !isPiped() && Files.isRegularFile(file) ? read(_ -> {}, "Nothing was written") : 0;
    Condition condition = ifAbsent ? Condition.ifAbsent() : Condition.always();
    Progress progress = new Progress("imported", total);
    try (BulkWriter writer = BulkWriter.of(target.client(timeout))) {
      read(
          entry ->
              writer.put(entry.key(), entry.value(), condition, end -> note(entry, end, progress)),
          "Its lines are in");
    } catch (BulkWriter.Stopped e) {
      throw new CommandFailure(
          exitCode, failure + ". All lines before it are in, and some after it may be.", e);
    } finally {
      progress.report();
    }
    if (leftAlone > 0) {
      System.err.println("left alone " + leftAlone + " keys that had a value");
    }
  }

  private void note(Entry entry, WriteOutcome outcome, Progress progress) {
    switch (outcome) {
      case WriteOutcome.Committed _ -> progress.add(entry.value().length());
      case WriteOutcome.Conflict _ -> leftAlone++;
      case WriteOutcome.Refused no -> noteFailure(Exit.REFUSED, entry, "refused: " + no.detail());
      case WriteOutcome.Unknown doubt ->
          noteFailure(Exit.UNKNOWN, entry, "outcome unknown: " + doubt.detail());
    }
  }

  private void noteFailure(int code, Entry entry, String why) {
    exitCode = code;
    failure = "line " + entry.line() + ": " + why;
  }

  private boolean isPiped() {
    return file.toString().equals("-");
  }

  /** Returns the number of entries. */
  private long read(Consumer<Entry> taker, String stateIfCut) throws IOException {
    String source = isPiped() ? "standard input" : file.toString();
    try (InputStream raw = isPiped() ? System.in : Files.newInputStream(file);
        InputStream in = unzipped(new BufferedInputStream(raw))) {
      LineReader lines = new LineReader(source, in);
      long count = 0;
      for (Entry entry = lines.next(); entry != null; entry = lines.next()) {
        taker.accept(entry);
        count++;
      }
      if (lines.lacksAnEnd() && !partial) {
        throw new IllegalArgumentException(
            "%s is an export that was cut short. %s. If that was meant, add --partial"
                .formatted(source, stateIfCut));
      }
      return count;
    } catch (EOFException | ZipException e) {
      throw new IllegalArgumentException(source + " is gzip, but cut short or damaged", e);
    }
  }

  private static InputStream unzipped(BufferedInputStream in) throws IOException {
    in.mark(Short.BYTES);
    boolean zipped = (in.read() | in.read() << Byte.SIZE) == GZIPInputStream.GZIP_MAGIC;
    in.reset();
    return zipped ? new GZIPInputStream(in, 1 << 16) : in;
  }
}
