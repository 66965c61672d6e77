package dev.rangefence.storage;

import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.engine.RocksEngines;
import dev.rangefence.storage.tablet.Tablets;
import java.io.IOException;
import java.nio.file.Path;

/** Damage that a fault test does to the files of a storage node while it is not running. */
public final class StorageFaults {
  private static final long CACHE_BYTES = 1 << 20;

  private StorageFaults() {}

  /**
   * Deletes the guards of every tablet, and keeps its records. The node must have been stopped, not
   * killed, or its latest state is still only in the log.
   *
   * @return how many tablets lost their guards
   */
  public static int eraseGuards(Path dataFolder) throws IOException {
    int tablets = 0;
    try (RocksEngines engines = new RocksEngines(CACHE_BYTES, DiskSpace.of(dataFolder, 0))) {
      for (Path folder : RocksEngines.findBelow(dataFolder)) {
        try (Engine engine = engines.open(folder)) {
          tablets += Tablets.eraseGuards(engine);
        }
      }
    }
    return tablets;
  }
}
