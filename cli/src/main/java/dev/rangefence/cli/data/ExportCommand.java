package dev.rangefence.cli.data;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A file gets its name only once it is whole, and its ends are marked in case it is cut later. */
@Command(name = "export", description = "Write every key to a JSON Lines file.")
public final class ExportCommand extends TargetedCommand {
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

  @Override
  protected void run() throws IOException {
    if (file.toString().equals("-")) {
      export(new FileOutputStream(FileDescriptor.out));
    } else if (Files.exists(file) && !Files.isRegularFile(file)) {
      try (OutputStream device = Files.newOutputStream(file)) {
        export(device);
      }
    } else {
      exportWholeOrNothing();
    }
  }

  private void exportWholeOrNothing() throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    draft.toFile().deleteOnExit();
    try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
      export(out);
      out.getFD().sync();
    }
    Files.move(draft, file, ATOMIC_MOVE);
  }

  private void export(OutputStream sink) throws IOException {
    RangefenceClient client = target.client(timeout);
    ObjectMapper json = new ObjectMapper();
    OutputStream out = new BufferedOutputStream(sink, 1 << 16);
    Progress progress = new Progress("exported", 0);
    Scan scan = new Scan(client);
    String mark = Line.BEGIN;
    Page.Item item = scan.next();
    while (item != null) {
      Page.Item next = scan.next();
      Line line = Line.of(item.key(), item.value(), item.version());
      out.write(json.writeValueAsBytes(line.marked(next == null ? Line.END : mark)));
      out.write('\n');
      progress.add(item.value().length());
      mark = null;
      item = next;
    }
    out.flush();
    progress.report();
  }
}
