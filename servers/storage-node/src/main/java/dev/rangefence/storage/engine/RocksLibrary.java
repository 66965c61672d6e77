package dev.rangefence.storage.engine;

import dev.rangefence.node.NativeCode;
import dev.rangefence.node.StartupException;
import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;

/**
 * Loads RocksDB's native code. Left to itself, RocksDB unpacks it into the temporary folder, and
 * deletes it only at an orderly exit of the JVM, which a node never makes.
 */
public final class RocksLibrary {
  private RocksLibrary() {}

  public static void load(Path dataFolder) throws IOException {
    Path parent =
        NativeCode.folder(dataFolder)
            .orElseThrow(() ->
                new StartupException(
                    "RocksDB needs a folder that is writable and not mounted noexec: name one with"
                        + " RANGEFENCE_JAVA_OPTS=-Djava.io.tmpdir=DIR"));
    Path scratch = Files.createTempDirectory(parent, "rangefence-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
    } finally {
      Folders.delete(scratch);
    }
  }
}
