package dev.rangefence.verify.load;

import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ConnectOptions;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.verify.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** One process's load on keys that other processes share, and the file of its history. */
public final class Recording {
  private final int id = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
  private final Recorder recorder = new Recorder(SystemClock.INSTANCE, id);
  private final Path file;

  /** Saves an empty history, so that a bad path shows now, and not after the run. */
  public Recording(Path file) throws IOException {
    this.file = file;
    recorder.save(file);
  }

  public Recorder recorder() {
    return recorder;
  }

  /** Sends {@code traffic} for that long, reads storage back, and saves the history. */
  public void play(ConnectOptions connect, String keyPrefix, Traffic traffic, Duration duration)
      throws IOException {
    try (ClusterAccess cluster = connect.open();
        Load load =
            new Load(
                Integer.toHexString(id),
                keyPrefix,
                traffic,
                id,
                cluster::clientBuilder,
                recorder)) {
      load.start();
      Waiting.sleep(duration);
      load.stop();
      Audit.by(load.clients().getFirst());
    } finally {
      recorder.save(file);
    }
  }
}
