package dev.rangefence.gateway;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Clock;
import dev.rangefence.node.PrivateFiles;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway knows of the one before it at its address, and tells the one after it.
 *
 * <p>Some clients reconnect by themselves, and send a transaction whose {@code WATCH} was lost with
 * the old connection. It looks like one that never had a watch. So a gateway leaves a note, which
 * names its cluster, before it answers its first {@code WATCH}. Only a drain that cuts none takes
 * the note away. For any thread.
 */
final class Restart {
  /** Lettuce's attempts to reconnect are up to 30 s apart. */
  static final Duration RECONNECT_TIME = Duration.ofMinutes(1);

  private static final Logger LOG = System.getLogger(Restart.class.getName());

  private final Path note;
  private final Clock clock;
  private final Supplier<@Nullable ClusterId> cluster;
  private final long startNanos;
  private final @Nullable String inherited;
  private final String ownMark = UUID.randomUUID().toString();
  private volatile boolean noted;
  private volatile boolean cutAWatch;

  /** Fails if no note can be left there. */
  Restart(Path note, Clock clock, Supplier<@Nullable ClusterId> cluster) throws IOException {
    this.note = note;
    this.clock = clock;
    this.cluster = cluster;
    this.startNanos = clock.nanos();
    Path folder = Files.createDirectories(requireNonNull(note.toAbsolutePath().getParent()));
    Files.delete(Files.createTempFile(folder, ".probe", ""));
    this.inherited = Files.exists(note) ? Files.readString(note) : null;
  }

  /** Whether the clients of the gateway before may still be coming back. */
  boolean isRecent() {
    return clock.nanos() - startNanos < RECONNECT_TIME.toNanos();
  }

  /** Whether some of those clients may rely on a watch that nobody keeps. */
  boolean mayHaveLostWatches() {
    ClusterId ours = cluster.get();
    return inherited != null && (ours == null || inherited.startsWith(ours.toString()));
  }

  /**
   * Call it before a {@code WATCH} is answered.
   *
   * @throws BadCommand if the note cannot be left
   */
  void noteWatch() {
    if (!noted) {
      try {
        PrivateFiles.replace(note, cluster.get() + " " + ownMark);
      } catch (IOException e) {
        throw new BadCommand("the gateway cannot note the WATCH for its next start: " + e);
      }
      noted = true;
    }
  }

  /** A drain has given up waiting for a transaction's end. */
  void noteCut() {
    cutAWatch = true;
  }

  /** Every connection has been closed. The next gateway may have left its own note by now. */
  void onDrained() {
    if (!cutAWatch && Files.exists(note) && !(isRecent() && mayHaveLostWatches())) {
      try {
        String text = Files.readString(note);
        if (text.endsWith(ownMark) || text.equals(inherited)) {
          Files.delete(note);
        }
      } catch (IOException e) {
        LOG.log(Level.WARNING, "the next gateway will turn down some transactions: " + e);
      }
    }
  }
}
