package dev.rangefence.cli.data;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cli.common.ClosedCluster;
import dev.rangefence.cli.common.FileFailures;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Page;
import dev.rangefence.raft.Folders;
import dev.rangefence.store.directory.Reconciliation;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A file gets its name only once it is whole, and its ends are marked in case it is cut later. */
@Command(name = "export", description = "Write every key to a JSON Lines file.")
public final class ExportCommand extends TargetedCommand {
  private static final int MAX_LINKS = 40;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      defaultValue = "-",
      description = "Where to write; - or nothing for standard output.")
  private Path file;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try each page of keys (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--without-missing",
      description = "Leave out storage groups that have no leader. Import then needs --partial.")
  private boolean withoutMissing;

  @Override
  protected void run() throws IOException {
    try {
      exportToFile();
    } catch (IOException e) {
      throw FileFailures.naming(file.toString().equals("-") ? "standard output" : file, e);
    }
  }

  private void exportToFile() throws IOException {
    if (file.toString().equals("-")) {
      export(new FileOutputStream(FileDescriptor.out));
      return;
    }
    Path place = behindLinks(file);
    if (Files.isSymbolicLink(place) || (Files.exists(place) && !Files.isRegularFile(place))) {
      try (OutputStream device = Files.newOutputStream(place, StandardOpenOption.APPEND)) {
        export(device);
      }
    } else {
      exportWholeOrNothing(place);
    }
  }

  /**
   * Follows links, also to a file that is yet to be made. It stops at an open file of a process,
   * such as /dev/stdout, which is a stream to write to and no name to replace.
   */
  private static Path behindLinks(Path name) throws IOException {
    Path place = name.toAbsolutePath();
    for (int links = 0; Files.isSymbolicLink(place); links++) {
      Path folder = Objects.requireNonNull(place.getParent()).toRealPath();
      if (folder.startsWith("/proc")) {
        break;
      } else if (links == MAX_LINKS) {
        throw new IllegalArgumentException(name + " is a link that leads back to itself");
      }
      place = folder.resolve(Files.readSymbolicLink(place));
    }
    return place;
  }

  private void exportWholeOrNothing(Path place) throws IOException {
    Path folder = Objects.requireNonNull(place.getParent());
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Path draft = Files.createTempFile(folder, place.getFileName() + ".", ".partial");
    draft.toFile().deleteOnExit();
    try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
      export(out);
      out.getFD().sync();
    }
    Folders.rename(draft, place);
  }

  private void export(OutputStream sink) throws IOException {
    if (!withoutMissing) {
      export(new Scan(target.client(timeout))::next, () -> true, sink);
      return;
    }
    ClosedCluster.refuse(target.admin());
    try (SurvivorScan scan = new SurvivorScan(target, timeout)) {
      export(scan::next, () -> scan.missing().isEmpty(), sink);
      if (!scan.missing().isEmpty()) {
        System.err.println("the export lacks " + Reconciliation.describe(scan.missing()));
      }
    }
  }

  /** An export that is not {@code whole} gets no mark at its end, like one that was cut short. */
  private static void export(
      Supplier<Page.@Nullable Item> scan, BooleanSupplier whole, OutputStream sink)
      throws IOException {
    ObjectMapper json = new ObjectMapper();
    OutputStream out = new BufferedOutputStream(sink, 1 << 16);
    Progress progress = new Progress("exported", 0);
    Page.Item item = scan.get();
    if (item == null && whole.getAsBoolean()) {
      out.write(json.writeValueAsBytes(Line.NO_KEYS));
      out.write('\n');
    }
    for (long number = 1; item != null; number++) {
      Page.Item next = scan.get();
      Line line = Line.of(item.key(), item.value(), item.version());
      out.write(
          json.writeValueAsBytes(line.exported(number, next == null && whole.getAsBoolean())));
      out.write('\n');
      progress.add(item.value().length());
      item = next;
    }
    out.flush();
    progress.report();
  }
}
