package dev.rangefence.storage;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.storage.group.EndKeeper;
import dev.rangefence.store.directory.GroupEnd;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;

/** Stores what an {@link EndKeeper} knows. Every node has a copy, so one may be lost. */
final class EndsFile {
  private static final Logger LOG = System.getLogger(EndsFile.class.getName());

  private record Stored(List<GroupEnd> ends) {}

  private final CheckedFile<Stored> file;
  private volatile List<GroupEnd> latest = List.of();

  EndsFile(Path folder) {
    file = new CheckedFile<>(folder.resolve("_ends"), Codec.of(Stored.class));
  }

  void keep(EndKeeper keeper, Executor disk) {
    keeper.persist(
        read(),
        ends -> {
          latest = ends;
          disk.execute(this::write);
        });
  }

  private List<GroupEnd> read() {
    try {
      return file.read().map(Stored::ends).orElse(List.of());
    } catch (IOException e) {
      LOG.log(Level.WARNING, "the ends of former groups will be fetched from other nodes: {0}", e);
      return List.of();
    }
  }

  private synchronized void write() {
    try {
      file.write(new Stored(latest));
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "the ends of former groups were not stored", e);
    }
  }
}
