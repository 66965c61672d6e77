package dev.rangefence.raft.jraft;

import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Where a node keeps files that it neither uses nor may delete (G17). Only an operator empties it.
 */
public final class SetAside {
  private static final Logger LOG = System.getLogger(SetAside.class.getName());

  /** No group's name starts so. */
  private static final String NAME = "_set-aside";

  private final Path folder;

  private SetAside(Path folder) {
    this.folder = folder;
  }

  /** That of the node whose replicas are in {@code replicas}. */
  public static SetAside in(Path replicas) {
    return new SetAside(replicas.resolve(NAME));
  }

  static SetAside beside(Path replica) {
    return new SetAside(replica.resolveSibling(NAME));
  }

  /** Tells an operator of the files, if there are any. */
  public Optional<String> note() {
    String[] names = folder.toFile().list();
    return names == null || names.length == 0
        ? Optional.empty()
        : Optional.of(
            "%s has files that the cluster no longer uses, but that may be the last copy of some writes: see \"Files set aside\" in deployment.md"
                .formatted(folder));
  }

  void take(String group, Path files) throws IOException {
    if (Files.exists(files)) {
      Path kept = Files.createTempDirectory(Folders.create(folder), group + "-");
      Folders.rename(files, kept);
      LOG.log(
          Level.WARNING,
          "{0} is now in {1}, since nothing shows that its writes live on",
          files,
          kept);
    }
  }
}
