package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * How far an import has got in each slice of a file. It is kept beside the file until the import
 * has ended. It may lag, since lines that are written again in their order do no harm. Any thread.
 */
final class Bookmarks implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * @param job names the cluster and the file's content. Bookmarks of another job mean nothing
   * @param distinct whether no key is in two slices
   * @param done for each slice, how many of its first entries are in
   */
  record State(String job, long timeoutMillis, long entries, boolean distinct, List<Long> done) {}

  private final Path path;
  private final State start;
  private final List<Long> done;
  private final ScheduledExecutorService saver = Executors.newSingleThreadScheduledExecutor();
  private boolean unwritable;

  Bookmarks(Path path, State start) {
    this.path = path;
    this.start = start;
    this.done = new ArrayList<>(start.done());
    save();
    saver.scheduleWithFixedDelay(this::save, 1, 1, TimeUnit.SECONDS);
  }

  static Optional<State> read(Path path) throws IOException {
    try {
      return Optional.of(JSON.readValue(Files.readAllBytes(path), State.class));
    } catch (NoSuchFileException | JsonProcessingException _) {
      return Optional.empty();
    }
  }

  synchronized void advance(Slice slice) {
    done.set(slice.index(), done.get(slice.index()) + 1);
  }

  /** The import is right without them, and the file's folder may well be read-only. */
  private synchronized void save() {
    State now =
        new State(start.job(), start.timeoutMillis(), start.entries(), start.distinct(), done);
    try {
      if (!unwritable) {
        Path next = Files.write(Path.of(path + ".new"), JSON.writeValueAsBytes(now));
        Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      unwritable = true;
      System.err.println("--resume will have to start over, since " + path + " cannot be written");
    }
  }

  @Override
  public void close() {
    saver.close();
    save();
  }

  /** Call it after {@link #close}. */
  synchronized void delete() throws IOException {
    if (!unwritable) {
      Files.deleteIfExists(path);
    }
  }
}
