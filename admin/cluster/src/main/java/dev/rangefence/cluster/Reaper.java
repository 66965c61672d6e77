package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * A small process that removes a temporary cluster once its owner is gone, however that came about.
 * It waits on a pipe that only the owner holds. The nodes cannot do this themselves: they may be
 * paused.
 */
final class Reaper {
  private Reaper() {}

  /** Watches {@code folder} until this process ends, or closes the result's standard input. */
  static Process watch(Path folder) throws IOException {
    return JavaCommand.of("command", List.of("-Xmx32m", Reaper.class.getName(), folder.toString()))
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }

  static void main(String[] arguments) throws IOException {
    // In a hook, since a Ctrl-C reaches this process too.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(Path.of(arguments[0]))));
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  /** Kills every process that runs for {@code folder}, and deletes it. */
  static void remove(Path folder) {
    if (!Files.exists(folder)) {
      return;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      FolderProcess.killAll(
          entries.map(entry -> new FolderProcess(entry, Address.loopback(0))).toList());
      PathUtils.deleteDirectory(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
