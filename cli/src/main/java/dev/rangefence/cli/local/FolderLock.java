package dev.rangefence.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.cluster.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes commands that start and stop one cluster's processes take turns. */
public final class FolderLock {
  private FolderLock() {}

  /** Locks a folder that must hold a cluster already. */
  public static Closeable ofCluster(Path folder) throws IOException {
    LocalCluster.open(folder).close();
    return of(folder);
  }

  static Closeable of(Path folder) throws IOException {
    FileChannel file =
        FileChannel.open(Files.createDirectories(folder).resolve("lock"), CREATE, WRITE);
    if (file.tryLock() == null) {
      System.err.println("waiting for another command that is changing " + folder);
      file.lock();
    }
    return file;
  }
}
