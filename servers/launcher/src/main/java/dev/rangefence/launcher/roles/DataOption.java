package dev.rangefence.launcher.roles;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The folder of a node that keeps data. It has no default, which a restart elsewhere would miss.
 */
final class DataOption {
  @Option(names = "--data", paramLabel = "DIR", description = "This node's own folder. Required.")
  private @Nullable Path folder;

  Path folder() {
    if (folder == null || folder.toString().isEmpty()) {
      throw new IllegalArgumentException("give --data DIR, the folder for this node's data");
    }
    return folder;
  }
}
