package dev.rangefence.raft.log;

import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes, reuses and deletes a log's files in the background, so that no commit waits for that.
 *
 * <p>Files must leave the log oldest first, or a crash could leave a gap between two that stay. So
 * each chore is durable before the next begins, and none runs after one has failed.
 */
final class Recycler {
  private interface Chore {
    void run() throws IOException;
  }

  private final Path folder;
  private final Executor background;
  private CompletableFuture<Void> chores = CompletableFuture.completedFuture(null);

  Recycler(Path folder, Executor background) {
    this.folder = folder;
    this.background = background;
  }

  /** Makes {@code path} an empty segment, from the file {@code reused} if there is one. */
  CompletableFuture<Path> prepare(Path path, int bytes, @Nullable Path reused) {
    add(() -> {
      if (reused != null) {
        Folders.rename(reused, path);
      }
      try (Segment segment = new Segment(path)) {
        segment.preallocate(bytes);
      }
    });
    return chores.thenApply(_ -> path);
  }

  void delete(Path path) {
    add(() -> Files.delete(path));
  }

  /** Waits for all that has been asked for, and throws if any of it failed. */
  void finish() throws IOException {
    await(chores);
  }

  /** Waits until the folder is left alone. What failed is made good when the log is next opened. */
  void stop() {
    chores.exceptionally(_ -> null).join();
  }

  <T> T await(CompletableFuture<T> chore) throws IOException {
    try {
      return chore.join();
    } catch (CompletionException e) {
      throw new IOException("cannot keep the log's files in " + folder + ": " + e.getMessage(), e);
    }
  }

  private void add(Chore chore) {
    chores =
        chores.thenRunAsync(
            () -> {
              try {
                chore.run();
                Folders.sync(folder);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            background);
  }
}
