package dev.rangefence.cli.data;

import dev.rangefence.cli.common.ClosedCluster;
import dev.rangefence.cli.common.FileFailures;
import dev.rangefence.cli.common.LostTablets;
import dev.rangefence.cli.common.Stall;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.core.Address;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.raft.Folders;
import dev.rangefence.store.backup.ClusterView;
import dev.rangefence.store.directory.Reconciliation;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Writes one view of storage (K1). A file gets its name only once it is whole, and its ends are
 * marked in case it is cut later. If the view is lost, a file starts over from a new instant. A
 * stream cannot take back its lines, so it ends without the last line of a whole export.
 */
@Command(name = "export", description = "Write every key, as of one instant, to a JSON Lines file.")
public final class ExportCommand extends TargetedCommand {
  private static final int MAX_LINKS = 40;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * A thread holds three batches at most, and the largest value's takes 64 MiB as text and bytes.
   */
  private static final long HEAP_PER_THREAD_BYTES = 320 << 20;

  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_THREAD_BYTES, 1, 16);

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
      description = "How long to try while storage does not answer (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--without-missing",
      description = "Leave out storage groups that have no leader. Import then needs --partial.")
  private boolean withoutMissing;

  /** The lines from the latest view. */
  private long written;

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
      export(new FileOutputStream(FileDescriptor.out), null);
      return;
    }
    Path place = behindLinks(file);
    if (Files.isSymbolicLink(place) || (Files.exists(place) && !Files.isRegularFile(place))) {
      try (OutputStream device = Files.newOutputStream(place, StandardOpenOption.APPEND)) {
        export(device, null);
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
      export(out, out.getChannel());
      out.getFD().sync();
    }
    Folders.rename(draft, place);
  }

  /**
   * @param draft the file behind {@code sink}, or null if that is a stream
   */
  private void export(OutputStream sink, @Nullable FileChannel draft) throws IOException {
    ClosedCluster.refuse(target.admin());
    Stall stall = new Stall(System.nanoTime());
    for (int attempt = 0; ; attempt++) {
      written = 0;
      try {
        write(openView(attempt), sink, stall);
        return;
      } catch (StorageAdminException | CompletionException e) {
        StorageAdminException cause = StorageAdminException.in(e);
        if (cause.kind() == StorageAdminException.Kind.REFUSED
            || (draft == null && written > 0)
            || stall.atFailure(System.nanoTime(), written).compareTo(timeout) > 0) {
          throw new CommandFailure(Exit.REFUSED, "the export is not whole: " + cause.why(), e);
        } else if (draft != null && written > 0) {
          System.err.println("taking a new instant, since " + cause.why());
          draft.truncate(0);
        }
        Waiting.sleep(PAUSE);
      }
    }
  }

  private ClusterView openView(int attempt) {
    ClusterAccess access = target.access();
    StorageOverview overview =
        withoutMissing ? LostTablets.confirm(target.storage()) : target.storage().overview().join();
    if (!overview.nodes().isEmpty()) {
      return ClusterView.open(access.network(), access.loop(), overview, withoutMissing).join();
    }
    List<ClusterStatus.Server> servers = target.admin().status().join().servers();
    if (servers.isEmpty()) {
      throw new StorageAdminException(
          StorageAdminException.Kind.UNAVAILABLE, "no cache server is running");
    }
    Address server = servers.get(attempt % servers.size()).address();
    return ClusterView.openThrough(access.network(), access.loop(), server).join();
  }

  /** An export that lacks positions gets no mark at its end, like one that was cut short. */
  private void write(ClusterView view, OutputStream sink, Stall stall) throws IOException {
    OutputStream out = new BufferedOutputStream(sink, 1 << 16);
    Progress progress = new Progress("exported", 0);
    boolean whole = view.missing().isEmpty();
    String cluster = target.access().clusterId().orElseThrow();
    try (ViewScan<ExportLines> scan =
        new ViewScan<>(
            cursor -> view.keys(cursor).join(),
            keys -> view.values(keys).join(),
            items -> new ExportLines(items, cluster),
            THREADS)) {
      ExportLines lines = scan.next();
      if (lines == null && whole) {
        ExportLines.write(Line.NO_KEYS, out);
      }
      long sinceNanos = System.nanoTime();
      while (lines != null) {
        ExportLines next = scan.next();
        lines.writeTo(out, written, next == null && whole);
        written += lines.count;
        progress.add(lines.count, lines.valueBytes);
        long nowNanos = System.nanoTime();
        stall.noteAnswers(sinceNanos, nowNanos);
        sinceNanos = nowNanos;
        lines = next;
      }
    } finally {
      view.close().join();
      out.flush(); // So that a stream which is cut short ends with a whole line.
    }
    progress.report();
    if (!whole) {
      System.err.println("the export lacks " + Reconciliation.describe(view.missing()));
    }
  }
}
